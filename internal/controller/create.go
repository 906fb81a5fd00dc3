package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// CreateVMs writes the VMs' records, and then has their hosts boot them. In
// that order a VM never runs without a record, and a repeated call finds the
// records and only finishes the booting.
func (c *Controller) CreateVMs(ctx context.Context, req *ferryv1.CreateVMsRequest) (*ferryv1.CreateVMsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, wanted := range req.Vms {
		names = append(names, wanted.Spec.GetName())
	}
	if err := c.checkNamesAreKnownOrFree(ctx, names); err != nil {
		return nil, err
	}
	existing := c.currentVMs(ctx, names...) // before Booting, which hides their states
	defer c.fleet.Booting(names...)()
	if err := c.checkHostsAnswer(ctx, req.Vms); err != nil {
		return nil, err
	}
	var servers []fleet.Spec
	if len(existing) < len(names) {
		if servers, err = c.forgottenServers(ctx); err != nil {
			return nil, err
		}
	}
	var vms []newVM
	err = t.jobs.WithRoom(func(room plan.Fleet) error {
		vms, err = c.draft(ctx, req, room, servers)
		if err != nil {
			return err
		}
		if err := c.checkNoStrayWaits(ctx, newRecords(vms)...); err != nil {
			return err
		}
		if err := c.outbidForgottenRoutes(ctx, t, req.Vms, vms); err != nil {
			return err
		}
		t.jobs.ForgetHomes(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return existing[name].Name != "" }))
		return c.record(ctx, vms)
	})
	if err != nil {
		return nil, err
	}

	response := &ferryv1.CreateVMsResponse{Vms: make([]*ferryv1.VM, len(vms))}
	var boots errgroup.Group
	boots.SetLimit(maxParallelVMs)
	for i, vm := range vms {
		boots.Go(func() (err error) {
			if old, existed := existing[vm.Name]; existed && vm.existed {
				response.Vms[i], err = c.ensureRunning(ctx, t, old)
				return err
			}
			record, err := c.bootNew(ctx, t, vm, req.Vms[i].At)
			response.Vms[i] = ferryv1.VMOf(record, ferryv1.Running)
			return err
		})
	}
	err = boots.Wait()
	if slices.ContainsFunc(names, func(name string) bool { return existing[name].Stale && existing[name].State == ferryv1.Lost }) {
		c.outbidOldRoutes(ctx)
	}
	return response, err
}

// checkNamesAreKnownOrFree fails if a name has no record, and may belong to a VM that the store has forgotten.
func (c *Controller) checkNamesAreKnownOrFree(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, known := c.fleet.VM(name); !known {
			return c.checkLedgerIsWhole(ctx, "the name or the addresses of "+name)
		}
	}
	return nil
}

// ensureRunning handles a request to create a VM that exists. It succeeds only if
// the VM runs afterwards.
func (c *Controller) ensureRunning(ctx context.Context, t *term, vm inventory.VM) (*ferryv1.VM, error) {
	switch host, _ := c.fleet.Host(vm.Host); {
	case vm.State == ferryv1.InDoubt:
		return nil, errorf(connect.CodeFailedPrecondition, "%s exists, and is in doubt: the destination of its move vanished\n  try: ferry recover %[1]s", vm.Name)
	case vm.State == ferryv1.Moving && !host.Report.Silent():
		vm, err := c.awaitRunningCopy(ctx, vm)
		return ferryv1.VMOf(vm.VM, vm.State), err
	case host.ThirdParty:
		return ferryv1.VMOf(vm.VM, vm.State), c.checkNotQuarantined(ctx, vm.VM)
	case ferryv1.Runs(vm.State):
		return ferryv1.VMOf(vm.VM, vm.State), nil
	case vm.Stopped:
		err := c.startVM(ctx, t, vm.Name, startOptions{})
		record, _ := c.fleet.VM(vm.Name)
		return ferryv1.VMOf(record, ferryv1.Running), err
	case vm.State == ferryv1.Lost:
		if err := c.checkLostMayBoot(ctx, vm, false); err != nil {
			return nil, err
		}
		record, err := c.reboot(ctx, vm.VM)
		return ferryv1.VMOf(record, ferryv1.Running), err
	case host.Report.Silent():
		return nil, c.ownerSilent(vm.VM)
	case host.Report.CopyOf(vm.Name) == nil:
		// It may be lost, and another command may be hiding that.
		if err := cmp.Or(c.checkHostIsOpen(vm.VM), c.checkMayBoot(ctx, vm.VM, false)); err != nil {
			return nil, err
		}
	}
	// The agent knows whether the VM runs, and boots it only if it has never moved.
	return ferryv1.VMOf(vm.VM, ferryv1.Running), c.boot(ctx, vm.VM)
}

