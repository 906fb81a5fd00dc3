package controller

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
)

// outbidForgottenRoutes raises the sequences of new VMs whose MACs were chosen. Such a MAC may be that
// of a VM which the store has forgotten, and whose route has yet to be buried.
func (c *Controller) outbidForgottenRoutes(ctx context.Context, t *term, wanted []*ferryv1.NewVM, vms []newVM) error {
	var chosen []*newVM
	var records []fleet.VM
	for i := range vms {
		if spec, err := wanted[i].Spec.Fleet(); err == nil && spec.MAC != (fleet.MAC{}) && !vms[i].existed {
			chosen, records = append(chosen, &vms[i]), append(records, vms[i].VM)
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	c.fleet.AskUnasked(ctx)
	if !c.needsMending(t.mender, true) {
		return nil
	}
	highest, err := c.pastSequences(ctx, records)
	if err != nil {
		return err
	}
	for i, vm := range chosen {
		if highest[i] < vm.Sequence {
			continue
		}
		if vm.Sequence, err = audit.Outbid(vm.VM, highest[i]); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

// forgottenServers returns the servers whose addresses only the routes show to be taken.
func (c *Controller) forgottenServers(ctx context.Context) ([]fleet.Spec, error) {
	if err := c.reconcile(ctx); err != nil {
		return nil, err
	}
	return *cmp.Or(c.reconciler.Load().servers.Load(), new([]fleet.Spec)), nil
}

// checkNoServerHas fails if one of the addresses is that of a forgotten server on that network.
func (c *Controller) checkNoServerHas(ctx context.Context, vni uint32, addrs []netip.Addr) error {
	servers, err := c.forgottenServers(ctx)
	for _, server := range servers {
		for _, addr := range addrs {
			if server.VNI == vni && (addr == server.IP || addr == server.IP6) {
				return errorf(connect.CodeInvalidArgument, "%s is the address of %s; choose a virtual IP that no VM has as its own", addr, server.Name)
			}
		}
	}
	return err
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
