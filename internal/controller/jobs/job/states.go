package job

import ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"

// The API uses some of the same words for tasks, jobs and VMs. Here each has its own type.

// A TaskState is how far a task has come.
//
//	queued ⇄ copying → prepared    a failed attempt queues the task again
//	   any of those → any other    which is final, unless the VM comes back to a drain's place,
//	                               or the task's last attempt ends later, and otherwise
type TaskState string

// The states of a task.
const (
	TaskQueued   TaskState = ferryv1.Queued
	TaskCopying  TaskState = ferryv1.Copying
	TaskPrepared TaskState = ferryv1.Prepared // it has a copy that was made ahead, and waits

	TaskCommitted TaskState = ferryv1.Committed
	TaskRefused   TaskState = ferryv1.Refused
	TaskAborted   TaskState = ferryv1.Aborted
	TaskInDoubt   TaskState = ferryv1.InDoubt
	TaskLost      TaskState = ferryv1.Lost
	TaskUnknown   TaskState = ferryv1.Unknown   // its move could not be stopped, and may have gone on
	TaskSkipped   TaskState = ferryv1.Skipped   // the VM is no longer the job's to move
	TaskTakenOver TaskState = ferryv1.TakenOver // another job has its copy
)

// An Outcome is what has come of a job. job.proto says what each means.
type Outcome string

// The outcomes of a job.
const (
	JobDrained   Outcome = ferryv1.Drained
	JobCommitted Outcome = ferryv1.Committed
	JobPartial   Outcome = ferryv1.Partial
	JobAborted   Outcome = ferryv1.Aborted
	JobInDoubt   Outcome = ferryv1.InDoubt
	JobLost      Outcome = ferryv1.Lost
	JobUnknown   Outcome = ferryv1.Unknown
	JobRefused   Outcome = ferryv1.Refused
	JobPlanned   Outcome = ferryv1.Planned

	// These are only for a job that copies ahead.
	JobPrepared  Outcome = ferryv1.Prepared
	JobTakenOver Outcome = ferryv1.TakenOver
	JobCancelled Outcome = ferryv1.Cancelled
	JobExpired   Outcome = ferryv1.Expired
)