// checkHostsAnswer fails if a host that is asked for by name does not answer, before
// there is a record of a VM that it cannot boot.
func (c *Controller) checkHostsAnswer(ctx context.Context, wanted []*ferryv1.NewVM) error {
	for _, w := range wanted {
		if h, _ := c.fleet.Host(w.At); h.Report.Silent() {
			c.fleet.Ask(ctx, w.At) // it may be back
		}
		if h, _ := c.fleet.Host(w.At); h.Report.Silent() {
			return fromAgent("create "+w.Spec.GetName(), w.At, h.Report.Err)
		}
	}
	return nil
}

// A newVM is the record that a request asks for.
type newVM struct {
	fleet.VM
	existed bool
}

func newRecords(vms []newVM) (records []fleet.VM) {
	for _, vm := range vms {
		if !vm.existed {
			records = append(records, vm.VM)
		}
	}
	return records
}

// draft gives each VM a host and addresses. If one cannot have them, none is made.
func (c *Controller) draft(ctx context.Context, req *ferryv1.CreateVMsRequest, room plan.Fleet, forgottenServers []fleet.Spec) ([]newVM, error) {
	wanted := req.Vms
	book, err := c.addressBook(ctx, tenantsOf(wanted))
	if err != nil {
		return nil, err
	}
	reserveServers(book, forgottenServers, wanted)
	if req.WithoutBroadcast {
		book.AllowLargeTenants()
	}
	site := newSite(room)
	vms := make([]newVM, len(wanted))
	named := map[string]bool{}
	for i, w := range wanted {
		spec, err := w.Spec.Fleet()
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if spec.Hypervisor == fleet.Libvirt {
			return nil, errorf(connect.CodeInvalidArgument, "only libvirt can create the domain %s; start it with virsh, and then run `ferry vm adopt`", spec.Name)
		}
		if named[spec.Name] {
			return nil, errorf(connect.CodeInvalidArgument, "the request names %s twice; give each VM its own name", spec.Name)
		}
		named[spec.Name] = true
		vms[i].VM, vms[i].existed = c.fleet.VM(spec.Name)
		if !vms[i].existed {
			vms[i].VM, err = c.draftOne(ctx, spec, w.At, site, book)
		} else if !satisfies(vms[i].Spec, spec) {
			err = errorf(connect.CodeAlreadyExists, "there is already a different VM named %s, on %s; choose another name, or first delete that VM", spec.Name, vms[i].Host)
		}
		if err != nil {
			return nil, err
		}
	}
	return vms, nil
}

func tenantsOf(wanted []*ferryv1.NewVM) map[string]bool {
	tenants := map[string]bool{}
	for _, w := range wanted {
		tenants[cmp.Or(w.Spec.GetTenant(), ferryv1.DefaultTenant)] = true
	}
	return tenants
}

