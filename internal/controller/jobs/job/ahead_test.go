package job

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// isPrepared has the source report that the first pass is complete, and the drain be forecast.
func (s *story) isPrepared() {
	p := attempt.Progress{Stage: control.Prepared, Sent: fleet.GiB, SentAhead: fleet.GiB, Left: fleet.MiB}
	s.RecordProgress(s.task, s.task.Attempt, p, s.now)
	s.turn(0)
	forecast := s.Forecast(s.view(), 0, s.now)
	forecast.Simulate()
	forecast.Apply()
}

// submit starts another job for the VM.
func (s *story) submit(order *ferryv1.Order) *Task {
	order.Id = "later"
	j := New(order, "bob", s.now)
	s.hosts["r0h0"].Cordoned = j.IsDrain()
	s.begin(j, "r0h0")
	s.holdIfClosed(s.hosts["r0h0"])
	return j.Add(s.vm.Spec, s.vm.Host)
}

func (s *story) expect(t *testing.T, after time.Duration, want, outcome string) {
	t.Helper()
	if got := s.turn(after); got != want || s.job.Summary(s.now).Outcome != outcome {
		t.Fatalf("the turn did %q with the outcome %q; want %q and %q", got, s.job.Summary(s.now).Outcome, want, outcome)
	}
}

func newPreparedStory(t *testing.T) *story {
	s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true, Keep: durationpb.New(time.Hour)})
	s.expect(t, 0, "start to r1h0", "")
	s.isPrepared()
	s.expect(t, time.Second, "", ferryv1.Prepared)
	s.expect(t, 30*time.Minute, "", ferryv1.Prepared) // long after its deadline
	if in := s.task.Grant(); in.Mode != control.Prepare || in.Rate == 0 {
		t.Fatalf("the source is told %+v", in)
	}
	return s
}

func TestADrainTakesOverAPreparedMove(t *testing.T) {
	s := newPreparedStory(t)
	preparation, move := s.job, s.task.Attempt
	drain := s.submit(&ferryv1.Order{Drain: "r0"})
	s.expect(t, 0, "end taken-over", ferryv1.TakenOver)
	if in := drain.Grant(); drain.Attempt != move || in.Mode != control.Finish || !in.Deadline.Equal(drain.Parent.Cutoff()) {
		t.Fatalf("the source is told %+v", in)
	}

	s.job, s.task = drain.Parent, drain
	if done := s.job.Summary(s.now).Progress.Done; done > 0 {
		t.Errorf("the drain has moved nothing, and is %v done", done)
	}
	s.ends(trace.Report{Outcome: trace.Moved, Sent: fleet.GiB + fleet.MiB})
	s.expect(t, time.Second, "end drained", ferryv1.Drained)
	first, second := preparation.Summary(s.now), s.job.Summary(s.now)
	if first.Progress.Sent != int64(fleet.GiB) || second.CopiedAhead.GetSent() != int64(fleet.GiB) || second.Progress.Sent != int64(fleet.MiB) {
		t.Errorf("every byte must be counted once; the preparation says %v, and the drain %v and %v", first.Progress, second.CopiedAhead, second.Progress)
	}
}

func TestAPreparedCopyIsFreed(t *testing.T) {
	tests := []struct {
		name         string
		change       func(*story)
		after        time.Duration
		then, answer string
	}{
		{"when the job is cancelled", func(s *story) { s.job.Steer(&ferryv1.SteerJobRequest{Cancel: true}, "ann", s.now) }, 0, "end cancelled", ferryv1.Cancelled},
		{"when it expires", func(*story) {}, 31 * time.Minute, "end expired", ferryv1.Expired},
		{"and made elsewhere when its host is cordoned", func(s *story) { s.hosts["r1h0"].Cordoned = true }, 0, "start to r2h0", ferryv1.Partial},
		{"and made elsewhere when its host falls silent", func(s *story) { s.hosts["r1h0"].Silent = true }, 0, "start to r2h0", ferryv1.Partial},
		{"and not made again while the VM is being changed", func(s *story) { s.Unprepare("a", "changing") }, 0, "", ferryv1.Partial},
		{"when the VM is moved to another host", func(s *story) { s.submit(&ferryv1.Order{Move: []string{"a"}, To: "r2h0"}) }, 0, "profile", ferryv1.Partial},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newPreparedStory(t)
			test.change(s)
			if got := s.turn(test.after); got != "cancel" {
				t.Fatalf("the turn did %q, want a cancellation", got)
			}
			s.ends(trace.Report{Outcome: trace.Aborted})
			s.expect(t, time.Second, test.then, test.answer)
		})
	}
}

func TestANewLeaderKeepsAPreparedMoveFromFinishing(t *testing.T) {
	s := newPreparedStory(t)
	s.job = Restore(s.job.Describe(s.now), s.book)
	s.State, s.task = NewState(s.book, s.health, s.newMoveID), s.job.ByVM["a"]
	s.Resume(s.job, s.now)
	s.expect(t, time.Second, "attach to move1, profile", ferryv1.Partial)
	if in := s.task.Grant(); in.Mode != control.Prepare {
		t.Fatalf("the source is told %+v", in)
	}
	s.isPrepared()
	s.expect(t, time.Second, "profile", ferryv1.Prepared)
}

