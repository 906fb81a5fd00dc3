package power

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// checkMayBoot runs the checks for every boot of a VM that has a record. They come before the first
// write, so that a refusal changes nothing. If their result goes stale, steps 1 to 3 and renew
// still keep the boot safe.
func (d *Driver) checkMayBoot(ctx context.Context, vm inventory.VM, goal lifecycle.Goal) error {
	if err := d.checkNoCopyRuns(ctx, vm, goal); err != nil {
		return err
	}
	if err := cmp.Or(d.checkLibvirtRunsNoCopy(vm.VM, ""), d.checkHostIsOpen(vm, goal)); err != nil {
		return err
	}
	if err := d.checkUncontested(ctx, vm.VM, goal.NewDisk); err != nil {
		return err
	}
	if vm.Guest.Disk != "" && (vm.Guest.DiskID == "" || goal.NewDisk) {
		if err := d.proof.CheckLedgerIsWhole(ctx, "the disk "+vm.Guest.Disk); err != nil {
			return err
		}
	}
	if vm.Stopped || goal.MayStay || goal.InPlace {
		return nil
	}
	_, err := d.forecastHost(ctx, vm.VM, goal)
	return err
}

// forecastHost predicts which host would get the VM, although the VM may still take up room on its
// own host.
func (d *Driver) forecastHost(ctx context.Context, vm fleet.VM, goal lifecycle.Goal) (host string, err error) {
	err = d.Place(ctx, func(find leader.HostFinder) error {
		host, err = find(bootOf(vm, goal))
		return err
	})
	return host, err
}

func bootOf(vm fleet.VM, goal lifecycle.Goal) plan.Boot {
	boot := plan.Boot{VM: vm.Spec, Within: goal.At, Home: vm.Host, AtHome: !vm.Stopped, Avoid: strings.Fields(goal.Avoid)}
	boot.AtHome = boot.AtHome || goal.IsReboot() && goal.Job == "" // see Inventory.Rebooting
	if vm.Host != goal.Reserved || vm.Stopped {
		boot.ReservedOn, boot.Reserved = goal.Reserved, vm.Spec
	}
	if grown := goal.Growth; grown.Host != "" {
		boot.ReservedOn, boot.Reserved = grown.Host, vm.Spec
		boot.Reserved.Memory, boot.Reserved.Guest.CPUs = grown.Memory, grown.CPUs
		boot.AtHome = boot.AtHome && vm.Host != grown.Host
	}
	// A reboot was checked for its own host, a domain belongs with its definition, and a disk that is not
	// identified may be another file elsewhere.
	boot.ClingsToHome = goal.Ends || !vm.Hypervisor.Abilities().Boots || goal.NewDisk || vm.Guest.Disk != "" && vm.Guest.DiskID == ""
	return boot
}

