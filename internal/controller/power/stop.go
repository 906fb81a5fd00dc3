package power

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// awaitTakeBack comes before a stop, which can end only a copy that Ferry manages. It waits for a
// domain that libvirt has just started, and fails if libvirt goes on running the domain without Ferry.
func (d *Driver) awaitTakeBack(ctx context.Context, name string) error {
	if vm, _ := d.Fleet.VM(name); vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	for until := time.Now().Add(leader.FollowRestartTimeout); ; {
		vm, err := d.CurrentVM(ctx, name)
		host, _ := d.Fleet.Host(vm.Host)
		if err != nil || host.Report.CopyOf(name) != nil {
			return err
		}
		if vm.Stopped && host.Report.Silent() && !host.IsOff() && !d.isGone(vm.Host) {
			return outcome.Refusef("the agent of %s does not answer, so libvirt may have started %s there\n  try: start that agent, or virsh shutdown %[2]s on %[1]s", vm.Host, name)
		}
		if d.Fleet.RunsEdited(vm.VM) {
			return outcome.Refusef("libvirt runs %s on %s with an edited interface, so Ferry does not manage it\n  try: virsh shutdown %[1]s on %[2]s", name, vm.Host)
		}
		mayBeTakenBack := host.Report.Answered() && host.Report.RunsUnmanaged(name)
		if err := d.checkLibvirtRunsNoCopy(vm.VM, ""); err == nil || !mayBeTakenBack || time.Now().After(until) {
			return err
		}
		if !wait.For(ctx, definitionsInterval) {
			return ctx.Err()
		}
	}
}

// shutDown has the VM's host end its copy.
func (d *Driver) shutDown(ctx context.Context, p *pursuit) error {
	defer func() {
		if !p.begun { // the next try has a new goal
			d.setGrowth(p, lifecycle.Growth{})
		}
	}()
	vm := p.vm
	if host, _ := d.Fleet.Host(vm.Host); host.Report.CopyOf(vm.Name) == nil {
		if err := d.proof.CheckRunsNowhereElse(ctx, vm.VM, false); err != nil {
			return err
		}
	}
	if p.goal.Running {
		if err := d.checkMayStartAgain(ctx, p); err != nil {
			return outcome.Refusef("%s was left running, because it could not be started again: %s", vm.Name, outcome.MessageOf(err))
		}
	} else if err := d.saveBeforeStop(ctx, vm.VM, p.goal.Grace == 0); err != nil {
		return err
	}
	if err := d.announceRestart(ctx, p); err != nil {
		return err
	}
	if err := d.storeGoal(ctx, p); err != nil {
		return err
	}
	if p.goal.Job != "" && time.Now().After(p.pressBy) {
		return outcome.Refusef("%s was left running, because the checks for its restart took too long", vm.Name)
	}
	p.errShutDown = d.pressPowerButton(ctx, vm, p.goal.Grace)
	if p.errShutDown != nil && !p.goal.Running {
		return p.errShutDown
	}

	// After a failure the guest may be shutting down all the same, and only its host can say.
	err := d.observe(ctx, p)
	if outcome.IsRefusal(p.errShutDown) && err == nil && p.vm.Sequence >= vm.Sequence && !p.vm.Stopped && p.vm.State != ferryv1.Lost {
		return p.errShutDown
	}
	p.told = true
	p.allowForGrace()
	if p.errShutDown == nil {
		p.graceEnds = time.Now()
	}
	return err
}

func (d *Driver) pressPowerButton(ctx context.Context, vm inventory.VM, grace time.Duration) error {
	defer d.Fleet.Booting(vm.Name)()
	err := d.RepeatWhileOvertaken(func(term *agentv1.Term) error {
		_, err := d.Fleet.AgentOf(vm.Host).ShutDown(ctx, connect.NewRequest(&agentv1.ShutDownRequest{Vm: vm.Name, Sequence: vm.Sequence, GraceNs: int64(grace), Term: term}))
		return err
	})
	if vm.State != ferryv1.Lost {
		outcome.NoteAction(ctx, vm.Name, err)
	}
	return outcome.FromAgent("stop "+vm.Name, vm.Host, err)
}

// noteEnd records that the VM's copy has ended. For a reboot, it stores the updated goal. For a
// stop, it calls off the goals that would boot the VM, and starts over if such a goal has already
// booted it.
func (d *Driver) noteEnd(ctx context.Context, p *pursuit) error {
	p.goal.Ended = true
	if p.goal.Running {
		if p.told {
			p.allowForGrace()
		}
		return d.storeGoal(ctx, p)
	}
	if p.resumed {
		return nil // every other goal is a later one
	}
	others, calledOff := d.goals.callOff(p.goal.VM, p)
	if len(others) == 0 {
		return nil
	}
	if err := calledOff.Wait(ctx); err != nil {
		return err
	}
	for _, other := range others {
		if err := other.beginBoot(ctx); err != nil {
			return err
		}
		<-other.booting
	}
	err := d.observe(ctx, p)
	if err == nil && !p.vm.IsShutDown() {
		outcome.NoteAction(ctx, p.goal.VM, nil) // so that no error from here on passes for a refusal
		p.goal, p.told = p.order.For(p.vm.VM, p.vm.State, d.Fleet.Incarnation()), false
	}
	return err
}