func TestAScheduledDrainBeginsInItsWindowOrNotAtAll(t *testing.T) {
	for late, want := range map[time.Duration]struct{ did, outcome string }{time.Second: {"open", ""}, time.Hour: {"cancel, end partial", ferryv1.Partial}} {
		s := newStory(&ferryv1.Order{Drain: "r0", At: timestamppb.New(time.Unix(1e9, 0).Add(10 * time.Hour))})
		s.job.Plan = &ferryv1.Plan{Estimate: durationpb.New(time.Hour)}
		s.job.PlanPreparation(plan.Drain{}, plan.Drain{})
		s.expect(t, 7*time.Hour, "", "")
		if reserved := s.Reserved(s.view()); len(reserved) > 0 {
			t.Errorf("before copying begins, %v is reserved", reserved)
		}
		s.expect(t, time.Hour, "", "")
		s.expect(t, 0, "start to r1h0", "")
		s.isPrepared()
		s.expect(t, time.Hour, "", "")
		s.expect(t, time.Hour+late, want.did, want.outcome)
		if mode := s.task.Grant().Mode; mode != control.Prepare {
			t.Errorf("%v late and not yet admitted, the source is given the mode %v", late, mode)
		}
	}
}

func TestAPreparationTriesAHopelessVMEverMoreSeldom(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true})
	for range 3600 {
		s.SetProfile(s.task, s.task.Profile())
		s.turn(time.Second)
		if s.task.Attempt != nil {
			s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1})
		}
	}
	if tries := s.task.Failures; tries < 15 || tries > 30 {
		t.Errorf("the VM was copied %d times in an hour", tries)
	}
}

func TestNoVMIsPausedOnceTheClockIsPutBackBeforeTheWindow(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", At: timestamppb.New(time.Unix(1e9, 0))})
	s.job.Ahead = false // its window has opened, and it has been admitted
	s.expect(t, 0, "start to r1h0", "")
	s.turn(-time.Minute)
	early := s.task.Grant().Mode
	s.turn(time.Minute)
	if onTime := s.task.Grant().Mode; early == control.Finish || onTime != control.Finish {
		t.Errorf("the source has the mode %v before the window, and %v in it", early, onTime)
	}
}

// Bug 241. A task that a new leader has read from the ledger knows only its VM's name and size.
func TestATaskThatTakesOverACopyKnowsItsVMsGroup(t *testing.T) {
	s := newPreparedStory(t)
	drain := s.submit(&ferryv1.Order{Drain: "r0"})
	s.vm.Group, s.vm.GroupSpread = "db", true
	if s.turn(0); drain.Attempt == nil || !drain.VM.MustSpread() {
		t.Errorf("the move would get its turn as a VM of the group %q", drain.VM.Group)
	}
}

// Bug 1821. The whole VM needs most of a second.
func TestADrainMovesAHeldVMInTheTimeThatItsKeptCopyNeeds(t *testing.T) {
	for itsHostIsOpen, want := range map[bool]string{true: "start to r1h0", false: "end partial"} {
		s := newPreparedStory(t)
		drain := s.submit(&ferryv1.Order{Drain: "r0"})
		s.job, s.task = drain.Parent, drain
		s.SetProfile(drain, precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB})
		s.vm.Hold = &fleet.VMHold{Until: s.job.Cutoff().Add(-300 * time.Millisecond)}
		s.turn(0)
		s.turn(0)
		if !drain.Attempt.Postponed {
			t.Fatal("the hold has not called the move off")
		}
		s.ends(trace.Report{Outcome: trace.Aborted})
		s.hosts["r1h0"].Cordoned = !itsHostIsOpen
		s.expect(t, time.Second, "", "")
		if did := s.turn(s.vm.Hold.Until.Sub(s.now)); did != want {
			t.Errorf("as the hold ended, the turn did %q, and not %q: %s", did, want, drain.Reason)
		}
	}
}

// Bug 1900. The source of a preparation waits a minute for a silent destination.
func TestAPreparationLeavesAHostThatDiesAtTheEndOfTheFirstPass(t *testing.T) {
	for _, stage := range []control.Stage{control.Copying, control.Copied} {
		s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true})
		s.expect(t, 0, "start to r1h0", "")
		s.RecordProgress(s.task, s.task.Attempt, attempt.Progress{Stage: stage, Sent: fleet.GiB - fleet.MiB, Left: fleet.MiB}, s.now)
		s.hosts["r1h0"].Silent = true
		s.expect(t, time.Second, "", "")
		if s.turn(minIdleCopyPatience); s.task.Attempt.CancelReason() != "r1h0 does not answer" {
			t.Errorf("at stage %v, the reason to cancel the move is %q", stage, s.task.Attempt.CancelReason())
		}
	}
}