// satisfies reports whether have is what want asks for, with what it left out filled in.
func satisfies(have, want fleet.Spec) bool {
	want.VNI = cmp.Or(want.VNI, have.VNI)
	want.MAC = cmp.Or(want.MAC, have.MAC)
	want.IP = cmp.Or(want.IP, have.IP)
	want.IP6 = cmp.Or(want.IP6, have.IP6)
	want.Network = have.Network
	want.Signed = have.Signed
	want.Virtual = cmp.Or(address.Change{}.Apply(want.Virtual), have.Virtual)
	want.Guest.Accelerator = cmp.Or(want.Guest.Accelerator, have.Guest.Accelerator)
	want.Guest.DiskID = have.Guest.DiskID
	want.Guest.NetQueues = have.Guest.NetQueues
	want.Guest.SpareSocket = have.Guest.SpareSocket
	want.Guest.NoTunnelOffloads = have.Guest.NoTunnelOffloads
	return have == want
}

func (c *Controller) draftOne(ctx context.Context, spec fleet.Spec, at string, site *site, book *address.Book) (fleet.VM, error) {
	vm := fleet.VM{Spec: spec, Host: at, Sequence: 1, Incarnation: c.fleet.Incarnation()}
	if network, own := book.Network(spec.Tenant); own { // for its MTU
		spec.Network = network.Network
	}
	var err error
	if _, isHost := c.fleet.Host(at); spec.Hypervisor != fleet.External {
		vm.Host, err = site.place(spec, at)
	} else if !isHost {
		err = errorf(connect.CodeNotFound, "no host is named %q; use --at to name the host that has the interface %s", at, spec.Interface)
	}
	if err != nil {
		return vm, err
	}
	if host, _ := c.fleet.Host(vm.Host); spec.Hypervisor == fleet.QEMU {
		vm.Guest.Accelerator = cmp.Or(spec.Guest.Accelerator, host.Accelerator)
		vm.Guest.NetQueues = vm.Guest.UsualNetQueues()
		vm.Guest.SpareSocket = vm.Guest.NeedsSpareSocket()
		vm.Guest.NoTunnelOffloads = vm.Guest.HasTunnelOffloads()
		if err := vm.Guest.CheckCPUFlags(); err != nil {
			return vm, errorf(connect.CodeInvalidArgument, "%s: %w", vm.Name, err)
		}
	}
	if err := book.Assign(&vm.Spec); errors.Is(err, address.ErrFull) || errors.Is(err, address.ErrTooLarge) {
		return vm, errorf(connect.CodeResourceExhausted, "%s: %w", vm.Name, err)
	} else if err != nil {
		return vm, errorf(connect.CodeAlreadyExists, "%s: %w", vm.Name, err)
	}
	if spec.MAC == (fleet.MAC{}) {
		return vm, nil
	}
	// A chosen MAC may be a deleted VM's, whose last route every endpoint remembers.
	tombstone, err := c.ledger.Tombstone(ctx, vm.NIC)
	if tombstone.Sequence >= fleet.MaxSequence {
		return vm, errorf(connect.CodeFailedPrecondition, "the sequences of the MAC %s are used up; leave the MAC out, and one is assigned", vm.MAC)
	}
	vm.Sequence += tombstone.Sequence
	return vm, err
}

func (c *Controller) record(ctx context.Context, vms []newVM) error {
	floor, err := c.ledger.Floor(ctx)
	if err != nil {
		return err
	}
	var records []fleet.VM
	for i, vm := range vms {
		if !vm.existed {
			vms[i].Spec = c.authority.SignSettings(vm.Spec)
			vms[i].Sequence = max(vm.Sequence, floor.Sequence+1)
			vms[i].Permit = c.permitToRun(vms[i].VM)
			records = append(records, vms[i].VM)
		}
	}
	if len(records) == 0 {
		return nil
	}
	// The caller may have found a record of that name, which has been deleted since.
	if _, err := c.findGapInLedger(ctx, "the name or the addresses of "+records[0].Name); err != nil {
		return err
	}
	err = c.giveOut(ctx, func(ctx context.Context) error { return c.ledger.Create(ctx, records...) })
	if errors.Is(err, ledger.ErrExists) {
		return connect.NewError(connect.CodeAlreadyExists, err)
	}
	return err
}