// checkNoCopyRuns fails unless the VM is known not to run. A silent host may only be cut off, so if
// the VM was running there, the operator must have fenced the host.
func (d *Driver) checkNoCopyRuns(ctx context.Context, vm inventory.VM, goal lifecycle.Goal) error {
	if vm.State == ferryv1.InDoubt && goal.Discards {
		return d.checkDestinationGone(ctx, vm, goal.Fenced)
	} else if vm.State == ferryv1.InDoubt {
		return outcome.StillInDoubt(vm.Name)
	}
	for _, name := range inventory.Holders(vm.VM) {
		switch host, registered := d.Fleet.Host(name); {
		case registered && !host.HasAgent(), host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil:
		case host.Report.Answered():
			return outcome.Refusef("%s still holds a copy of %s\n  try: wait a few seconds, and check `ferry vm list %[2]s`", name, vm.Name)
		case registered && !host.Down:
			return outcome.Refusef("%s belongs to %s, whose agent does not answer\n  try: %s; then repeat this command", vm.Name, name, inventory.Revive(name))
		case vm.IsShutDown() && vm.Hypervisor != fleet.Libvirt, goal.Fenced, (goal.Evacuates || goal.Job != "") && d.Fleet.IsFenced(name):
		case vm.IsShutDown():
			return outcome.Refusef("libvirt may have started %s on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, name)
		case goal.InPlace:
			return outcome.Refusef("%s may be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry recover %[1]s --boot --fenced", vm.Name, name)
		default:
			return outcome.Refusef("%s was not shut down, and may still be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, name)
		}
	}
	return d.proof.CheckRunsNowhereElse(ctx, vm.VM, goal.Fenced)
}

// checkDestinationGone fails unless the destination of an in-doubt VM cannot be
// running it. It asks for the same proof as a source that is told to resume.
func (d *Driver) checkDestinationGone(ctx context.Context, vm inventory.VM, fenced bool) error {
	to, _ := d.Fleet.Host(vm.Move.To)
	answered := to.Report.Answered()
	switch {
	case answered && to.Report.CopyOf(vm.Name) != nil:
		return outcome.Refusef("%s still holds a copy of %s, and its agent answers\n  try: restore the network between %[1]s and %[3]s, and the move finishes by itself", to.Name, vm.Name, vm.Host)
	case fenced:
		return d.checkNoOtherHostHolds(vm.VM, true)
	case vm.Stale:
		return d.checkHasNotMovedOn(ctx, vm.VM)
	case !answered:
		return outcome.Refusef("%s may be running on %s, whose agent does not answer\n  try: reboot %[2]s; or power it off, confirm that it is off, and add --fenced", vm.Name, vm.Move.To)
	}
	return d.proof.CheckRunsNowhereElse(ctx, vm.VM, false)
}

// checkHostIsOpen fails if a lost VM is to boot again on its own host, and that host is closed or
// lacks a required label. The store does not check this, because the VM does not change hosts. A
// copy in doubt needs no such check, since it has kept its host from being called safe.
func (d *Driver) checkHostIsOpen(vm inventory.VM, goal lifecycle.Goal) error {
	isLost := goal.InPlace && !vm.Stopped && vm.State != ferryv1.InDoubt && vm.Hypervisor != fleet.External
	if host, _ := d.Fleet.Host(vm.Host); isLost && (host.Cordoned || host.Down) {
		return outcome.Refusef(`%s is lost, and cannot be booted again because %s is cordoned or declared down
  try: ferry status, to see what holds %[2]s; then reopen it, and repeat this command
  To boot it on another host: ferry vm start %[1]s`, vm.Name, vm.Host)
	} else if label := host.Labels.Lacks(vm.Policy.Require); isLost && label != "" {
		return outcome.Refusef("%s requires the label %s, which %s lacks\n  try: ferry vm start %[1]s, which boots it on a host that has the label", vm.Name, label, vm.Host)
	}
	return nil
}

// checkUncontested fails, before a boot's first write, if renew would refuse the VM because it has
// a rival or is quarantined.
func (d *Driver) checkUncontested(ctx context.Context, vm fleet.VM, newDisk bool) error {
	if err := d.checkNoRivalRuns(vm, newDisk); err != nil {
		return err
	}
	return d.mender.CheckNotQuarantined(ctx, vm)
}

// checkNoRivalRuns fails if another VM has this VM's addresses or its device. That can happen when
// a restore brings back a deleted VM.
func (d *Driver) checkNoRivalRuns(vm fleet.VM, newDisk bool) error {
	if rival, shared := d.mender.FindRival(vm, !newDisk); rival != "" {
		return outcome.Refusef("%s cannot boot, because %s has its %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s; or stop %[2]s first", vm.Name, rival, shared)
	}
	return nil
}

// checkMayStartAgain fails if a VM that is about to be shut down could not be booted again.
func (d *Driver) checkMayStartAgain(ctx context.Context, p *pursuit) error {
	vm, at := p.vm, p.goal.At
	if err := d.proof.CheckRunsNowhereElse(ctx, vm.VM, false); err != nil {
		return err
	}
	if err := cmp.Or(d.checkUncontested(ctx, vm.VM, false), d.checkSourceHasLetGo(ctx, vm.VM)); err != nil {
		return err
	}
	if vm.Guest.Disk != "" && ferryv1.Runs(vm.State) {
		if _, _, err := d.images.CheckDiskIsFree(ctx, vm.VM); err != nil {
			return err
		}
	}
	host, _ := d.Fleet.Host(vm.Host)
	hasCopy := host.Report.CopyOf(vm.Name) != nil
	label := host.Labels.Lacks(vm.Policy.Require)
	stays := !host.Cordoned && !host.Down && plan.In(host.Host, at) && label == ""
	if vm.Hypervisor == fleet.Libvirt {
		definition, why, err := d.definitionOf(ctx, p, false)
		if p.definition = definition; err != nil || definition == nil || why != "" && (!stays || p.goal.Job != "") {
			return cmp.Or(err, errors.New(why))
		}
		if err := checkKeepsTPM(p); err != nil {
			return err
		}
		spec, err := adoption.Refresh(vm.Spec, definition.Domain)
		if err != nil {
			return err
		}
		if err := cmp.Or(d.reserveRoomToGrow(ctx, p, spec, stays), d.checkRestartable(ctx, vm.VM, stays)); err != nil {
			return err
		}
	} else if hasCopy { // even on a closed host, since the copy may hold a disk that no path leads to
		if err := d.checkHostWouldBoot(ctx, vm.Host, p); err != nil {
			return err
		}
	}
	if p.leavesHost = !stays; stays {
		return nil
	}
	next, err := d.forecastHost(ctx, vm.VM, p.goal)
	if err != nil && at == "" && label == "" {
		return fmt.Errorf("%s is cordoned, and %s", vm.Host, outcome.MessageOf(err))
	}
	if err == nil && p.goal.Job != "" && p.definition.GetLocalDisks() {
		err = jobs.CheckDisksCouldFollow(ctx, d.Disks.Reassign, vm.VM, next)
	}
	if other, _ := d.Fleet.Host(next); err != nil || !hasCopy || !other.HasAgent() || p.goal.Job != "" && p.definition == nil && d.Disks.MustCopy(ctx, vm.VM, next) {
		return err
	}
	return d.checkHostWouldBoot(ctx, next, p)
}

// checkRestartable fails if a domain's host says that the domain could not boot again from the disks
// that it has open. If the domain stays, its host must also have all else that the next boot needs.
func (d *Driver) checkRestartable(ctx context.Context, vm fleet.VM, stays bool) error {
	shown, err := d.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, ToRestart: true, Stays: stays}))
	if err != nil {
		return outcome.FromAgent("check that "+vm.Name+" could boot", vm.Host, err)
	}
	if obstacle := shown.Msg.ObstacleToRestart; obstacle != "" {
		return wouldNotBoot(vm.Name, vm.Host, obstacle)
	}
	return nil
}

