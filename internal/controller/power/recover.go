package power

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// RecoverVM brings back a VM that is in doubt or lost, in one of two ways.
//
// Resuming runs the source's paused copy. That loses only what the VM did on the
// destination, unless the VM has a disk: the destination's writes to the disk remain,
// and the older memory's caches no longer match it. So the source first asks the storage. Booting discards the memory, and
// the guest finds its disk as after a power cut.
func (d *Driver) RecoverVM(ctx context.Context, req *ferryv1.RecoverVMRequest) (*ferryv1.RecoverVMResponse, error) {
	if req.Boot && req.Resume {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "choose one of --boot and --resume")
	}
	if req.LoseWrites != "" && (req.Boot || req.Resume || req.Fenced) {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "--lose-writes only decides which disk is true; give --boot, --resume or --fenced in a second command")
	}
	if req.LoseWrites != "" && req.Name == "" {
		return &ferryv1.RecoverVMResponse{LostWrites: true}, d.Disks.Survey.GiveUpHost(ctx, req.LoseWrites)
	}
	if req.Fenced {
		if err := d.proof.CheckFenceOfRecovery(ctx, req.Name); err != nil {
			return nil, err
		}
	}
	vm, known := d.CurrentVMs(ctx, req.Name)[req.Name]
	switch {
	case !known:
		return nil, outcome.Errorf(connect.CodeNotFound, "no VM is named %q; see `ferry vm list`", req.Name)
	case req.LoseWrites != "":
		gaveUp, err := d.Disks.LoseWrites(ctx, vm.VM, req.LoseWrites)
		now, _ := d.Fleet.Describe(vm.Name)
		return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(now.VM, now.State), LostWrites: gaveUp}, err
	case ferryv1.Runs(vm.State):
		return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(vm.VM, vm.State)}, nil
	case vm.State == ferryv1.Moving && d.WhyMoveCannotEnd(vm.VM) != "":
		return nil, d.StillMoving(vm.VM)
	case vm.Hypervisor == fleet.Libvirt && (req.Boot || vm.State == ferryv1.Lost || vm.State == ferryv1.Stopped):
		return nil, d.onlyLibvirtBoots(vm)
	case vm.State == ferryv1.Stopped:
		return nil, outcome.Refusef("%s was shut down, and needs no recovery\n  try: ferry vm start %[1]s", vm.Name)
	case vm.State == ferryv1.Disconnected:
		return nil, outcome.Refusef("%s is disconnected because %s has no interface %s\n  try: create that interface, and Ferry connects it by itself", vm.Name, vm.Host, vm.Interface)
	case vm.State == ferryv1.Lost && !req.Boot:
		return nil, outcome.Refusef("%s is lost, so there is no copy of its memory to resume\n  try: ferry recover %[1]s --boot, which boots it again on %s", vm.Name, vm.Host)
	case req.Boot:
		return d.recoverByBooting(ctx, vm, req.Fenced)
	case vm.MayHaveDisk() && !req.Resume:
		return nil, d.askForChoice(vm, req.Fenced)
	}
	return d.recoverByResuming(ctx, vm.VM, req.Fenced)
}

func (d *Driver) askForChoice(vm inventory.VM, fenced bool) error {
	if vm.State != ferryv1.InDoubt {
		return d.notRecoverable(vm)
	}
	flag := ""
	if fenced {
		flag = " --fenced"
	}
	if vm.Hypervisor == fleet.Libvirt {
		return outcome.Refusef(`%s may have written to its disks while it ran on %s
  Those writes are still on the disks. Resuming the older memory on %s would then corrupt its file systems.
  try: once %[2]s is powered off, ferry vm delete %[1]s discards the memory; then define and start the domain with virsh, and adopt it again
  To keep the memory, pass --resume%[4]s instead. Ferry refuses that unless the storage shows that the disks have not changed.`, vm.Name, vm.Move.To, vm.Host, flag)
	}
	return outcome.Refusef(`%s may have written to its disk, %s, while it ran on %s
  Those writes are still on the disk. Resuming the older memory on %s would then corrupt its file systems.
  try: ferry recover %[1]s --boot%[5]s, which is safe: it discards the memory and boots from the disk
  To keep the memory, pass --resume instead. Ferry refuses that unless the storage shows that the disk has not changed.`,
		vm.Name, vm.Guest.Disk, vm.Move.To, vm.Host, flag)
}