func (p *pursuit) beginBoot(ctx context.Context) error {
	select {
	case p.booting <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stopRecord is the step MarkStopped.
func (d *Driver) stopRecord(ctx context.Context, p *pursuit) (err error) {
	if p.goal.Running {
		err = d.clearToBoot(ctx, p)
	} else {
		err = d.checkNoCopyRuns(ctx, p.vm, p.goal)
	}
	if err == nil {
		p.vm.VM, err = d.markStopped(ctx, p.vm.VM)
		p.vm.State = ferryv1.Stopped
	}
	return err
}

// markStopped marks a VM's record as stopped, and has its host confirm that (steps 1 and 2). It is
// for a VM that its host has not shut down. A host's report leaves out a copy that is still being
// launched, so only step 2 shows that the VM does not run.
func (d *Driver) markStopped(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	vm, err := d.renew(ctx, vm, func(next *fleet.VM) {
		next.Stopped = true
		next.MayBeBooting = true
	})
	if err != nil {
		return vm, err
	}
	if err := d.confirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	confirmed := vm
	confirmed.MayBeBooting = false
	return d.Replace(ctx, vm, confirmed)
}

// confirmAbsent has the VM's host confirm that it holds no copy (step 2). The record must already
// say "stopped".
func (d *Driver) confirmAbsent(ctx context.Context, vm fleet.VM) error {
	host, registered := d.Fleet.Host(vm.Host)
	if !registered {
		return nil
	}
	if host.Down && host.Report.Silent() {
		return backup.NoteAbsence(ctx, d.Ledger, backup.Absence{VM: vm.Name, Hosts: []string{vm.Host}})
	}
	_, err := d.Fleet.AgentOf(vm.Host).ConfirmAbsent(ctx, connect.NewRequest(&agentv1.ConfirmAbsentRequest{Vm: vm.Name}))
	return outcome.FromAgent("confirm that "+vm.Name+" is stopped", vm.Host, err)
}

// handOver gives a stopped VM to another host for a drain, and leaves it stopped (steps 2 and 3).
func (d *Driver) handOver(ctx context.Context, vm fleet.VM, to string) (fleet.VM, error) {
	if err := d.proof.CheckRunsNowhereElse(ctx, vm, false); err != nil {
		return vm, err
	}
	if d.mender.CheckNoStrayWaits(ctx, fleet.VM{Spec: vm.Spec, Host: to}) != nil {
		return vm, fmt.Errorf("%w: %s runs a stray copy of that name; see `ferry audit`", jobs.ErrUnfitHost, to)
	}
	if err := d.confirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	defer d.Fleet.HandingOver(vm)()
	next, err := d.renew(ctx, vm, func(next *fleet.VM) {
		next.Host = to
		next.Stopped = true
	})
	if errors.As(err, new(repair.Contradicted)) {
		reason, _, _ := strings.Cut(outcome.MessageOf(err), "\n")
		return vm, fmt.Errorf("%w: %s", jobs.ErrMustStay, reason)
	}
	if err == nil {
		err = d.keepOwingBoot(ctx, vm, next)
		ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
		defer cancel()
		_ = d.HaveRecordRead(ctx, next) // or else its next poll tells that host to keep the record
	}
	return next, err
}

// renew replaces the record of a VM that does not run. The new record has a higher sequence, a new
// permit, no move, and the changes that edit makes. renew fails if the record has changed, as it
// does when a destination settles its move.
//
// This is the only way in which a VM changes hosts without a move, or gets a permit to boot again.
func (d *Driver) renew(ctx context.Context, vm fleet.VM, edit func(next *fleet.VM)) (fleet.VM, error) {
	next := handover.Reboot(handover.Record{VM: vm, Exists: true, Incarnation: d.Fleet.Incarnation()})
	edit(&next)
	forgotten, err := d.mender.ClearForRenewal(ctx, vm, next)
	if err == nil {
		err = d.Disks.CheckIsNewest(ctx, vm, next.Host)
	}
	if err != nil {
		return vm, err
	}
	aboveAll, err := audit.Outbid(vm, forgotten)
	if err != nil {
		return vm, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	d.Fleet.SetBooted(vm.Name, false)
	next.Sequence = max(next.Sequence, aboveAll)
	if next.Signed.Serial == 0 {
		next.Spec = d.Authority.SignSettings(next.Spec)
	}
	next.Permit = d.PermitToRun(next)
	return d.Replace(ctx, vm, next)
}
