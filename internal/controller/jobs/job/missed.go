package job

import (
	"cmp"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A MissedMove may have been made for a task, and is in no job's record. A move goes on while
// no controller leads, and a leader cannot record a move's end while the store is down.
type MissedMove struct {
	fleet.Move
	Task *Task
}

// MissedMoves is for a new leader. known is every job that the ledger has. The view must be of Scope.
func (s *State) MissedMoves(known []*Job, v *View) (missed []MissedMove) {
	for name := range fleet.InOrder(s.taskIndex()) {
		task, move := s.next(name), v.VMs[name].Move
		recorded := func(j *Job) bool {
			t := j.ByVM[name]
			return t != nil && t.hasRecorded(move.ID)
		}
		if task != nil && move.ID != "" && !move.UnderWay() && task.mayCarryOn(move, v) && !slices.ContainsFunc(known, recorded) {
			missed = append(missed, MissedMove{move, task})
		}
	}
	return missed
}

// RecordMissed adds a move to its task, by the report that the move's source has kept. The report
// is zero if the source has not answered. A move that has taken the VM from where the job found it
// is added even then, since its memory check is pending.
func (s *State) RecordMissed(m MissedMove, report trace.Report) {
	j := m.Task.Parent
	if m.State == fleet.Settled && m.From == m.Task.Origin {
		report.Outcome = trace.Moved
	} else if report.Sent == 0 || report.Started.Add(report.Took).Before(j.Started) {
		return
	}
	a := attempt.New(m.Move, report.Started)
	if !j.Ahead {
		a.Inherited = report.Ahead.Sent
	}
	m.Task.RecordAttempt(a.Describe(report))
	s.out.add(SaveTask{m.Task})
	if report.Outcome == trace.Moved && report.MemoryCheck() != trace.Pending { // the move's own event may lack it
		s.out.add(CheckReported{m.Task, m.Task.lastAttempt()})
	}
}

func (t *Task) hasRecorded(move string) bool {
	return slices.ContainsFunc(t.attempts, func(a *ferryv1.Attempt) bool { return a.Id == move })
}

// An OwedMove was ordered by an earlier leader, which did not see it end.
type OwedMove struct {
	fleet.Move
	VM           string
	PermitSerial int64
	Job          *Job // nil if it is not known
}

// FollowOwedMove is for a new leader. It follows a move that is open, or that a source could still
// open, or whose task ended before it did. The view must show the VM.
func (s *State) FollowOwedMove(m OwedMove, v *View, now time.Time) {
	vm, exists := v.VMs[m.VM]
	recorded := vm.Move.ID == m.ID
	if !exists || vm.Stale || !recorded && vm.Move.UnderWay() {
		return
	}
	task := m.taskThatEndedFirst()
	if mayGoOn := vm.Move.UnderWay() || !recorded && vm.Permit.Serial < m.PermitSerial; task == nil && mayGoOn {
		task = taskToCarryOn(cmp.Or(s.taskThatOrdered(m, v), s.next(m.VM)), vm, m.Move, v, now)
	}
	if task != nil {
		s.attach(task, vm, m.Move, now)
		task.Attempt.PermitSerial = m.PermitSerial
	}
}

// taskThatOrdered returns the task for which the move was made, if that can go on with it. Were the
// move given to another job, this one could call the VM's move aborted while it is under way.
func (s *State) taskThatOrdered(m OwedMove, v *View) *Task {
	for _, t := range s.taskIndex()[m.VM] {
		if t.Parent == m.Job && !t.Parent.Ahead && !t.Over() && t.mayCarryOn(m.Move, v) {
			return t
		}
	}
	return nil
}

func (m OwedMove) taskThatEndedFirst() *Task {
	if m.Job == nil || m.Job.Ahead {
		return nil
	}
	if t := m.Job.ByVM[m.VM]; t != nil && t.Over() && t.To == m.To && !t.hasRecorded(m.ID) {
		return t
	}
	return nil
}
