package settings

import (
	"cmp"
	"context"
	"crypto/rand"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/fleet"
)

// SetVirtualIPs changes the VMs' records, and then has their hosts read them. Repeating
// the call finishes what a failed one has left.
func (e *Editor) SetVirtualIPs(ctx context.Context, req *ferryv1.SetVirtualIPsRequest) (*ferryv1.SetVirtualIPsResponse, error) {
	change, err := address.ParseChange(req.Allow, req.Revoke)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := e.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	vms, err := e.checkVirtualIPs(req.Names, change) // before a prepared copy is thrown away for it
	if err != nil {
		return nil, err
	}
	if err := e.proof.CheckSettingsAreLatest(ctx, vms); err != nil {
		return nil, err
	}
	if len(req.Allow) > 0 {
		if err := e.proof.CheckLedgerIsWhole(ctx, "the address "+req.Allow[0]); err != nil {
			return nil, err
		}
		if err := e.mender.CheckNoServerHas(ctx, vms[0].VNI, change.Apply(fleet.AddrsOf()).All()); err != nil {
			return nil, err
		}
	}
	for _, vm := range vms {
		defer e.Jobs.Unprepare(ctx, vm.Name, "the VM's virtual IPs are being changed")()
	}
	var changed []fleet.VM
	notice := []byte(rand.Text())
	err = e.Jobs.WithRoom(func(plan.Fleet) error { // so that no new VM is given an address meanwhile
		return e.GiveOut(ctx, func(ctx context.Context) (err error) {
			changed, err = e.recordVirtualIPs(ctx, req.Names, change, notice)
			return err
		})
	})
	errObey := e.enforceVirtualIPs(ctx, changed, notice, len(req.Revoke) > 0)
	if len(req.Allow) > 0 && len(changed) > 0 {
		errObey = cmp.Or(errObey, e.spreadVirtualIPs(ctx, changed[0].VNI))
	}
	response := &ferryv1.SetVirtualIPsResponse{}
	for _, vm := range changed {
		response.Vms = append(response.Vms, e.DescribeVM(vm))
	}
	return response, cmp.Or(err, errObey)
}

// checkVirtualIPs returns the VMs with those names, if each of them can take the change.
func (e *Editor) checkVirtualIPs(names []string, change address.Change) ([]fleet.VM, error) {
	if len(names) == 0 {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the VMs or groups whose virtual IPs are to change")
	}
	vms, err := e.Fleet.Lookup.VMsNamed(names)
	if err != nil {
		return nil, err
	}
	book := address.NewBook()
	for vm := range e.Fleet.All() {
		for seen := range vm.PerNIC() {
			if seen.Tenant == vms[0].Tenant {
				book.Note(seen)
			}
		}
	}
	for _, vm := range vms {
		if !vm.Attached() {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "%s is on no tenant's network, so Ferry does not limit its addresses", vm.Name)
		}
		if vm.Tenant != vms[0].Tenant {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "%s and %s belong to different tenants, so they cannot share an address; name the VMs of one tenant", vms[0].Name, vm.Name)
		}
		vm.Virtual = change.Apply(vm.Virtual)
		if err := cmp.Or(book.CheckVirtual(vm.Spec), book.CheckChange(vm.Spec, change)); err != nil {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "%s: %w", vm.Name, err)
		}
	}
	return vms, nil
}

// recordVirtualIPs stores a notice for each VM's host, and then changes the records. It returns the
// records that have the change, even if it then fails.
func (e *Editor) recordVirtualIPs(ctx context.Context, names []string, change address.Change, notice []byte) (changed []fleet.VM, err error) {
	e.changing.Lock()
	defer e.changing.Unlock()
	vms, err := e.checkVirtualIPs(names, change)
	if err == nil {
		err = e.storeNotices(ctx, vms, notice)
	}
	if err != nil {
		return nil, err
	}
	for _, vm := range vms {
		record, err := e.changeSettings(ctx, vm, "virtual IPs", func(vm *fleet.VM) error {
			vm.Virtual = change.Apply(vm.Virtual)
			return nil
		})
		if err != nil {
			return changed, err
		}
		changed = append(changed, record)
	}
	return changed, nil
}

// enforceVirtualIPs fails unless every host obeys, because one that has not heard of a
// revocation goes on letting its VM hold the address.
func (e *Editor) enforceVirtualIPs(ctx context.Context, vms []fleet.VM, notice []byte, revokes bool) error {
	ctx, cancel := context.WithTimeout(ctx, virtualIPsTimeout)
	defer cancel()
	return leader.ForEach(vms, func(_ int, vm fleet.VM) error {
		if host, _ := e.Fleet.Host(vm.Host); host.Down && host.Report.Silent() && !vm.Stopped {
			if !revokes || e.Fleet.Vouching.IsFenced(vm.Host) {
				return nil
			}
			return outcome.Failf("the ledger has the change, but %s may still hold the address on %s, which is declared down\n  try: confirm that %[2]s is powered off, and run ferry host evacuate %[2]s --fenced", vm.Name, vm.Host)
		}
		err := e.tellHost(ctx, vm)
		if err == nil {
			_ = e.endNotice(ctx, vm.Name, notice) // or else the host is told once more
		}
		return outcome.FromAgent("the ledger has the change, but Ferry cannot yet apply it to "+vm.Name, vm.Host, err)
	})
}

func (e *Editor) tellHost(ctx context.Context, vm fleet.VM) error {
	if host, _ := e.Fleet.Host(vm.Host); vm.Stopped || !host.HasAgent() {
		return nil // a stopped VM's host reads the record when it starts the VM
	}
	ctx, cancel := context.WithTimeout(ctx, virtualIPsTimeout)
	defer cancel()
	if err := e.HaveRecordRead(ctx, vm); connect.CodeOf(err) != connect.CodeNotFound { // a host with no copy has no port
		return err
	}
	return nil
}

// spreadVirtualIPs tells the tenant's other hosts, which until then drop a new holder's claims to its address.
func (e *Editor) spreadVirtualIPs(ctx context.Context, vni uint32) error {
	ctx, cancel := context.WithTimeout(ctx, virtualIPsTimeout)
	defer cancel()
	err := e.Fleet.Sync(ctx)
	if err == nil {
		err = routefeed.GiveRights(ctx, e.Fleet, vni)
	}
	if err != nil {
		return outcome.Failf("the ledger has the change, but some of the tenant's hosts may not know of it yet: %v\n  try: repeat this command", err)
	}
	return nil
}
