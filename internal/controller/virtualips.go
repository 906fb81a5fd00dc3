package controller

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/fleet"
)

// SetVirtualIPs changes the VMs' records, and then has their hosts read them. Repeating
// the call finishes what a failed one has left.
func (c *Controller) SetVirtualIPs(ctx context.Context, req *ferryv1.SetVirtualIPsRequest) (*ferryv1.SetVirtualIPsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	change, err := address.ParseChange(req.Allow, req.Revoke)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := c.checkGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	vms, err := c.checkVirtualIPs(req.Names, change) // before a prepared copy is thrown away for it
	if err != nil {
		return nil, err
	}
	if err := c.checkSettingsAreLatest(ctx, vms); err != nil {
		return nil, err
	}
	if len(req.Allow) > 0 {
		if err := c.checkLedgerIsWhole(ctx, "the address "+req.Allow[0]); err != nil {
			return nil, err
		}
		if err := c.checkNoServerHas(ctx, vms[0].VNI, change.Apply(fleet.AddrsOf()).All()); err != nil {
			return nil, err
		}
	}
	for _, vm := range vms {
		defer t.jobs.Unprepare(ctx, vm.Name, "the VM's virtual IPs are being changed")()
	}
	var changed []fleet.VM
	err = t.jobs.WithRoom(func(plan.Fleet) error { // so that no new VM is given an address meanwhile
		return c.giveOut(ctx, func(ctx context.Context) (err error) {
			changed, err = c.recordVirtualIPs(ctx, req.Names, change)
			return err
		})
	})
	errObey := c.enforceVirtualIPs(ctx, changed)
	if len(req.Allow) > 0 && len(changed) > 0 {
		errObey = cmp.Or(errObey, c.spreadVirtualIPs(ctx, changed[0].VNI))
	}
	response := &ferryv1.SetVirtualIPsResponse{}
	for _, vm := range changed {
		response.Vms = append(response.Vms, c.describeVM(vm))
	}
	return response, cmp.Or(err, errObey)
}

// checkVirtualIPs returns the VMs with those names, if each of them can take the change.
func (c *Controller) checkVirtualIPs(names []string, change address.Change) ([]fleet.VM, error) {
	if len(names) == 0 {
		return nil, errorf(connect.CodeInvalidArgument, "name the VMs or groups whose virtual IPs are to change")
	}
	vms, err := c.fleet.VMsNamed(names)
	if err != nil {
		return nil, err
	}
	book := address.NewBook()
	for vm := range c.fleet.All() {
		for seen := range vm.PerNIC() {
			if seen.Tenant == vms[0].Tenant {
				book.Note(seen)
			}
		}
	}
	for _, vm := range vms {
		if !vm.Attached() {
			return nil, errorf(connect.CodeInvalidArgument, "%s is on no tenant's network, so Ferry does not limit its addresses", vm.Name)
		}
		if vm.Tenant != vms[0].Tenant {
			return nil, errorf(connect.CodeInvalidArgument, "%s and %s belong to different tenants, so they cannot share an address; name the VMs of one tenant", vms[0].Name, vm.Name)
		}
		vm.Virtual = change.Apply(vm.Virtual)
		if err := cmp.Or(book.CheckVirtual(vm.Spec), book.CheckChange(vm.Spec, change)); err != nil {
			return nil, errorf(connect.CodeInvalidArgument, "%s: %w", vm.Name, err)
		}
	}
	return vms, nil
}

// recordVirtualIPs returns the records that have the change, even if it then fails.
func (c *Controller) recordVirtualIPs(ctx context.Context, names []string, change address.Change) (changed []fleet.VM, err error) {
	vms, err := c.checkVirtualIPs(names, change)
	if err != nil {
		return nil, err
	}
	for _, vm := range vms {
		record, err := c.recordVirtualIPsOf(ctx, vm, change)
		if err != nil {
			return changed, err
		}
		changed = append(changed, record)
	}
	return changed, nil
}

func (c *Controller) recordVirtualIPsOf(ctx context.Context, checked fleet.VM, change address.Change) (fleet.VM, error) {
	entry, err := c.ledger.VM(ctx, checked.Name)
	for swapped := false; err == nil && !swapped; {
		vm := entry.VM
		vm.Virtual = change.Apply(vm.Virtual)
		switch {
		case !entry.Exists || vm.NIC != checked.NIC:
			return vm, errorf(connect.CodeNotFound, "%s has just been deleted", checked.Name)
		case vm.Move.UnderWay(): // its destination has read the record already
			return vm, errorf(connect.CodeFailedPrecondition, "%s is moving, and its virtual IPs cannot change meanwhile; repeat this command when the move has ended", vm.Name)
		}
		vm.Spec = c.authority.SignSettings(vm.Spec)
		entry, swapped, err = c.ledger.Swap(ctx, entry, vm)
	}
	return entry.VM, err
}

// enforceVirtualIPs fails unless every host obeys, because one that has not heard of a
// revocation goes on letting its VM hold the address.
func (c *Controller) enforceVirtualIPs(ctx context.Context, vms []fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, virtualIPsTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxParallelVMs)
	for _, vm := range vms {
		if host, _ := c.fleet.Host(vm.Host); vm.Stopped || !host.HasAgent() {
			continue // a stopped VM's host reads the record when it starts the VM
		}
		calls.Go(func() error {
			err := c.haveRecordRead(ctx, vm)
			if err == nil || connect.CodeOf(err) == connect.CodeNotFound { // a host with no copy has no port
				return nil
			}
			return fromAgent("the ledger has the change, but Ferry cannot yet apply it to "+vm.Name, vm.Host, err)
		})
	}
	return calls.Wait()
}

// spreadVirtualIPs tells the tenant's other hosts, which until then drop a new holder's claims to its address.
func (c *Controller) spreadVirtualIPs(ctx context.Context, vni uint32) error {
	ctx, cancel := context.WithTimeout(ctx, virtualIPsTimeout)
	defer cancel()
	err := c.fleet.Sync(ctx)
	if err == nil {
		err = routefeed.GiveRights(ctx, c.fleet, vni)
	}
	if err != nil {
		return errorf(connect.CodeAborted, "the ledger has the change, but some of the tenant's hosts may not know of it yet: %v\n  try: repeat this command", err)
	}
	return nil
}
