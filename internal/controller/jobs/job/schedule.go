package job

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A schedule is a job with a set time. It goes through three phases, and keeps its id:
//
//	waiting        it reserves nothing, and is only watched: see State.NoteRisk
//	copying ahead  from Preparation.Begins, it runs as a preparation does
//	moving         from the first dry run inside its window that is not refused: see State.Replan

// waitsForWindow reports whether the job is a schedule that is still to be carried out.
func (j *Job) waitsForWindow() bool {
	return j.Scheduled() && j.Outcome == "" && j.Preparation.Ending == "" && j.Cancellation() == nil
}

// inWindow reports whether a schedule's time has come, and no operator holds it back.
func (j *Job) inWindow(now time.Time) bool { return !now.Before(j.Opens) && !j.Paused }

func (j *Job) overlaps(other *Job) bool {
	return j.Opens.Before(other.Due) && other.Opens.Before(j.Due)
}

// IsRescheduledBy reports whether an order with the job's id and goal changes a schedule.
func (j *Job) IsRescheduledBy(order *ferryv1.Order) bool {
	return j.Plan != nil && j.waitsForWindow() && !proto.Equal(order, j.Order)
}

// Schedules returns the jobs that wait for their windows.
func (s *State) Schedules() []*Job {
	return slices.DeleteFunc(s.Live(), func(j *Job) bool { return !j.waitsForWindow() })
}

// IsWatched reports whether the draft is a schedule's, and its window has yet to open.
func (j *Job) IsWatched() bool { return j.isRedraft && j.Ahead }

// reviewSchedules starts the schedules that have to copy ahead or to end, and asks for the
// admission of those whose window is open. It comes last in a turn, since the turn's view does
// not show the VMs of a job that waits.
func (s *State) reviewSchedules(now time.Time) {
	for _, j := range s.Live() {
		if j.Scheduled() {
			s.Start(j, now)
		}
		if j.waitsForWindow() && j.inWindow(now) && now.Before(j.AnswerBy()) {
			s.out.add(OpenWindow{j})
		}
	}
}

// NoteRisk takes in the verdict on a schedule's Redraft.
func (s *State) NoteRisk(j, draft *Job) {
	if !j.waitsForWindow() || j.Order != draft.Order {
		return
	}
	risk := draft.risk
	if draft.Outcome == JobRefused {
		risk = draft.refusal()
	}
	changed := risk.GetKind() != j.risk.GetKind()
	j.risk = risk
	if draft.Ahead && draft.Preparation.Begins.Before(j.Preparation.Begins) {
		j.Preparation.Begins = draft.Preparation.Begins // there is more to copy than there was
	}
	if changed {
		s.out.add(SaveJob{j})
	}
}

// refusal is the first blocker that refuses the whole job.
func (j *Job) refusal() *ferryv1.Blocker {
	i := slices.IndexFunc(j.Plan.Blockers, func(b *ferryv1.Blocker) bool { return !j.Partial || b.Subject == "" })
	return j.Plan.Blockers[i]
}

// atRisk says why a schedule would not be carried out, or why any other job may be late, or returns nil.
func (j *Job) atRisk() *ferryv1.Blocker {
	switch {
	case !j.Ahead && j.Outcome == "":
		return j.outlook.late
	case !j.waitsForWindow() && j.Outcome != JobPlanned:
		return nil
	case !j.Paused:
		return j.risk
	}
	return &ferryv1.Blocker{
		Kind: string(onSchedule), Reason: fmt.Sprintf("job %s waits for an operator: %s", j.ID(), j.whyPaused()),
		Cure: fmt.Sprintf("ferry resume %s, if it is still wanted; or ferry cancel %[1]s", j.ID()),
	}
}

// whyMissed says why a schedule's moves did not begin in its window, or returns nil.
func (j *Job) whyMissed() *ferryv1.Blocker {
	if !j.Paused {
		return j.risk
	}
	return &ferryv1.Blocker{Kind: string(onSchedule), Reason: "nobody resumed the job in time: " + j.whyPaused(), Cure: "order it again, with another --id"}
}

func (j *Job) whyPaused() string {
	why := "it is paused"
	for _, change := range j.Interventions {
		if strings.HasPrefix(change.What, "paused") {
			why = fmt.Sprintf("it was %s by %s", change.What, change.User)
		}
		if change.What == pausedByRestore {
			why = "the store was restored or restarted, and may have lost its cancellation"
		}
	}
	return why
}

const pausedByRestore = "paused after a restore of the store"

// AwaitOperator holds back a job whose record may be old, since whatever an operator did to
// the job after that is lost. Unless restartedAs is empty, the store has only restarted, and has that incarnation.
func (j *Job) AwaitOperator(restartedAs string, now time.Time) {
	if !j.Paused && j.Preparation.Ending == "" && j.Cancellation() == nil {
		j.Paused = true
		j.noteIntervention("Ferry", pausedByRestore, now)
		j.Interventions[len(j.Interventions)-1].Incarnation = restartedAs
	}
}

func (j *Job) awaitsOperator() bool {
	return len(j.Interventions) > 0 && j.Interventions[len(j.Interventions)-1].What == pausedByRestore
}

// DoubtedIncarnation is the one that must prove intact for the job to go on. It is empty once an operator has steered the job.
func (j *Job) DoubtedIncarnation() string {
	if n := len(j.Interventions); n > 0 && j.Outcome == "" {
		return j.Interventions[n-1].Incarnation
	}
	return ""
}

// AwaitOperatorNoMore undoes AwaitOperator for an incarnation that has lost nothing, and reports whether it has.
func (j *Job) AwaitOperatorNoMore(intact string, now time.Time) bool {
	if intact == "" || j.DoubtedIncarnation() != intact {
		return false
	}
	j.Paused = false
	j.noteIntervention("Ferry", "resumed", now)
	return true
}

// Replan gives a schedule the plan of a draft that has been admitted: either its own Redraft
// inside the window, which begins its moves, or a later order with its id. The copies that it
// has are taken over as any preparation's are. Replan reports false, and does nothing, if an
// operator has changed the job's course since the draft was made.
func (s *State) Replan(j, draft *Job, now time.Time) bool {
	rescheduled := draft.Order != j.Order
	if !j.waitsForWindow() || draft.isRedraft && (rescheduled || !j.inWindow(now)) {
		return false
	}
	if rescheduled {
		j.noteIntervention(draft.User, "rescheduled from "+instant(j.Opens)+" to "+instant(draft.Opens), now)
	} else {
		draft.Limit = j.Limit
	}
	draft.User = j.User
	if draft.Order.At != nil {
		draft.Started = j.Started // or else it is when the window opens
		draft.serial = j.serial
		draft.Paused = j.Paused
	}
	draft.Interventions = j.Interventions

	// The old tasks go to a job without an id, which is never recorded.
	copies := &Job{Job: j.Job, Tasks: j.Tasks, Preparation: j.Preparation, copiedAhead: j.copiedAhead}
	copies.ownTasks()
	for _, t := range copies.Tasks {
		t.SetState(TaskTakenOver, "")
		if draft.ByVM[t.VM.Name] == nil {
			draft.Add(t.VM, t.Origin).SetState(TaskSkipped, "")
		}
	}
	draft.Version = j.Version
	for _, t := range draft.Tasks {
		t.MarkChanged()
	}

	s.setRunning(slices.DeleteFunc(slices.Clone(s.running), func(other *Job) bool { return other == j }))
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Job) bool { return other == j })
	j.Become(draft)
	s.Accept(j, now)
	s.Start(j, now)
	s.PlaceAgain()
	return true
}