// bootNew boots a VM whose record has just been written. If no host of the place will have
// it, the VM will never boot, so its name is freed again.
func (c *Controller) bootNew(ctx context.Context, t *term, vm newVM, at string) (fleet.VM, error) {
	if vm.existed {
		at = vm.Host // another command has placed it
	}
	record, err := c.startOnAFitHost(ctx, t, vm.VM, startOptions{at: at})
	if err == nil {
		return record, nil
	}
	if bootWasRefused(err) && !vm.existed {
		if err := c.withdrawRecord(ctx, record); err != nil {
			slog.Warn("cannot delete the record of a VM that failed to boot", "vm", vm.Name, "error", err)
		}
	}
	return record, fromAgent("boot "+vm.Name, record.Host, err)
}

// withdrawRecord deletes the record of a new VM that has not booted. A refusal can take many seconds, in
// which another command may have booted the VM, or given its name to another. So this destroys no copy,
// and leaves any later record alone.
func (c *Controller) withdrawRecord(ctx context.Context, vm fleet.VM) error {
	entry, err := c.ledger.VM(ctx, vm.Name)
	if err != nil || !entry.Exists || entry.VM.Permit != vm.Permit || entry.VM.Sequence != vm.Sequence || entry.VM.Move.ID != "" {
		return err
	}
	if entry.VM.IsShutDown() { // it has run meanwhile
		return nil
	}
	entry, barred, err := c.barBoots(ctx, entry)
	if err != nil || !barred {
		return err
	}
	if err := c.confirmAbsent(ctx, entry.VM); err != nil {
		return err
	}
	_, _, err = c.ledger.Delete(ctx, entry)
	return errors.Join(err, c.checkpointDeletions(vm.Name))
}

// boot has a VM's host boot it, unless it runs already.
func (c *Controller) boot(ctx context.Context, vm fleet.VM) error {
	if _, err := c.start(ctx, vm); err != nil {
		return fromAgent("boot "+vm.Name, vm.Host, err)
	}
	return nil
}

// start returns the VM's record, which it may have completed, and the agent's own error.
func (c *Controller) start(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	if host, known := c.fleet.Host(vm.Host); known && !host.HasAgent() {
		return vm, nil // the reflectors announce it from its record
	}
	c.fleet.SetBooted(vm.Name, false)
	vm, err := c.identifyDisk(ctx, vm)
	if err == nil && vm.Hypervisor != fleet.External {
		err = c.checkpoints().Cover(ctx)
	}
	if err != nil {
		return vm, err
	}
	agent, err := c.fleet.Agent(vm.Host)
	if err == nil && c.fleet.IsBehind(vm.Host) {
		err = (&routefeed.Arrival{To: vm.Host}).Feed(ctx, c.fleet, vm.Spec)
	}
	if err == nil {
		_, err = agent.Start(ctx, connect.NewRequest(&agentv1.StartRequest{Vm: vm.Name, Term: c.fleet.Term()}))
		noteAction(ctx, vm.Name, err)
		c.fleet.SetBooted(vm.Name, err == nil)
	}
	return vm, err
}

// reconnect puts an External VM back on its tenant's network, as after its host
// has rebooted. Unlike a VM of Ferry's own, it has lost nothing that Ferry held.
func (c *Controller) reconnect(ctx context.Context, vm fleet.VM) {
	if vm.Hypervisor == fleet.Libvirt {
		c.followDomain(ctx, vm)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reconnectTimeout)
	defer cancel()
	var err error
	if c.fleet.IsUnproven(vm) {
		err = cmp.Or(c.checkNoRivalRuns(vm, false), c.fleet.Quarantine().Check(vm))
	}
	if err == nil {
		err = c.boot(ctx, vm)
	}
	if err != nil {
		slog.Debug("cannot reconnect an external VM yet", "vm", vm.Name, "error", err)
		return
	}
	slog.Info("reconnected an external VM", "vm", vm.Name, "host", vm.Host)
}
