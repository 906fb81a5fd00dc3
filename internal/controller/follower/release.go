package follower

import (
	"context"
	"log/slog"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file releases the domains that their hosts no longer have.

func (v *visit) releaseDeleted(ctx context.Context, h inventory.Host) {
	since := map[string]time.Time{}
	var due []*agentv1.DeletedDomain
	for _, domain := range h.Report.AdoptAll.Deleted {
		vm, _ := v.Fleet.VM(domain.Name)
		if vm.Domain.UUID != domain.Uuid || vm.Host != h.Name {
			continue
		}
		first, seen := v.deletedSince[domain.Uuid]
		if !seen {
			first = h.Report.Asked
		}
		if since[domain.Uuid] = first; h.Report.Asked.Sub(first) >= v.graceOf(vm, h) {
			due = append(due, domain)
		}
	}
	v.deletedSince = since
	if len(due) == 0 || h.Report.Software.GetGoingDown() { // which ends every transient domain
		return
	}
	_ = leader.ForEach(due, func(_ int, domain *agentv1.DeletedDomain) error { // which never fails
		if err := v.Creator.WhileNotAdopting(domain.Name, func() error { return v.release(ctx, h.Name, domain) }); err != nil {
			slog.Debug("cannot yet release a domain that has been deleted", "vm", domain.Name, "host", h.Name, "error", err)
		}
		return nil
	})
}

// graceOf is how long a record outlasts its domain. A manager may define the domain again, as in Nova's
// hard reboot, and a new adoption would lack what an operator has given the record.
func (f Follower) graceOf(vm fleet.VM, h inventory.Host) time.Duration {
	hasNamesake := slices.ContainsFunc(h.Report.Unmanaged, func(d *agentv1.UnmanagedDomain) bool { return d.Name == vm.Name && d.Uuid != vm.Domain.UUID })
	switch {
	case hasNamesake:
		return 0
	case vm.Attached() || vm.Group != "" || vm.Policy.Require != "":
		return longGrace
	}
	return grace
}

// release does nothing while the domain may only have changed hosts, or is Ferry's to boot.
func (f Follower) release(ctx context.Context, host string, domain *agentv1.DeletedDomain) error {
	vm, err := f.CurrentVM(ctx, domain.Name)
	if err != nil || vm.Domain.UUID != domain.Uuid || vm.Host != host || !f.isGivenUp(vm.VM) {
		return err
	}
	if deleted, err := f.Power.Domains.WasDeleted(ctx, vm, domain.RanHere); err != nil || !deleted {
		return err
	}
	request := &ferryv1.DeleteVMsRequest{Names: []string{vm.Name}, Macs: map[string]string{vm.Name: ferryv1.SpecOf(vm.Spec).Mac}, Release: true}
	if _, err = f.Deleter.DeleteVMs(ctx, request); err == nil {
		f.record("vm.release", vm.VM)
	}
	return err
}
