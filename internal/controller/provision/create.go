// Package provision makes the records of new VMs, and of libvirt's domains that Ferry adopts.
//
// No two VMs get one name or one address, even after the store has forgotten some. Booting the VMs
// is left to package power.
package provision

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/power"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Creator creates VMs and adopts domains during one term. It is safe for concurrent use.
type Creator struct {
	*leader.Term
	proof    *proof.Prover
	mender   *repair.Mender
	power    *power.Driver
	adopting sync.Map // see takeAdoptionTurn
}

// New returns the Creator of a term.
func New(t *leader.Term, prover *proof.Prover, mender *repair.Mender, driver *power.Driver) *Creator {
	return &Creator{Term: t, proof: prover, mender: mender, power: driver}
}

// CreateVMs writes the VMs' records, and then has their hosts boot them. In that order a VM never
// runs without a record. A repeated call finds the records, and succeeds only once the VMs run.
func (c *Creator) CreateVMs(ctx context.Context, req *ferryv1.CreateVMsRequest) (*ferryv1.CreateVMsResponse, error) {
	var unknown []string
	for _, wanted := range req.Vms {
		if _, known := c.Fleet.VM(wanted.Spec.GetName()); !known {
			unknown = append(unknown, wanted.Spec.GetName())
		}
	}
	err := c.proof.CheckNamesAreKnownOrFree(ctx, unknown)
	if err == nil {
		err = c.checkHostsAnswer(ctx, req.Vms)
	}
	var servers []fleet.Spec
	if err == nil && len(unknown) > 0 {
		servers, err = c.mender.ForgottenServers(ctx)
	}
	if err != nil {
		return nil, err
	}

	var boots map[string]power.Boot
	err = c.Place(ctx, func(find leader.HostFinder) error {
		vms, err := c.draft(ctx, req, find, servers)
		if err == nil {
			boots, err = c.record(ctx, vms)
		}
		return err
	})
	if err != nil {
		return nil, err
	}

	response := &ferryv1.CreateVMsResponse{Vms: make([]*ferryv1.VM, len(req.Vms))}
	return response, leader.ForEach(req.Vms, func(i int, wanted *ferryv1.NewVM) (err error) {
		var vm inventory.VM
		if boot, isNew := boots[wanted.Spec.Name]; isNew {
			vm, err = boot()
		} else {
			vm, err = c.ensureRunning(ctx, wanted.Spec.Name)
		}
		response.Vms[i] = ferryv1.VMOf(vm.VM, vm.State)
		return err
	})
}

// ensureRunning handles a request to create a VM that exists.
func (c *Creator) ensureRunning(ctx context.Context, name string) (inventory.VM, error) {
	vm, _ := c.Fleet.Describe(name)
	if host, _ := c.Fleet.Host(vm.Host); host.ThirdParty {
		return vm, c.mender.CheckNotQuarantined(ctx, vm.VM)
	}
	return c.power.Reach(ctx, lifecycle.Goal{Kind: lifecycle.Revive, VM: name})
}

// checkHostsAnswer fails if a host that is asked for by name does not answer, before
// there is a record of a VM that it cannot boot.
func (c *Creator) checkHostsAnswer(ctx context.Context, wanted []*ferryv1.NewVM) error {
	for _, w := range wanted {
		if h, _ := c.Fleet.Host(w.At); h.Report.Silent() {
			c.Fleet.Poller.Insist(ctx, w.At)
		}
		if h, _ := c.Fleet.Host(w.At); h.Report.Silent() {
			return outcome.FromAgent("create "+w.Spec.GetName(), w.At, h.Report.Err)
		}
	}
	return nil
}

// draft gives each VM that does not exist a host and addresses. If one cannot have them, none is made.
func (c *Creator) draft(ctx context.Context, req *ferryv1.CreateVMsRequest, find leader.HostFinder, forgottenServers []fleet.Spec) ([]power.NewVM, error) {
	wanted := req.Vms
	book, err := c.AddressBook(ctx, tenantsOf(wanted))
	if err != nil {
		return nil, err
	}
	reserveServers(book, forgottenServers, wanted)
	if req.WithoutBroadcast {
		book.AllowLargeTenants()
	}
	var vms []power.NewVM
	var records []fleet.VM
	var chosenMACs []*fleet.VM
	named := map[string]bool{}
	for _, w := range wanted {
		spec, err := w.Spec.Fleet()
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if spec.Hypervisor == fleet.Libvirt {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "only libvirt can create the domain %s; start it with virsh, and then run `ferry vm adopt`", spec.Name)
		}
		if named[spec.Name] {
			return nil, outcome.Errorf(connect.CodeInvalidArgument, "the request names %s twice; give each VM its own name", spec.Name)
		}
		named[spec.Name] = true
		old, exists := c.Fleet.VM(spec.Name)
		isOtherInterface := spec.Hypervisor == fleet.External && w.At != "" && w.At != old.Host // any other VM may have moved
		if exists && (!satisfies(old.Spec, spec) || isOtherInterface) {
			return nil, outcome.Errorf(connect.CodeAlreadyExists, "there is already a different VM named %s, on %s; choose another name, or first delete that VM", spec.Name, old.Host)
		} else if exists {
			continue
		}
		vm, err := c.draftOne(ctx, spec, w.At, find, book)
		if err != nil {
			return nil, err
		}
		vms, records = append(vms, power.NewVM{VM: &vm, At: w.At}), append(records, vm)
		if spec.MAC != (fleet.MAC{}) {
			chosenMACs = append(chosenMACs, &vm)
		}
	}
	if err := c.mender.CheckNoStrayWaits(ctx, records...); err != nil {
		return nil, err
	}
	return vms, c.mender.OutbidForgottenRoutes(ctx, chosenMACs)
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

