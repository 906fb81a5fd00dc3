package job

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// newReturnStory has a return that is to take the VM home to r1h0, and has reopened that host.
func newReturnStory() (*story, *maintenance.Maintenance) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}})
	s.State, s.job = newState(), New(&ferryv1.Order{Id: "back", ReturnTo: "r1"}, "ann", s.now)
	m := maintenance.New("patch", "r1", "ann", s.now)
	m.AddHosts("r1h0")
	m.Enter(maintenance.Draining, true)
	s.book.Add(m)
	s.book.Leave(m, "a", "r1h0", func(string) bool { return false })
	s.Assign(s.job, map[string][]string{"r1": {"r1h0"}}, &View{})
	s.task = s.job.Add(s.vm.Spec, "r0h0")
	s.task.Within, s.task.Profiled = "r1h0", true
	s.task.AssumeIdle()
	s.Accept(s.job, s.now)
	s.Start(s.job, s.now)
	return s, m
}

// Bug 884. The backup is from during a return, and the rack was then drained again.
func TestARestoredReturnDoesNotReopenARackThatWasDrainedAgain(t *testing.T) {
	s, m := newReturnStory()
	s.job.AwaitOperator("", s.now)
	v := s.view()
	v.LostHolds = map[string][]fleet.Hold{"r1h0": {{Maintenance: m.Name, Place: "r1", Owner: "ann"}}}
	s.Reconcile(v, s.now)
	s.job.Steer(&ferryv1.SteerJobRequest{Paused: new(false)}, "ann", s.now)
	did := s.turn(time.Second) + s.turn(time.Second)
	if holds := s.book.Holds()["r1h0"]; len(holds) != 1 || holds[0].AwaitsReturn || strings.Contains(did, "start") {
		t.Errorf("r1h0 has the holds %v, and the return did %q", holds, did)
	}
}

// Bug 885.
func TestAReturnWaitsForAVMThatIsBeingRebooted(t *testing.T) {
	s, _ := newReturnStory()
	s.vm.State, s.vm.Rebooting = ferryv1.Stopped, true
	s.turn(time.Second)
	s.vm.State, s.vm.Rebooting = ferryv1.Running, false
	if did := s.turn(time.Second); did != "start to r1h0" {
		t.Errorf("the return did %q, and the task is %s: %s", did, s.task.State, s.task.Reason)
	}
}

// Bug 1880.
func TestNoJobMovesAVMThatIsShuttingDownForAReboot(t *testing.T) {
	for name, order := range map[string]*ferryv1.Order{"a drain": {Drain: "r0"}, "a move": {Move: []string{"a"}}} {
		s := newStory(order)
		s.vm.Rebooting = true
		for _, state := range []string{ferryv1.Running, ferryv1.Stopped} {
			s.vm.State = state
			if did := s.turn(time.Second) + s.turn(20*time.Second); did != "" || s.task.Over() {
				t.Fatalf("while the VM was %s, %s did %q, and its task is %s", state, name, did, s.task.State)
			}
		}
		s.vm.State, s.vm.Rebooting = ferryv1.Running, false
		if did := s.turn(time.Second); !strings.HasPrefix(did, "start to") {
			t.Errorf("after the reboot, %s did %q, and its task is %s: %s", name, did, s.task.State, s.task.Reason)
		}
	}
}

// Bug 886. Each of the other hosts has a VM of the group.
func TestADrainCountsOnNoCopyThatBreaksASpreadWhichItMustKeep(t *testing.T) {
	for _, ignoresSpread := range []bool{false, true} {
		s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true, IgnoreSpread: true})
		s.vm.Group, s.vm.Policy.Spread = "db", true
		s.hosts["r1h0"].Groups, s.hosts["r2h0"].Groups = map[string]int{"db": 1}, map[string]int{"db": 1}
		s.expect(t, 0, "start to r1h0", "")
		s.isPrepared()

		draft := New(&ferryv1.Order{Id: "now", Drain: "r0", IgnoreSpread: ignoresSpread}, "bob", s.now)
		s.Assign(draft, map[string][]string{"r0": {"r0h0"}}, &View{})
		draft.Add(s.vm.Spec, "r0h0").AssumeIdle()
		a := NewAdmission(draft)
		trial := a.NewTrial(s.State, s.view(), 0, s.now)
		trial.Plan()
		if a.Conclude(trial, s.now); (draft.Outcome == JobRefused) == ignoresSpread {
			t.Errorf("with --ignore-spread=%v, the drain is %q: %v", ignoresSpread, draft.Outcome, draft.Plan.Blockers)
		}
	}
}

// Bug 887. The drain has a minute.
func TestAPassingFaultOfItsSourceGetsNoVMRestarted(t *testing.T) {
	const fault, tooHot = "the keeper does not answer", "the VM writes as fast as the path carries: the pause would have taken 1s, and its max_silence of 50ms allows 25ms"
	for _, story := range []struct {
		reason string
		lasts  time.Duration
		want   string
	}{{fault, 20 * time.Second, "end drained"}, {fault, time.Hour, "restart"}, {tooHot, 20 * time.Second, "restart"}} {
		s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
		s.vm.Hypervisor, s.task.VM.Hypervisor = fleet.Standin, fleet.Standin
		did := ""
		for ; did != "restart" && !s.task.Over(); did = s.turn(100 * time.Millisecond) {
			switch starts := strings.Contains(did, "start to"); {
			case starts && s.now.Sub(s.job.Started) < story.lasts:
				s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1, Reason: story.reason})
			case starts:
				s.ends(trace.Report{Outcome: trace.Moved})
			case did == "profile":
				s.SetProfile(s.task, s.task.Profile())
			}
		}
		if did != story.want || s.job.Summary(s.now).Progress.RestartsVms != (did == "restart") {
			t.Errorf("after %q for %v, the drain did %q, and its progress is %v", story.reason, story.lasts, did, s.job.Summary(s.now).Progress)
		}
	}
}

// Bug 815. Each VM of the group may need a minute to shut down, and another to boot.
func TestAWaitForAHostLeavesASpreadGroupTheTimeForAllItsRestarts(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
	s.job.Due = s.now.Add(200 * time.Second)
	s.task.VM.Hypervisor, s.task.VM.Group, s.task.VM.Policy.Spread = fleet.QEMU, "db", true
	if s.task.hasWaitedEnough(s.now, s.now, s.hosts) {
		t.Error("a VM that is alone in its group does not wait")
	}
	partner := s.task.VM
	partner.Name = "b"
	if s.job.Add(partner, "r0h0"); !s.task.hasWaitedEnough(s.now, s.now, s.hosts) {
		t.Error("the wait takes the time of the second restart")
	}
}

// Bug 893.
func TestOnlyAMoveThatDoesNotConvergeGetsItsVMsPolicyOverridden(t *testing.T) {
	for reason, overrides := range map[string]bool{"the store has begun again": false, "3 pauses in a row were called off": true} {
		s := newStory(&ferryv1.Order{Drain: "r0", Policy: &ferryv1.Policy{MaxSilence: durationpb.New(time.Second)}})
		for s.task.Failures < 2 && !s.task.Over() {
			if strings.Contains(s.turn(100*time.Millisecond), "start to") {
				s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1, Reason: reason})
			}
		}
		if s.task.Overrides.Silence != overrides {
			t.Errorf("after %q twice, the VM has the overrides %+v", reason, s.task.Overrides)
		}
	}
}
