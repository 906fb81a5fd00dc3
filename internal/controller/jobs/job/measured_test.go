package job

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func (s *story) dryRun() *Job {
	draft := New(&ferryv1.Order{Id: "dry", Move: []string{"a"}, DryRun: true, Deadline: durationpb.New(5 * time.Second)}, "ann", s.now)
	task := draft.Add(s.vm.Spec, s.vm.Host)
	task.AssumeIdle()
	task.Profiled = true
	admission := NewAdmission(draft)
	trial := admission.NewTrial(s.State, s.view(), 0, s.now)
	trial.Plan()
	admission.Conclude(trial, s.now)
	return draft
}

// Bug 1251. The VM needs about a second at its links' configured rate.
func TestAnEstimateRemembersASlowLinkUntilMovesFindItFast(t *testing.T) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}})
	s.State = newState()
	stored := map[string]*ferryv1.MeasuredRate{}
	moveIn := func(took time.Duration) {
		j := s.dryRun()
		j.Tasks[0].RecordAttempt(attemptThatTook(took, s.now))
		j.Tasks[0].SetState(TaskCommitted, "")
		s.rememberRates(j, s.view().Fleet, s.now)
		for link, record := range s.health.TakeChangedRates() {
			stored[link] = record
		}

		s.now, s.State = s.now.Add(24*time.Hour), newState() // another leader's
		for _, record := range stored {
			s.health.RestoreRate(record)
		}
		s.health.Prune(s.now)
	}
	fast := s.dryRun().Plan.Estimate.AsDuration()
	for _, took := range []time.Duration{10 * time.Second, 100 * time.Second, 20 * time.Second} {
		moveIn(took)
		j := s.dryRun()
		if (j.Plan.Estimate.AsDuration()-took).Abs() > took/10 || j.Outcome != JobPlanned || j.Plan.PlannedTime() != fast || j.atRisk() == nil ||
			len(j.Plan.Measured) != 1 || j.Plan.Measured[0].Link() != "r0h0's link" {
			t.Errorf("after a move that took %v, the job is %s, with the plan %v and the risk %v", took, j.Outcome, j.Plan, j.atRisk())
		}
	}
	moveIn(fast)
	if j := s.dryRun(); j.Plan.Estimate.AsDuration() != fast || j.atRisk() != nil || len(j.Plan.Measured) > 0 {
		t.Errorf("with the link mended, the plan is %v and the risk %v", j.Plan, j.atRisk())
	}
}

// The VM has 1 GiB, and its job a minute.
func TestAMoveIsGivenUpEarlyOnlyIfItsLinkStaysTooSlow(t *testing.T) {
	const crawl, enough, full = 5 << 20, 19 << 20, 1 << 30
	until := func(end time.Duration, before, after fleet.Rate) func(time.Duration) fleet.Rate {
		return func(at time.Duration) fleet.Rate {
			if at < end {
				return before
			}
			return after
		}
	}
	for name, test := range map[string]struct {
		rateAt    func(time.Duration) fleet.Rate
		wasSlow   bool
		givenUpAt time.Duration // within 2 s; zero for never
	}{
		"slow for good":                    {until(0, 0, crawl), false, 31 * time.Second},
		"slow, as for the last job":        {until(0, 0, crawl), true, 7 * time.Second},
		"slow, but just in time":           {until(0, 0, enough), true, 0},
		"slow for less than half the time": {until(28*time.Second, crawl, full), false, 0},
		"cut off for most of the time":     {until(50*time.Second, 0, full), true, 0},
		"slow after a cut": {func(at time.Duration) fleet.Rate {
			return until(40*time.Second, 0, until(44*time.Second, crawl, full)(at))(at)
		}, false, 0},
	} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
		delete(s.hosts, "r2h0")
		s.probed = map[string]fleet.Rate{"r1h0": 10 * fleet.Gbit}
		if s.task.Within = "r1h0"; test.wasSlow {
			s.health.RememberRate(plan.LinkName{Owner: "r0h0"}, crawl, "earlier", s.now)
		}
		s.turn(0)
		var givenUpAt time.Duration
		for s.task.Sent < fleet.GiB-200*fleet.MiB && givenUpAt == 0 {
			s.sends(test.rateAt(s.now.Sub(s.job.Opens)), 100*time.Millisecond)
			if s.turn(0) == "cancel" {
				givenUpAt = s.now.Sub(s.job.Opens)
			}
		}
		if (givenUpAt - test.givenUpAt).Abs() > 2*time.Second {
			t.Errorf("%s: the move was given up after %v, and not %v: %s", name, givenUpAt, test.givenUpAt, s.task.Attempt.CancelReason())
		} else if givenUpAt > 0 {
			s.ends(trace.Report{Outcome: trace.Aborted})
			if did := s.turn(0) + s.turn(time.Second); did != "end aborted" || !strings.Contains(s.task.Reason, "has carried at most") {
				t.Errorf("%s: then came %q, for the reason %q", name, did, s.task.Reason)
			}
		}
	}
}

func TestAJobThatWillBeLateSaysSoUntilItIsExtended(t *testing.T) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}})
	s.turn(0)
	for elapsed := range time.Duration(6) {
		if s.job.Expect(prospect{left: 20*time.Second - elapsed*time.Second/5}, s.now); elapsed < 4 && s.job.atRisk() != nil {
			t.Errorf("it is at risk after %d forecasts", elapsed+1)
		}
		s.turn(time.Second)
	}
	if risk := s.job.Summary(s.now).AtRisk; risk.GetCure() != "ferry extend j --by 2m0s" {
		t.Errorf("at a fifth of its pace, the job has the risk %v", risk)
	}

	cutoff := s.task.Grant().Deadline
	if err := s.job.AskExtension(3*time.Minute, "bob", false, s.now); err != nil || !s.task.Grant().Deadline.Equal(cutoff) {
		t.Errorf("an extension that is not stored gave %v, and a grant until %v", err, s.task.Grant().Deadline)
	}
	if next := Restore(s.job.Describe(s.now), &maintenance.Book{}); next.Due.Sub(next.Opens) != 3*time.Minute {
		t.Errorf("the next leader has a window of %v", next.Due.Sub(next.Opens))
	}
	s.task.SetState(TaskAborted, "too late")
	for range 2 { // as for a request that is repeated
		s.Extend(s.job, 3*time.Minute)
	}
	if s.task.Grant().Deadline.Sub(cutoff) != 2*time.Minute || s.job.atRisk() != nil || s.task.Over() {
		t.Errorf("once it is stored, the grant is %v later, the risk %v and the task %s", s.task.Grant().Deadline.Sub(cutoff), s.job.atRisk(), s.task.State)
	}
	if s.job.AskExtension(2*time.Minute, "bob", false, s.now) == nil {
		t.Error("the window was shortened")
	}
}

func attemptThatTook(took time.Duration, from time.Time) *ferryv1.Attempt {
	return &ferryv1.Attempt{From: "r0h0", To: "r1h0", Outcome: ferryv1.Committed, Started: timestamppb.New(from), Took: durationpb.New(took)}
}