func (c *Creator) draftOne(ctx context.Context, spec fleet.Spec, at string, find leader.HostFinder, book *address.Book) (fleet.VM, error) {
	vm := fleet.VM{Spec: spec, Host: at, Sequence: 1, Incarnation: c.Fleet.Incarnation()}
	if network, own := book.Network(spec.Tenant); own { // for its MTU
		spec.Network = network.Network
	}
	var err error
	if _, isHost := c.Fleet.Host(at); spec.Hypervisor != fleet.External {
		vm.Host, err = find(plan.Boot{VM: spec, Within: at})
	} else if !isHost {
		err = outcome.Errorf(connect.CodeNotFound, "no host is named %q; use --at to name the host that has the interface %s", at, spec.Interface)
	}
	if err != nil {
		return vm, err
	}
	if host, _ := c.Fleet.Host(vm.Host); spec.Hypervisor == fleet.QEMU {
		vm.Guest.Accelerator = cmp.Or(spec.Guest.Accelerator, host.Accelerator)
		vm.Guest.NetQueues = vm.Guest.UsualNetQueues()
		vm.Guest.SpareSocket = vm.Guest.NeedsSpareSocket()
		vm.Guest.NoTunnelOffloads = vm.Guest.HasTunnelOffloads()
		if err := vm.Guest.CheckCPUFlags(); err != nil {
			return vm, outcome.Errorf(connect.CodeInvalidArgument, "%s: %w", vm.Name, err)
		}
	}
	if err := book.Assign(&vm.Spec); errors.Is(err, address.ErrFull) || errors.Is(err, address.ErrTooLarge) {
		return vm, outcome.Errorf(connect.CodeResourceExhausted, "%s: %w", vm.Name, err)
	} else if err != nil {
		return vm, outcome.Errorf(connect.CodeAlreadyExists, "%s: %w", vm.Name, err)
	}
	if spec.MAC == (fleet.MAC{}) {
		return vm, nil
	}
	// A chosen MAC may be a deleted VM's, whose last route every endpoint remembers.
	tombstone, err := c.Ledger.Tombstone(ctx, vm.NIC)
	if tombstone.Sequence >= fleet.MaxSequence {
		return vm, outcome.Refusef("the sequences of the MAC %s are used up; leave the MAC out, and one is assigned", vm.MAC)
	}
	vm.Sequence += tombstone.Sequence
	return vm, err
}

// record signs and writes the records of new VMs. The caller holds the lock on the fleet's room, and
// calls each VM's Boot once it has let go of that.
func (c *Creator) record(ctx context.Context, vms []power.NewVM) (map[string]power.Boot, error) {
	if len(vms) == 0 {
		return nil, nil
	}
	if err := checkRoomForRoutes(c.Fleet.Interfaces(), vms); err != nil {
		return nil, err
	}
	specs := make([]fleet.Spec, len(vms))
	for i, vm := range vms {
		specs[i] = vm.Spec
	}
	if err := c.Fleet.Lookup.CheckNamesStayClear(specs); err != nil {
		return nil, err
	}
	floor, err := c.Ledger.Floor(ctx)
	if err != nil {
		return nil, err
	}
	// The caller may have found a record of that name, which has been deleted since.
	if _, err := c.proof.FindGapInLedger(ctx, "the name or the addresses of "+vms[0].Name); err != nil {
		return nil, err
	}
	for _, vm := range vms {
		vm.Spec = c.Authority.SignSettings(vm.Spec)
		vm.Sequence = max(vm.Sequence, floor.Sequence+1)
		vm.Permit = c.PermitToRun(*vm.VM)
	}
	return c.power.Create(ctx, vms)
}

// reserveServers keeps the servers' addresses from the wanted VMs, unless one of those is that server.
func reserveServers(book *address.Book, servers []fleet.Spec, wanted []*ferryv1.NewVM) {
	for _, server := range servers {
		isWanted := slices.ContainsFunc(wanted, func(w *ferryv1.NewVM) bool {
			spec, err := w.Spec.Fleet()
			return err == nil && spec.Hypervisor == fleet.External && spec.MAC == server.MAC
		})
		if !isWanted {
			reserveServer(book, tenantsOf(wanted), server)
		}
	}
}

// reserveServer keeps a server's addresses from whichever of the tenants has its network.
func reserveServer(book *address.Book, tenants map[string]bool, server fleet.Spec) {
	for tenant := range tenants { // any order
		if book.VNI(tenant) == server.VNI {
			book.Reserve(tenant, server.Name, server.NIC)
		}
	}
}

// checkRoomForRoutes fails if new VMs would give the fleet more interfaces than a host has room for routes.
func checkRoomForRoutes(interfaces int, vms []power.NewVM) error {
	for _, vm := range vms {
		if interfaces += len(vm.NICs()); interfaces > fleet.MaxInterfaces && len(vm.NICs()) > 0 {
			return outcome.Errorf(connect.CodeResourceExhausted, "%s cannot be added, because a fleet has at most %d interfaces on tenants' networks, and each host holds a route for every one; delete some VMs first", vm.Name, fleet.MaxInterfaces)
		}
	}
	return nil
}
