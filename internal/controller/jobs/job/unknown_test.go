package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 1081. "Aborted" says that the VM runs on its source.
func TestAMoveThatNeverBeganIsUnknownWhileItsSourceIsSilent(t *testing.T) {
	endings := map[string]func(*story){
		"blocked":   func(s *story) { s.turn(0); s.turn(blockedTimeout + time.Second) },
		"too late":  func(s *story) { s.turn(s.job.Cutoff().Sub(s.now) - time.Second); s.turn(2 * time.Second) },
		"cancelled": func(s *story) { s.job.Steer(&ferryv1.SteerJobRequest{Cancel: true}, "ann", s.now); s.turn(0) },
	}
	for name, end := range endings {
		for fate, want := range map[string]Outcome{ferryv1.Lost: JobLost, ferryv1.Running: JobAborted} {
			t.Run(name+", and then "+fate, func(t *testing.T) {
				s := newStory(&ferryv1.Order{Move: []string{"a"}})
				s.hosts["r0h0"].Silent, s.vm.State = true, ferryv1.Unknown
				if end(s); !s.task.AwaitsItsSource() || s.job.Outcome != JobUnknown {
					t.Fatalf("the move is %s (%s), and its job %q; want both unknown", s.task.State, s.task.Reason, s.job.Outcome)
				}
				s.vm.State = fate
				if s.ReviseUnknown(s.task, s.vm); s.job.Outcome != want {
					t.Errorf("the job is %s, want %s", s.job.Outcome, want)
				}
			})
		}
	}
}

// Bug 1820. The ledger has the move open until the VM is evacuated.
func TestADrainSkipsAVMWhoseHostIsFencedInTheMiddleOfItsMove(t *testing.T) {
	for name, test := range map[string]struct {
		fenced      bool
		destination attempt.Destination
		want        Outcome
	}{
		"the copy is discarded":     {true, attempt.Destination{Discarded: []string{"move1"}}, JobDrained},
		"the copy is missing":       {true, attempt.Destination{}, JobDrained},
		"its destination is silent": {true, attempt.Destination{Silent: true}, JobPartial},
		"the host is only down":     {false, attempt.Destination{Discarded: []string{"move1"}}, JobPartial},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(&ferryv1.Order{Drain: "r0"})
			s.expect(t, 0, "start to r1h0", "")
			s.sends(fleet.Gbit, time.Second)
			s.hosts["r0h0"].Silent, s.vm.State, s.destination = true, ferryv1.Unknown, &test.destination
			s.task.Attempt.RecordEnd(nil, attempt.ErrOutOfTouch)
			s.turn(time.Second)
			if s.turn(blockedTimeout + time.Second); s.task.Over() {
				t.Fatalf("before the fence, the VM is %s: %s", s.task.State, s.task.Reason)
			}
			s.hosts["r0h0"].Down, s.vm.HostIsFenced = true, test.fenced
			if s.turn(time.Second); s.job.Outcome != test.want {
				t.Fatalf("the drain is %q, and its VM %s: %s", s.job.Outcome, s.task.State, s.task.Reason)
			}
			s.vm.Host, s.vm.Move, s.vm.State, s.vm.HostIsFenced = "r2h0", fleet.Move{}, ferryv1.Running, false
			if s.turn(time.Second); s.task.Attempt != nil || (s.task.State == TaskSkipped) != (test.want == JobDrained) {
				t.Errorf("once it is evacuated, the VM is %s: %s", s.task.State, s.task.Reason)
			}
		})
	}
}
