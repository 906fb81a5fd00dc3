package owner

import (
	"context"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file proves that no host runs a VM.

// CheckNoCopyRuns fails unless the VM is known not to run. A silent host may only be cut off, so if
// the VM was running there, the operator must have fenced the host.
func (r *Registrar) CheckNoCopyRuns(ctx context.Context, vm inventory.VM, goal lifecycle.Goal) error {
	if err := r.checkHolders(ctx, vm, goal); err != nil || !goal.Fenced || !goal.Boots() {
		return err
	}
	return r.proof.CheckFenceStillCovers(ctx, vm.VM)
}

func (r *Registrar) checkHolders(ctx context.Context, vm inventory.VM, goal lifecycle.Goal) error {
	if vm.State == ferryv1.InDoubt && goal.Discards {
		return r.checkDestinationGone(ctx, vm, goal.Fenced)
	} else if vm.State == ferryv1.InDoubt {
		return outcome.StillInDoubt(vm.Name)
	}
	for _, name := range inventory.Holders(vm.VM) {
		switch host, registered := r.Fleet.Host(name); {
		case registered && !host.HasAgent(), host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil:
		case host.Report.Answered():
			return outcome.Refusef("%s still holds a copy of %s\n  try: wait a few seconds, and check `ferry vm list %[2]s`", name, vm.Name)
		case registered && !host.Down:
			return outcome.Refusef("%s belongs to %s, whose agent does not answer\n  try: %s; then repeat this command", vm.Name, name, inventory.Revive(name))
		case vm.IsShutDown() && vm.Hypervisor != fleet.Libvirt, goal.Fenced, slices.Contains([]lifecycle.Kind{lifecycle.Evacuate, lifecycle.Restart, lifecycle.Stop}, goal.Kind) && r.Fleet.Vouching.IsFenced(name):
		case vm.IsShutDown():
			return outcome.Refusef("libvirt may have started %s on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, name)
		case goal.Kind == lifecycle.Revive:
			return outcome.Refusef("%s may be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry recover %[1]s --boot --fenced", vm.Name, name)
		default:
			return outcome.Refusef("%s was not shut down, and may still be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, name)
		}
	}
	return r.proof.CheckRunsNowhereElse(ctx, vm.VM, goal.Fenced)
}

// checkDestinationGone fails unless the destination of an in-doubt VM cannot be
// running it. It asks for the same proof as a source that is told to resume.
func (r *Registrar) checkDestinationGone(ctx context.Context, vm inventory.VM, fenced bool) error {
	to, _ := r.Fleet.Host(vm.Move.To)
	answered := to.Report.Answered()
	switch {
	case answered && to.Report.CopyOf(vm.Name) != nil:
		return outcome.Refusef("%s still holds a copy of %s, and its agent answers\n  try: restore the network between %[1]s and %[3]s, and the move finishes by itself", to.Name, vm.Name, vm.Host)
	case fenced:
		return r.CheckNoOtherHostHolds(vm.VM, true)
	case vm.Stale:
		return r.CheckHasNotMovedOn(ctx, vm.VM)
	case !answered:
		return outcome.Refusef("%s may be running on %s, whose agent does not answer\n  try: reboot %[2]s; or power it off, confirm that it is off, and add --fenced", vm.Name, vm.Move.To)
	}
	return r.proof.CheckRunsNowhereElse(ctx, vm.VM, false)
}

// CheckHasNotMovedOn fails unless every host but the source has reported that it holds no copy of
// the VM. It is for a move that began under an earlier incarnation of the store.
func (r *Registrar) CheckHasNotMovedOn(ctx context.Context, vm fleet.VM) error {
	const cure = "try: once every host has reported, repeat this command; or once every other host has reported or is powered off, add --fenced"
	if source, _ := r.Fleet.Host(vm.Host); !source.Report.CopyOf(vm.Name).GetInDoubt() {
		return outcome.Refusef("%s is moving from %s to %s, and is not in doubt\n  try: wait a few seconds, and check `ferry vm list %[1]s`", vm.Name, vm.Move.From, vm.Move.To)
	}
	if to, _ := r.Fleet.Host(vm.Move.To); !to.Report.Answered() || !to.Vouched {
		return outcome.Refusef("%s may be running on %s, which has not reported since the store began again\n  %s", vm.Name, vm.Move.To, cure)
	}
	if other, mayRun := r.Fleet.Vouching.MayAlsoRun(vm); mayRun {
		return outcome.Refusef("the store began again while %s was moving, so the VM may have moved on to %s, which has not reported since\n  %s", vm.Name, other.Name, cure)
	}
	if err := r.proof.CheckRunsNowhereElse(ctx, vm, false); err != nil {
		return err
	}
	if err := r.CheckNoOtherHostHolds(vm, false); err != nil {
		return err
	}
	// A host that has vouched has first claimed the record of any copy that it runs.
	if err := r.Fleet.Sync(ctx); err != nil {
		return err
	}
	if now, _ := r.Fleet.VM(vm.Name); now != vm {
		return outcome.Refusef("the record of %s has just changed\n  try: check `ferry vm list %[1]s`, and repeat this command", vm.Name)
	}
	return nil
}

// CheckNoOtherHostHolds fails if any host but a VM's source has reported a copy of it. A fence overrules
// only the last report of a host that has since fallen silent.
func (r *Registrar) CheckNoOtherHostHolds(vm fleet.VM, fenced bool) error {
	for _, h := range r.Fleet.Hosts("") {
		if h.Name != vm.Host && h.Report.CopyOf(vm.Name) != nil && (h.Report.Answered() || !fenced) {
			return outcome.Refusef("%s holds a copy of %s\n  try: restore the network between %[1]s, %[3]s and the store, and the move finishes by itself", h.Name, vm.Name, vm.Host)
		}
	}
	return nil
}
