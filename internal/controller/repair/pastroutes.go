package repair

import (
	"cmp"
	"context"
	"net/netip"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// OutbidForgottenRoutes raises the sequences of new VMs whose MACs were chosen. Such a MAC may be that
// of a VM which the store has forgotten, and whose route has yet to be buried.
func (m *Mender) OutbidForgottenRoutes(ctx context.Context, chosen []*fleet.VM) error {
	if len(chosen) == 0 {
		return nil
	}
	m.Fleet.Poller.AskUnasked(ctx)
	if !m.needsMending(true) {
		return nil
	}
	var records []fleet.VM
	for _, vm := range chosen {
		records = append(records, *vm)
	}
	highest, err := m.pastSequences(ctx, records)
	if err != nil {
		return err
	}
	for i, vm := range chosen {
		if highest[i] < vm.Sequence {
			continue
		}
		if vm.Sequence, err = audit.Outbid(*vm, highest[i]); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

// ForgottenServers returns the servers whose addresses only the routes show to be taken.
func (m *Mender) ForgottenServers(ctx context.Context) ([]fleet.Spec, error) {
	if err := m.reconcile(ctx); err != nil {
		return nil, err
	}
	return *cmp.Or(m.reconciler.servers.Load(), new([]fleet.Spec)), nil
}

// CheckNoServerHas fails if one of the addresses is that of a forgotten server on that network.
func (m *Mender) CheckNoServerHas(ctx context.Context, vni uint32, addrs []netip.Addr) error {
	servers, err := m.ForgottenServers(ctx)
	for _, server := range servers {
		for _, addr := range addrs {
			if server.VNI == vni && (addr == server.IP || addr == server.IP6) {
				return outcome.Errorf(connect.CodeInvalidArgument, "%s is the address of %s; choose a virtual IP that no VM has as its own", addr, server.Name)
			}
		}
	}
	return err
}
