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
	"github.com/tallowmere/ferry/internal/move/trace"
)

// isPrepared has the source report that the first pass is complete, and the drain be forecast.
func (s *story) isPrepared() {
	p := attempt.Progress{Stage: plan.Copying, Sent: fleet.GiB, SentAhead: fleet.GiB, Left: fleet.MiB, Prepared: true}
	s.RecordProgress(s.task, s.task.Attempt, p, s.now)
	s.turn(0)
	s.job.Preparation.ExpectDrain(s.Forecast(s.view()).Drains()[s.job], s.now)
}

// submit starts another job for the VM.
func (s *story) submit(order *ferryv1.Order) *Task {
	order.Id = "later"
	j := New(order, "bob", s.now)
	j.Surveyed = true
	s.hosts["r0h0"].Cordoned = j.IsDrain()
	s.Start(j)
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
	if in, _ := InstructionsFor(s.task, s.task.Attempt); !in.Ahead || in.Share.Finish || in.Share.Rate == 0 {
		t.Fatalf("the source is told %+v", in)
	}
	return s
}

func TestADrainTakesOverAPreparedMove(t *testing.T) {
	s := newPreparedStory(t)
	preparation, move := s.job, s.task.Attempt
	drain := s.submit(&ferryv1.Order{Drain: "r0"})
	s.expect(t, 0, "end taken-over", ferryv1.TakenOver)
	if in, ended := InstructionsFor(drain, move); ended || in.Ahead || !in.Share.Finish || !in.Cutoff.Equal(drain.Parent.Cutoff()) {
		t.Fatalf("the source is told %+v", in)
	}

	s.job, s.task = drain.Parent, drain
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
	s.job = Restore(s.job.Describe(s.now))
	s.State, s.task = NewState(s.health, s.newMoveID), s.job.ByVM["a"]
	s.Start(s.job)
	s.expect(t, time.Second, "attach to move1, profile", ferryv1.Partial)
	if in, _ := InstructionsFor(s.task, s.task.Attempt); !in.Ahead || in.Share.Finish {
		t.Fatalf("the source is told %+v", in)
	}
	s.isPrepared()
	s.expect(t, time.Second, "profile", ferryv1.Prepared)
}

func TestAScheduledDrainBeginsOnTimeOrNotAtAll(t *testing.T) {
	for late, begins := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true, At: timestamppb.New(time.Unix(1e9, 0).Add(10 * time.Hour))})
		s.job.Plan = &ferryv1.Plan{Estimate: durationpb.New(time.Hour)}
		s.job.PlanPreparation(plan.Drain{}, plan.Drain{})
		s.expect(t, 7*time.Hour, "", "")
		s.expect(t, time.Hour, "start to r1h0", "")
		s.isPrepared()
		s.expect(t, time.Hour, "", "")
		if s.job.NextDrain(s.now) != nil {
			t.Fatal("the drain begins early")
		}
		s.expect(t, time.Hour+late, "", ferryv1.Prepared)
		if drain := s.job.NextDrain(s.now); (drain != nil) != begins || begins && (drain.Prepare || drain.Drain != "r0") {
			t.Errorf("%v late, the next order is %v", late, drain)
		}
	}
}
