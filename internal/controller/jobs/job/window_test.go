package job

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// The VM's copy needs three seconds, and its estimate of seven fits every deadline here.
func TestAMoveIsRefusedIfItsPauseCouldNotBeginInTime(t *testing.T) {
	for deadline, want := range map[time.Duration]Outcome{12 * time.Second: JobRefused, 15 * time.Second: ""} {
		start := time.Unix(1e9, 0)
		vm := fleet.Spec{Name: "a", Memory: 256 * fleet.MiB, Policy: fleet.Policy{MaxSilence: 10 * time.Second}, Hypervisor: fleet.Standin}
		view := &View{Fleet: plan.Fleet{}, VMs: map[string]VM{"a": {VM: fleet.VM{Spec: vm, Host: "r0h0"}}}}
		for _, name := range []string{"r0h0", "r1h0"} {
			view.Fleet[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: fleet.GiB, Link: fleet.Gbit}}
		}
		draft := New(&ferryv1.Order{Move: []string{"a"}, Deadline: durationpb.New(deadline)}, "ann", start)
		draft.Add(vm, "r0h0")
		a := NewAdmission(draft)
		curve := []precopy.Point{{Within: 10 * time.Millisecond, Written: 4e6}}
		a.AddProfiles(draft.Tasks, map[string]precopy.Profile{"a": {Memory: vm.Memory, NonZero: vm.Memory, Curve: curve}}, true)
		trial := a.NewTrial(newState(), view, 0, start)
		trial.Plan()
		if a.Conclude(trial, start); draft.Outcome != want {
			t.Errorf("with %v the outcome is %q, want %q; blockers: %v", deadline, draft.Outcome, want, trial.Blockers)
		}
	}
}

// Bug 921. The memory needs 87 s of the link as it is, and the job has a minute.
func TestAMoveThatFitsOnlyByCompressionIsStarted(t *testing.T) {
	for ratio, want := range map[float64]string{1: "end aborted", 3: "start to r1h0"} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
		for _, h := range s.hosts {
			h.Link = 100 * fleet.Mbit
		}
		s.task.SetProfile(precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB, Compression: precopy.Compression{Ratio: ratio, Cores: 4}})
		s.task.NotBefore = s.now.Add(time.Second)
		if got := s.turn(0) + s.turn(2*time.Second); got != want {
			t.Errorf("if the memory shrinks %v times, the job does %q, want %q: %s", ratio, got, want, s.task.Reason)
		}
	}
}

// Bug 922.
func TestAMoveDoesNotSpendItsWindowWaitingForAProfile(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.task.Profiled = false
	s.turn(50 * time.Second) // of its minute
	for range 6 {
		s.turn(time.Second)
	}
	if s.task.Attempt == nil {
		t.Errorf("the move has not begun: %v", s.task.Describe())
	}
}
