package job

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 542. Both other hosts have room for the VM, until a story changes that.
func TestADrainTiesNoStoppedVMToAHostThatCannotStartIt(t *testing.T) {
	fill := func(s *story) { s.hosts["r1h0"].Used, s.hosts["r2h0"].Used = fleet.GiB, fleet.GiB }
	for name, test := range map[string]struct {
		change  func(*story)
		disks   fleet.Bytes
		partial bool
		refused bool
	}{
		"there is room":            {func(*story) {}, fleet.GiB, false, false},
		"every host is full":       {fill, fleet.GiB, false, true},
		"the operator insists":     {fill, fleet.GiB, true, false},
		"no disk ties the VM":      {fill, 0, false, false},
		"the VM would stay anyway": {func(s *story) { fill(s); s.job.NoteStay("a", "it has snapshots") }, fleet.GiB, false, false},
		"the room is silent":       {func(s *story) { s.hosts["r1h0"].Used, s.hosts["r2h0"].Silent = fleet.GiB, true }, fleet.GiB, false, false},
		"the room is cordoned":     {func(s *story) { s.hosts["r1h0"].Used, s.hosts["r2h0"].Cordoned = fleet.GiB, true }, fleet.GiB, false, true},
		"no host is open to it":    {func(s *story) { s.hosts["r1h0"].Cordoned, s.hosts["r2h0"].Cordoned = true, true }, fleet.GiB, false, false},
	} {
		s := newStory(&ferryv1.Order{Drain: "r0", Partial: test.partial})
		s.vm.Hypervisor, s.vm.Stopped, s.vm.State = fleet.QEMU, true, ferryv1.Stopped
		s.State, s.job = newState(), New(s.job.Order, "ann", s.now)
		s.job.Add(s.vm.Spec, "r0h0")
		s.Assign(s.job, map[string][]string{"r0": {"r0h0"}}, &View{})
		test.change(s)

		a := NewAdmission(s.job)
		a.AddStoppedDisks("a", s.hosts["r0h0"].Host, plan.Disks{Size: test.disks})
		trial := a.NewTrial(s.State, s.view(), 0, s.now)
		trial.Plan()
		if asks := a.Next(trial, s.now).Kind == TryStopped; asks != test.refused {
			t.Errorf("if %s, that the admission asks whether the VM would stay is %t", name, asks)
		}
		a.Conclude(trial, s.now)
		if refused := s.job.Outcome == JobRefused; refused != test.refused {
			t.Errorf("if %s, the drain is %q: %v", name, s.job.Outcome, s.job.Plan.Blockers)
		}
	}
}
