package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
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
