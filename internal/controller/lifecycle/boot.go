package lifecycle

import (
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// MustFindDisks reports whether the goal is about to boot the VM from disks that it already has.
func MustFindDisks(g Goal, f Facts) bool {
	switch {
	case !g.Boots(), f.VM.DisksID() == "":
		return false // nothing boots, or there is no disk
	case g.NewDisk && f.VM.Guest.Disk != "":
		return false // the operator accepts whatever disk is at the path
	case g.Kind == Restart && !g.Ended:
		return false // a restart looks once the guest has shut down
	case f.State == ferryv1.Moving:
		return f.Silent // a source that answers will finish or abort the move
	case f.State == ferryv1.InDoubt:
		return g.Discards // only an operator may give up the paused copy
	}
	return !ferryv1.Runs(f.State)
}

// BootOf describes the VM's boot to the planner, with credit for the room that the goal keeps.
func (g Goal) BootOf(vm fleet.VM) plan.Boot {
	boot := plan.Boot{VM: vm.Spec, Within: g.At, Home: vm.Host, Avoid: strings.Fields(g.Avoid)}
	boot.AtHome = !vm.Stopped || g.Kind == Reboot // whose claim keeps the room
	if vm.Host != g.Reserved || vm.Stopped {
		boot.ReservedOn, boot.Reserved = g.Reserved, vm.Spec
	}
	if grown := g.Growth; grown.Host != "" {
		boot.ReservedOn, boot.Reserved = grown.Host, vm.Spec
		boot.Reserved.Memory, boot.Reserved.Guest.CPUs = grown.Memory, grown.CPUs
		boot.AtHome = boot.AtHome && vm.Host != grown.Host
	}
	wasCheckedAtHome := g.Ends()
	belongsWithDefinition := !vm.Hypervisor.Abilities().Boots
	diskMayDifferElsewhere := g.NewDisk || vm.Guest.Disk != "" && vm.Guest.DiskID == ""
	boot.ClingsToHome = wasCheckedAtHome || belongsWithDefinition || diskMayDifferElsewhere
	return boot
}