// notRecoverable is the refusal for a VM that is moving, or whose state is unknown.
func (d *Driver) notRecoverable(vm inventory.VM) error {
	switch host, _ := d.Fleet.Host(vm.Host); {
	case host.Report.Silent():
		return d.OwnerSilent(vm.VM)
	case fleet.Gate(host.Report.CopyOf(vm.Name).GetGate()) == fleet.GateUnknown:
		return outcome.Refusef("the keeper of %s on %s does not answer, and the VM may run there\n  try: see \"A keeper does not answer\" in the runbook", vm.Name, vm.Host)
	case vm.State == ferryv1.Moving:
		return outcome.Refusef("%s is moving from %s to %s, and is not in doubt\n  try: wait a few seconds, and check `ferry vm list %[1]s`", vm.Name, vm.Move.From, vm.Move.To)
	}
	return outcome.Refusef("Ferry does not yet know whether %s runs\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name)
}

// recoverByResuming asks the source to resume its copy. The source decides whether
// that is safe.
func (d *Driver) recoverByResuming(ctx context.Context, vm fleet.VM, fenced bool) (*ferryv1.RecoverVMResponse, error) {
	if host, _ := d.Fleet.Host(vm.Host); host.Report.Silent() {
		return nil, d.OwnerSilent(vm)
	}
	if err := d.Disks.Settle(ctx, vm); err != nil {
		return nil, err
	}
	if err := d.checkNotStrayed(vm); err != nil {
		return nil, err
	}
	if fenced {
		if err := cmp.Or(d.owner.CheckNoOtherHostHolds(vm, true), d.proof.CheckFenceStillCovers(ctx, vm)); err != nil {
			return nil, err
		}
	} else if vm.Move.UnderWay() && vm.Incarnation != d.Fleet.Incarnation() {
		if err := d.owner.CheckHasNotMovedOn(ctx, vm); err != nil {
			return nil, err
		}
		fenced = true // which the source cannot find out for itself
	}
	recovered, err := d.Fleet.AgentOf(vm.Host).Recover(ctx, connect.NewRequest(&agentv1.RecoverRequest{Vm: vm.Name, Fenced: fenced}))
	outcome.NoteAction(ctx, vm.Name, err)
	if err != nil {
		return nil, outcome.FromAgent("recover "+vm.Name, vm.Host, err)
	}
	d.Fleet.Poller.Ask(ctx, vm.Host) // or a listing would still say in-doubt
	resumed := recovered.Msg.Sequence != vm.Sequence || vm.Move.UnderWay()
	vm.Sequence = recovered.Msg.Sequence
	vm.Move = fleet.Move{}
	return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(vm, ferryv1.Running), Resumed: resumed}, nil
}

func (d *Driver) recoverByBooting(ctx context.Context, vm inventory.VM, fenced bool) (*ferryv1.RecoverVMResponse, error) {
	if vm.State != ferryv1.InDoubt && vm.State != ferryv1.Lost {
		return nil, d.notRecoverable(vm)
	}
	now, err := d.Reach(ctx, lifecycle.Goal{Kind: lifecycle.Revive, VM: vm.Name, Discards: true, Fenced: fenced})
	return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(now.VM, now.State), Booted: now.Permit != vm.Permit}, err
}

// CloseLostMove ends the open move of a domain that runs nowhere. The domain goes back to its
// source, where libvirt may then start it. If its local disks have arrived, the domain goes to its
// destination instead, because a paused copy on the source could never resume.
func (d *Driver) CloseLostMove(ctx context.Context, record fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, leader.FollowRestartTimeout)
	defer cancel()
	vm, err := d.CurrentVM(ctx, record.Name)
	if err == nil && vm.VM == record && vm.State == ferryv1.InDoubt {
		return d.Disks.Locate(ctx, record)
	}
	if err != nil || vm.VM != record || vm.State != ferryv1.Lost || vm.Stale || !vm.Move.UnderWay() {
		return errors.Join(outcome.ErrRecordChanged, err)
	}
	if err := errors.Join(d.owner.CheckNoCopyRuns(ctx, vm, lifecycle.Goal{}), d.checkNotStrayed(record)); err != nil {
		return err
	}
	if err := d.Disks.Locate(ctx, record); err != nil { // if that gives the domain to its destination, the record has changed
		return err
	}
	_, err = d.owner.Renew(ctx, record, func(*fleet.VM) {})
	return err
}

// checkNotStrayed fails if libvirt runs a domain on the destination of its move, without Ferry.
func (d *Driver) checkNotStrayed(vm fleet.VM) error {
	if slices.ContainsFunc(d.Fleet.Domains.Strayed(vm.Move.To), func(other fleet.VM) bool { return other.Name == vm.Name }) {
		return outcome.Refusef("libvirt has started %s again on %s\n  try: ferry vm delete %[1]s discards the paused copy; then ferry vm adopt %[1]s --at %[2]s", vm.Name, vm.Move.To)
	}
	return nil
}

// onlyLibvirtBoots is the answer to a request to boot a domain.
func (d *Driver) onlyLibvirtBoots(vm inventory.VM) error {
	if vm.State == ferryv1.InDoubt {
		return outcome.Refusef("only libvirt can boot the domain %s\n  try: once %s is powered off, ferry vm delete %[1]s discards the paused copy; then define and start the domain with virsh, and adopt it again", vm.Name, vm.Move.To)
	}
	if host, _ := d.Fleet.Host(vm.Host); host.Report.Silent() {
		return outcome.Refusef("the domain %s belongs to %s, which does not answer\n  try: confirm that %[2]s is powered off, and run ferry host evacuate %[2]s --fenced", vm.Name, vm.Host)
	}
	return outcome.Refusef("the domain %s has no memory to recover\n  try: ferry vm start %[1]s; or virsh start %[1]s on %s, and Ferry takes it back by itself", vm.Name, vm.Host)
}