// reserveRoomToGrow fails if an edit has enlarged a running domain, and it would not fit where it is to boot.
func (d *Driver) reserveRoomToGrow(ctx context.Context, p *pursuit, next fleet.Spec, stays bool) error {
	vm, had := p.vm.VM, p.goal.Growth
	needs := lifecycle.Growth{Host: had.Host, Memory: max(next.Memory, vm.Memory), CPUs: max(next.Guest.CPUs, vm.Guest.CPUs)}
	if needs == had && stays == (had.Host == vm.Host) {
		return nil
	}
	if d.setGrowth(p, lifecycle.Growth{}); next.Memory <= vm.Memory && next.Guest.CPUs <= vm.Guest.CPUs {
		return nil
	}
	boot := bootOf(vm, p.goal)
	if boot.VM = next; stays { // its host keeps only as much room as it has had
		boot = plan.Boot{VM: next, Within: vm.Host, ReservedOn: vm.Host, Reserved: vm.Spec}
	}
	return d.Place(ctx, func(find leader.HostFinder) (err error) {
		if needs.Host, err = find(boot); err != nil {
			return fmt.Errorf("its definition has been enlarged, and %s", outcome.MessageOf(err))
		}
		d.setGrowth(p, needs)
		return nil
	})
}

// setGrowth keeps the inventory's reservation the same as the goal's, for which bootOf gives credit.
func (d *Driver) setGrowth(p *pursuit, growth lifecycle.Growth) {
	if growth != p.goal.Growth {
		p.goal.Growth = growth
		d.Fleet.ReserveGrowth(p.goal.VM, growth)
	}
}

// checkSourceHasLetGo fails if the copy that the VM's last move left behind may still lock the
// VM's disk, with no agent there to delete it.
func (d *Driver) checkSourceHasLetGo(ctx context.Context, vm fleet.VM) error {
	if vm.Move.State != fleet.Settled || vm.Guest.Disk == "" {
		return nil
	}
	d.Fleet.Insist(ctx, vm.Move.From)
	source, _ := d.Fleet.Host(vm.Move.From)
	neverHeard := !source.Report.Addr.IsValid()
	if source.Report.Silent() && !source.Down && (neverHeard || source.Report.CopyOf(vm.Name) != nil) {
		return fmt.Errorf("its last move may have left a copy on %s that locks its disk, and that host's agent does not answer\n  try: %s", source.Name, inventory.Revive(source.Name))
	}
	return nil
}
