package job

import (
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/move/control"
)

// A job that is going to be late says so early, while an operator can still extend it. Giving a move up
// needs far more evidence, since a slow link may recover. See journal/measured-rates.md.

// An outlook is what a running job knows of being late. A new leader finds it out again.
type outlook struct {
	lateForecasts int               // in a row
	late          *ferryv1.Blocker  // see Job.atRisk
	saidLate      bool              // to the ledger, and so in the events
	hopeless      map[string]string // by VM, why its move has been cancelled for good
}

// compareWithDeadline follows each forecast.
func (j *Job) compareWithDeadline(asOf time.Time) {
	o, window := &j.outlook, j.Due.Sub(j.Opens)
	if j.Ahead || j.Paused || j.Partial || j.windowInDoubt || !j.Expected.After(j.Due) {
		o.lateForecasts, o.late = 0, nil
		return
	}
	if o.lateForecasts++; o.lateForecasts < lateForecasts || asOf.Sub(j.pace.since) < window/lateWatchDivisor {
		return
	}
	over := j.Expected.Sub(j.Due)
	o.late = &ferryv1.Blocker{
		Kind:   string(plan.Deadline),
		Reason: fmt.Sprintf("at their pace so far, the moves will end %v after the deadline", max(over.Round(time.Second), time.Second)),
		Cure:   fmt.Sprintf("ferry extend %s --by %v", j.nameToExtend(), (over+j.Expected.Sub(asOf)/2).Truncate(time.Minute)+time.Minute),
	}
}

// noteLateness saves a job that has come to be at risk, or is so no longer.
func (s *State) noteLateness(j *Job) {
	if isLate := j.outlook.late != nil; isLate != j.outlook.saidLate {
		j.outlook.saidLate = isLate
		s.out.add(SaveJob{j})
	}
}

// giveUpHopelessMoves cancels each move that its link will not carry in time, and aborts its task once it has ended.
func (s *State) giveUpHopelessMoves(t turn) {
	for _, name := range t.vms {
		for _, task := range s.taskIndex()[name] {
			o := &task.Parent.outlook
			switch {
			case task.Over():
			case task.Attempt == nil && o.hopeless[name] != "":
				s.abort(task, o.hopeless[name])
			case task.Attempt != nil && task.Attempt.CancelReason() == "":
				if reason := s.whyHopeless(task, t.now); reason != "" {
					if o.hopeless == nil {
						o.hopeless = map[string]string{}
					}
					o.hopeless[name], task.Attempt.Postponed = reason, true // so the next order finds what was sent
					s.out.cancel(task.Attempt, reason)
				}
			}
		}
	}
}

// whyHopeless is empty unless the task's first pass would be late even on generous terms. A VM that would
// be restarted in its place is given all its time.
func (s *State) whyHopeless(task *Task, now time.Time) string {
	j, p := task.Parent, task.Attempt.Progress
	if j.Ahead || j.windowInDoubt || j.extension > 0 || task.mayRestart() || p.Stage != control.Copying || p.Rate == 0 || task.Attempt.BusyFor() == 0 || p.Rate >= task.Expected.Rate {
		return ""
	}
	spell, left := s.health.SlowSpell(task.From, task.Expected, now), j.Cutoff().Sub(now)
	proof := left
	if spell.Recurs {
		proof /= recurringSpellDivisor
	}
	if hoped := hopedSpeedup * max(spell.Peak, p.Rate); spell.Length < max(proof, minSlowSpell) || hoped.Time(p.Left) <= left {
		return ""
	}
	return fmt.Sprintf("the move has %v to send in %v, and its path has carried at most %s for %v; give it a longer --deadline",
		p.Left, left.Round(100*time.Millisecond), spell.Peak.Bits(), spell.Length.Round(time.Second))
}
