package job

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file decides what to do next for the jobs that are running.
//
// A job is a goal, not a script: "these VMs are off that rack". Each call of Reconcile
// compares every goal with the ledger, and asks package plan what to do about the
// difference. A failed move, a dead host, a job that overlaps another and a change of
// leader are thus all the same case. Bookings are worked out anew each time, so none can leak.
//
// A VM counts as moved when the ledger says that its move has settled. If the ledger
// does not hear of it for long, a move takes the hosts' word, but a drain never does.

// Reconcile is one turn of the runner's loop. The view must be of Scope. Reconcile
// reports whether it placed tasks, in which case the caller should call PacePlacement.
func (s *State) Reconcile(v *View, now time.Time) (placed bool) {
	s.reviewMaintenances(now)
	s.showHolds(v)
	t := turn{v, now}

	// Learn what has happened.
	s.reviewHealth(t)
	s.NoteLeftPaused(v)
	s.takeOverCopies(t)
	s.reviewAttempts(t)
	s.updateJobs(t)
	s.attachToOpenMoves(t)
	s.reviewWaitingTasks(t)
	s.reviewPreparations(t)

	// Do what is left to do.
	booked := s.Bookings(v).Tasks
	s.fetchMissingProfiles(booked, t)
	placed = s.placer.place(booked, t)
	s.shareLinks(booked, t)
	s.examineHosts(t)
	s.recordHolds(v)

	s.running = slices.DeleteFunc(s.running, func(j *Job) bool { return s.endIfDone(j, booked, t) })
	s.reviewMaintenances(now)
	s.reviewSchedules(now)
	return placed
}

// A turn is what all the steps of one call of Reconcile go by.
type turn struct {
	view *View
	now  time.Time
}

// updateJobs brings the jobs' deadlines up to date, and finds the VMs that drains have to move.
func (s *State) updateJobs(t turn) {
	for _, j := range s.running {
		j.SampleIfDue(t.view.Fleet, t.now)
		j.Deadline = j.Due.Sub(t.now)
		j.UntilWindow = max(j.Opens.Sub(t.now), 0)
		j.excludeNewHosts(t.view)
		j.AddVMsToDrain(t.view)
		if j.IsDrain() {
			s.recordHomes(j, t.view)
		}
		if j.IsDrain() && !j.Surveyed {
			s.out.add(Survey{j})
		}
	}
}

// fetchMissingProfiles asks for the profiles that tasks lack. Until it has one, a queued
// task is held, and a move that is under way gets its whole path.
func (s *State) fetchMissingProfiles(booked []*Task, t turn) {
	lacking := map[string][]*Task{}
	for _, task := range booked {
		task.WholePath = task.NeedsWholePath || !task.Profiled && task.Attempt != nil
		if task.Profiled || task.Over() || task.Stage == plan.Paused {
			continue
		}
		if task.Profile().Memory == 0 {
			task.AssumeIdle()
		}
		if !t.now.Before(task.NotBefore) && t.view.Fleet[task.From].CanSend() {
			lacking[task.From] = append(lacking[task.From], task)
		}
	}
	for host, tasks := range fleet.InOrder(lacking) {
		s.out.add(FetchProfiles{host, tasks})
	}
}

// shareLinks starts moves and changes their shares of the links, as the schedule says.
func (s *State) shareLinks(booked []*Task, t turn) {
	byMove := ByMove(booked)
	for _, grant := range plan.Schedule(t.view.Fleet, Moves(booked)) {
		task := byMove[grant.Transfer]
		if task.Attempt == nil {
			// Another of the task's group may have started in this very loop.
			if !s.mightPauseWithItsGroup(task) && !s.awaitsProbe(task, grant.Path, t) {
				s.startAttempt(task, grant, t.now)
				task.toHealth = t.view.Fleet[task.To].Health
			}
			continue
		}
		if task.Attempt.ChangeShare(task.Share.Rate, grant.Share.Rate, t.now) {
			s.out.add(InstructSource{task.Attempt})
		}
		task.Share = grant.Share
	}
}

// endIfDone ends the job if nothing is left to do for it, and reports whether it did.
func (s *State) endIfDone(j *Job, booked []*Task, t turn) bool {
	j.Holdup = nil
	if slices.ContainsFunc(j.Tasks, func(task *Task) bool { return !task.Over() }) {
		return false
	}
	if j.IsDrain() {
		s.skipVMsThatHaveLeft(j, t.view)
	}
	outcome := j.Result()
	switch {
	case j.Ahead && j.Preparation.Ending == "":
		return false // more VMs may come to its place
	case j.Ahead:
		outcome = j.Preparation.Ending
	case j.IsReturn() && t.now.Before(j.Cutoff()) && slices.ContainsFunc(j.hosts, t.view.isBeingEdited):
		return false // whoever hears the outcome must find the hosts open
	case j.IsDrain():
		j.Holdup = j.FindHoldup(booked, t.view)
	}
	if j.Holdup == nil && !j.Ahead {
		j.Holdup = s.reassignStoppedVMs(j, t.view)
	}
	if j.Holdup != nil {
		if t.now.Before(j.Cutoff()) && j.Cancellation() == nil {
			return false
		}
		outcome = JobPartial
	}
	if j.Scheduled() && outcome != JobCancelled && outcome != JobTakenOver {
		j.Holdup = j.whyMissed()
	}
	if j.HasPlace() {
		s.lastEnd = t.now
	}
	j.Sample(t.view.Fleet, t.now)
	j.End(outcome, t.now)
	s.noteEnd(j)
	s.out.add(JobEnded{j})
	return true
}
