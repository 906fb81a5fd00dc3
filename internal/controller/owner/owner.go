// Package owner changes which host owns a VM that does not run.
//
// It takes the three steps that lifecycle.Step describes, so that no two hosts ever run one VM.
// Apart from a live move, nothing else gives a VM to another host, or lets it boot again.
package owner

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/controller/work"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// A Registrar changes the records of VMs that do not run, during one term. It is safe for concurrent use.
type Registrar struct {
	*leader.Term
	proof  *proof.Prover
	mender *repair.Mender
	survey *disksurvey.Survey
}

// New returns a Registrar.
func New(t *leader.Term, prover *proof.Prover, mender *repair.Mender, survey *disksurvey.Survey) *Registrar {
	return &Registrar{t, prover, mender, survey}
}

// Give gives a stopped or lost VM to another host, where it is left stopped. It fails if the VM's
// record has changed. It stores no goal, because the job or the disks' labels that ask for it are
// stored already.
func (r *Registrar) Give(ctx context.Context, vm fleet.VM, to string) (err error) {
	if vm.Move.UnderWay() && vm.Move.To == to {
		// The disk arrived, and the VM then died there. A source that is in doubt destroys its copy on seeing this.
		if err = r.ConfirmAbsent(ctx, fleet.VM{Spec: vm.Spec, Host: to}); err == nil {
			_, err = r.Renew(ctx, vm, func(next *fleet.VM) { next.Host, next.Stopped = to, true })
		}
		return err
	}
	var seen inventory.VM
	if !vm.Stopped {
		if seen, err = r.CurrentVM(ctx, vm.Name); err != nil {
			return err
		}
	}
	next := handover.Reboot(handover.Record{VM: vm, Exists: true, Incarnation: r.Fleet.Incarnation()})
	err = r.CarryPendingBoot(ctx, vm, next) // first, since a job ends as soon as it sees the new record
	if err != nil || to == "" || to == vm.Host {
		return err
	}
	if seen.VM = vm; !vm.Stopped {
		if err := r.CheckNoCopyRuns(ctx, seen, lifecycle.Goal{}); err != nil {
			return err
		}
		if vm, err = r.MarkStopped(ctx, vm); err != nil {
			return err
		}
	}
	_, err = r.HandOver(ctx, vm, to)
	return err
}

// MarkStopped marks a VM's record as stopped, and has its host confirm that (steps 1 and 2). It is
// for a VM that its host has not shut down. A host's report leaves out a copy that is still being
// launched, so only step 2 shows that the VM does not run.
func (r *Registrar) MarkStopped(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	vm, err := r.Renew(ctx, vm, func(next *fleet.VM) {
		next.Stopped = true
		next.MayBeBooting = true
	})
	if err != nil {
		return vm, err
	}
	if err := r.ConfirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	confirmed := vm
	confirmed.MayBeBooting = false
	return r.Replace(ctx, vm, confirmed)
}

// ConfirmAbsent has the VM's host confirm that it holds no copy (step 2). The record must already
// say "stopped".
func (r *Registrar) ConfirmAbsent(ctx context.Context, vm fleet.VM) error {
	host, registered := r.Fleet.Host(vm.Host)
	if !registered {
		return nil
	}
	if host.Down && host.Report.Silent() {
		return backup.NoteAbsence(ctx, r.Ledger, backup.Absence{VM: vm.Name, Hosts: []string{vm.Host}})
	}
	_, err := r.Fleet.AgentOf(vm.Host).ConfirmAbsent(ctx, connect.NewRequest(&agentv1.ConfirmAbsentRequest{Vm: vm.Name}))
	return outcome.FromAgent("confirm that "+vm.Name+" is stopped", vm.Host, err)
}

// HandOver gives a stopped VM to another host for a drain, and leaves it stopped (steps 2 and 3).
func (r *Registrar) HandOver(ctx context.Context, vm fleet.VM, to string) (fleet.VM, error) {
	if err := r.proof.CheckRunsNowhereElse(ctx, vm, false); err != nil {
		return vm, err
	}
	if r.mender.CheckNoStrayWaits(ctx, fleet.VM{Spec: vm.Spec, Host: to}) != nil {
		return vm, preflight.UnfitHost("%s runs a stray copy of that name; see `ferry audit`", to)
	}
	if err := r.ConfirmAbsent(ctx, vm); err != nil {
		return vm, err
	}
	defer r.Fleet.Work.Begin(work.Claim{Kind: work.HandingOver, VM: vm.Name, Record: vm}).End()
	next, err := r.Renew(ctx, vm, func(next *fleet.VM) {
		next.Host = to
		next.Stopped = true
	})
	if errors.As(err, new(repair.Contradicted)) {
		reason, _, _ := strings.Cut(outcome.MessageOf(err), "\n")
		return vm, preflight.MustStay("%s", reason)
	}
	if err == nil {
		err = r.CarryPendingBoot(ctx, vm, next)
		ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
		defer cancel()
		_ = r.HaveRecordRead(ctx, next) // or else its next poll tells that host to keep the record
	}
	return next, err
}

// Renew replaces the record of a VM that does not run. The new record has a higher sequence, a new
// permit, no move, and the changes that edit makes. Renew fails if the record has changed, as it
// does when a destination settles its move.
//
// This is the only way in which a VM changes hosts without a move, or gets a permit to boot again.
func (r *Registrar) Renew(ctx context.Context, vm fleet.VM, edit func(next *fleet.VM)) (fleet.VM, error) {
	next := handover.Reboot(handover.Record{VM: vm, Exists: true, Incarnation: r.Fleet.Incarnation()})
	edit(&next)
	forgotten, err := r.mender.ClearForRenewal(ctx, vm, next)
	if err == nil {
		err = r.survey.CheckIsNewest(ctx, vm, next.Host)
	}
	if err != nil {
		return vm, err
	}
	aboveAll, err := audit.Outbid(vm, forgotten)
	if err != nil {
		return vm, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	r.Fleet.Work.SetBooted(vm.Name, false)
	next.Sequence = max(next.Sequence, aboveAll)
	if next.Signed.Serial == 0 {
		next.Spec = r.Authority.SignSettings(next.Spec)
	}
	next.Permit = r.PermitToRun(next)
	return r.Replace(ctx, vm, next)
}
