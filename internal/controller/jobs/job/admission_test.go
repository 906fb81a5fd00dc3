package job

import (
	"cmp"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// Each case orders the VM "a" to move from r0h0, and r1h0 is the only other host.
func TestWhenTheVerdictIsFirm(t *testing.T) {
	const second = time.Second
	tests := []struct {
		name       string
		hot        bool // too hot to move
		silent     bool // the destination
		hypervisor fleet.Hypervisor
		vmState    string
		obstacle   *string // the destination's answer, if it has been asked
		rounds     int     // of fresh profiles
		deadline   time.Duration
		elapsed    time.Duration
		want       StepKind
		outcome    Outcome // of a firm verdict; empty if the job runs
	}{
		{name: "an easy move", rounds: 1, want: Decide},
		{name: "a cached profile admits", want: Decide},
		{name: "a hot VM may be in a burst", hot: true, rounds: 4, elapsed: second, want: ProfileAgain},
		{name: "a hot VM has been seen too seldom", hot: true, rounds: 2, elapsed: 3 * second, want: ProfileAgain},
		{name: "a hot VM stays hot", hot: true, rounds: 4, elapsed: 1300 * time.Millisecond, want: Decide, outcome: JobRefused},
		{name: "a hot VM's host gives no more profiles", hot: true, rounds: 1, elapsed: 11 * second, want: Decide, outcome: JobRefused},
		{name: "a cached profile does not refuse a deadline", deadline: second / 2, want: ProfileAgain},
		{name: "no profile could meet the deadline", rounds: 1, deadline: second / 2, want: Decide, outcome: JobRefused},
		{name: "a silent host may be restarting", silent: true, rounds: 1, elapsed: 9 * second, want: WaitForHosts},
		{name: "a silent host stays silent", silent: true, rounds: 1, elapsed: 11 * second, want: Decide, outcome: JobRefused},
		{name: "the deadline ends the wait", silent: true, rounds: 1, deadline: 5 * second, elapsed: 3 * second, want: Decide, outcome: JobRefused},
		{name: "a guest's destination is asked", hypervisor: fleet.QEMU, rounds: 1, want: CheckHosts},
		{name: "and can run it", hypervisor: fleet.QEMU, obstacle: new(""), rounds: 1, want: Decide},
		{name: "or cannot", hypervisor: fleet.QEMU, obstacle: new("no KVM"), rounds: 1, want: Decide, outcome: JobRefused},
		{name: "a lost VM", vmState: ferryv1.Lost, rounds: 1, want: Decide, outcome: JobRefused},
		{name: "a VM in doubt", vmState: ferryv1.InDoubt, rounds: 1, want: Decide, outcome: JobRefused},
	}
	for _, test := range tests {
		start := time.Unix(1e9, 0)
		order := &ferryv1.Order{Move: []string{"a"}, Deadline: durationpb.New(cmp.Or(test.deadline, time.Minute))}
		vm := fleet.Spec{Name: "a", Memory: fleet.GiB, Policy: fleet.DefaultPolicy, Hypervisor: cmp.Or(test.hypervisor, fleet.Standin)}
		view := &View{Fleet: plan.Fleet{}, VMs: map[string]VM{"a": {VM: fleet.VM{Spec: vm, Host: "r0h0"}, State: test.vmState}}}
		for _, name := range []string{"r0h0", "r1h0"} {
			view.Fleet[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: fleet.GiB, Link: 10 * fleet.Gbit}}
		}
		view.Fleet["r1h0"].Silent = test.silent

		draft := New(order, "ann", start)
		task, a := draft.Add(vm, "r0h0"), NewAdmission(draft)
		profile := precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB}
		if test.hot {
			profile.Curve = []precopy.Point{{Within: time.Millisecond, Written: fleet.GiB}}
		}
		for round := range test.rounds + 1 {
			a.AddProfiles(draft.Tasks, map[string]precopy.Profile{"a": profile}, round > 0)
		}
		if test.obstacle != nil {
			task.To = "r1h0"
			a.SetCompatibility(Offer{task, task.To}, *test.obstacle)
		}

		now := start.Add(test.elapsed)
		trial := a.NewTrial(newState(), view, 0, now)
		trial.Plan()
		step := a.Next(trial, now)
		if step.Kind == Decide {
			a.Conclude(trial, now)
		}
		if step.Kind != test.want || draft.Outcome != test.outcome {
			t.Errorf("%s: got step %d and outcome %q, want %d and %q; blockers: %v", test.name, step.Kind, draft.Outcome, test.want, test.outcome, trial.Blockers)
		}
	}
}

func TestARefusalIsPlannedAgainOnlyIfAProfileHasChangedIt(t *testing.T) {
	start := time.Unix(1e9, 0)
	vm := fleet.Spec{Name: "a", Memory: fleet.GiB, Policy: fleet.Policy{MaxSilence: 50 * time.Millisecond}, Hypervisor: fleet.Standin}
	view := &View{Fleet: plan.Fleet{}, VMs: map[string]VM{"a": {VM: fleet.VM{Spec: vm, Host: "r0h0"}}}}
	for _, name := range []string{"r0h0", "r1h0"} {
		view.Fleet[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: fleet.GiB, Link: 10 * fleet.Gbit}}
	}
	draft := New(&ferryv1.Order{Move: []string{"a"}, Deadline: durationpb.New(time.Minute)}, "ann", start)
	draft.Add(vm, "r0h0")
	a := NewAdmission(draft)
	profile := func(writes fleet.Rate) {
		curve := []precopy.Point{{Within: time.Millisecond, Written: writes.In(time.Millisecond)}}
		a.AddProfiles(draft.Tasks, map[string]precopy.Profile{"a": {Memory: fleet.GiB, NonZero: fleet.GiB, Curve: curve}}, true)
	}
	profile(3000 * fleet.MBps)
	trial := a.NewTrial(newState(), view, 0, start)
	trial.Plan()
	if profile(2500 * fleet.MBps); !trial.StillRefuses() {
		t.Error("a VM that is still too hot was planned again")
	}
	if profile(500 * fleet.MBps); trial.StillRefuses() {
		t.Error("a VM that has calmed down is still refused")
	}
}

// The VM takes 0.9 s at the configured rate, and 9 s at the measured one.
func TestMeasuredRatesMakeTheEstimateAndRefuseNothing(t *testing.T) {
	for deadline, want := range map[time.Duration]struct {
		estimate time.Duration
		atRisk   bool
	}{time.Minute: {9 * time.Second, false}, 5 * time.Second: {time.Second, true}} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
		idle := newState()
		idle.health.MarkSlow("r1h0", fleet.Gbit, s.now)
		draft := New(&ferryv1.Order{Move: []string{"a"}, To: "r1h0", DryRun: true, Deadline: durationpb.New(deadline)}, "ann", s.now)
		task := draft.Add(s.vm.Spec, "r0h0")
		task.AssumeIdle()
		task.Profiled = true
		a := NewAdmission(draft)
		trial := a.NewTrial(idle, s.view(), 0, s.now)
		trial.Plan()
		a.Conclude(trial, s.now)
		if draft.Outcome != JobPlanned || trial.Estimate.Round(time.Second) != want.estimate || (draft.atRisk() != nil) != want.atRisk {
			t.Errorf("with %v, the job is %s, with an estimate of %v and the risk %v", deadline, draft.Outcome, trial.Estimate, draft.atRisk())
		}
	}
}
