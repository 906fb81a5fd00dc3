package jobs_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestAnEstimateAllowsForWhatEarlierDrainsHaveShown(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		const took, deadline = 10 * time.Second, 2 * time.Second
		time.AfterFunc(took, s.hold())
		s.run(&ferryv1.Order{Id: "first", Drain: "r0"}, ferryv1.Drained)
		s.undrain("r0", "r0h0", "r0h1")
		time.Sleep(time.Second) // for the job's end to be recorded
		s.elect()

		again := s.submit(&ferryv1.Order{ReturnTo: "r0", Deadline: durationpb.New(deadline), DryRun: true})
		if again.Outcome != ferryv1.Planned || !strings.Contains(again.AtRisk.GetDetail(), "job first took") {
			t.Errorf("the same moves have just taken %v, and a deadline of %v is %s, with the risk %v", took, deadline, again.Outcome, again.AtRisk)
		}
		if ample := s.submit(&ferryv1.Order{ReturnTo: "r0", DryRun: true}); ample.AtRisk != nil {
			t.Errorf("a minute is called too short: %v", ample.AtRisk)
		}

		s.submit(&ferryv1.Order{Id: "night", Drain: "r1", Also: []string{"r2"}, At: in(8 * time.Hour), Deadline: durationpb.New(deadline)})
		time.Sleep(20 * time.Second)
		s.expectStages("night-r1:scheduled! night-r2:scheduled!")
	})
}

func TestAWaitForADeadHostPutsNoLaterJobAtRisk(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.with(func() { s.dead["r0h1"] = true })
		time.Sleep(5 * time.Second)
		time.AfterFunc(40*time.Second, func() { s.with(func() { s.dead["r0h1"] = false }) })
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained)
		if again := s.submit(&ferryv1.Order{ReturnTo: "r0", Deadline: durationpb.New(10 * time.Second), DryRun: true}); again.AtRisk != nil {
			t.Errorf("the return is at risk: %v", again.AtRisk)
		}
	})
}

func TestAScheduleIsAtRiskIfAVMCannotBePausedWhenItsCopyMayBeDone(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.edit("a", func(vm *fleet.VM) { vm.Policy.MaxSilence = 59999 * time.Millisecond })
		if job := s.submit(&ferryv1.Order{Drain: "r0", At: in(8 * time.Hour)}); job.Outcome == ferryv1.Refused || job.AtRisk.GetSubject() != "a" {
			t.Errorf("the schedule is %q, with the risk %v", job.Outcome, job.AtRisk)
		}
	})
}

func TestItTakesTwoJobsWithFaultsToPutAnotherAtRisk(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		runWithFault := func(order *ferryv1.Order, outcome string) {
			failed := false
			s.with(func() {
				s.fate = func(string, string) (abort *trace.Report) {
					if !failed {
						abort = &trace.Report{Outcome: trace.Aborted, Reason: "the destination froze"}
					}
					failed = true
					return abort
				}
			})
			time.AfterFunc(10*time.Second, s.hold())
			s.run(order, outcome)
		}
		risk := func() *ferryv1.Blocker {
			return s.submit(&ferryv1.Order{Move: []string{"a", "b"}, Deadline: durationpb.New(2 * time.Second), DryRun: true}).AtRisk
		}
		if runWithFault(&ferryv1.Order{Move: []string{"a", "b"}}, ferryv1.Committed); risk() != nil {
			t.Errorf("one fault has put the next job at risk: %v", risk())
		}
		if runWithFault(&ferryv1.Order{Move: []string{"a", "b"}}, ferryv1.Committed); risk() == nil {
			t.Error("two slow jobs in a row have put nothing at risk")
		}
	})
}

func TestADryRunSaysThatASourceDoesNotAnswer(t *testing.T) {
	for _, silentFor := range []time.Duration{0, time.Minute} {
		t.Run(silentFor.String(), func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				time.Sleep(time.Second / 2)
				s.with(func() { s.dead["r0h1"] = true })
				time.Sleep(silentFor)
				for _, order := range []*ferryv1.Order{{Drain: "r0"}, {Drain: "r0", Prepare: true}, {Move: []string{"c"}}} {
					order.DryRun = true
					if job := s.submit(order); job.Outcome != ferryv1.Planned || job.AtRisk.GetSubject() != "r0h1" {
						t.Errorf("%v is %s, with the risk %v", order, job.Outcome, job.AtRisk)
					}
				}
				if job := s.submit(&ferryv1.Order{Drain: "r0h0", DryRun: true}); job.AtRisk != nil {
					t.Errorf("another host's drain is at risk: %v", job.AtRisk)
				}
			})
		})
	}
}
