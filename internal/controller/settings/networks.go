package settings

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// CreateNetwork gives a tenant addresses of its own.
func (e *Editor) CreateNetwork(ctx context.Context, req *ferryv1.CreateNetworkRequest) (*ferryv1.CreateNetworkResponse, error) {
	wanted, err := req.Fleet()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	response := &ferryv1.CreateNetworkResponse{}
	return response, e.withNetworks(ctx, func(ctx context.Context, book *address.Book) error {
		old, own := book.Network(req.Name)
		switch vms := book.Usage(req.Name); {
		case own && old.Network != wanted.Network:
			return outcome.Errorf(connect.CodeAlreadyExists, "tenant %s already has a different network, on %s; a network cannot be changed, so first delete it", req.Name, old.Subnet)
		case !own && vms.Count > 0:
			return outcome.Refusef("tenant %s already uses %s, and has %s; a VM's address cannot change, so delete its VMs first, or use another tenant", req.Name, fleet.TenantPrefix, describeUsage(vms))
		}
		wanted.VNI = book.VNI(req.Name)
		response.Network = ferryv1.NetworkOf(wanted, book.Usage(req.Name).Count)
		return e.Ledger.PutNetwork(ctx, wanted)
	})
}

// ListNetworks lists the networks that tenants have of their own, by tenant.
func (e *Editor) ListNetworks(ctx context.Context, _ *ferryv1.ListNetworksRequest) (*ferryv1.ListNetworksResponse, error) {
	book, err := e.AddressBook(ctx, nil)
	if err != nil {
		return nil, err
	}
	response := &ferryv1.ListNetworksResponse{}
	for _, network := range book.Networks() {
		response.Networks = append(response.Networks, ferryv1.NetworkOf(network, book.Usage(network.Tenant).Count))
	}
	return response, nil
}

// DeleteNetwork forgets a tenant's network, unless a VM is on it.
func (e *Editor) DeleteNetwork(ctx context.Context, req *ferryv1.DeleteNetworkRequest) (*ferryv1.DeleteNetworkResponse, error) {
	response := &ferryv1.DeleteNetworkResponse{}
	return response, e.withNetworks(ctx, func(ctx context.Context, book *address.Book) error {
		_, response.Existed = book.Network(req.Name)
		if vms := book.Usage(req.Name); response.Existed && vms.Count > 0 {
			return outcome.Refusef("the network of tenant %s has %s; delete its VMs first", req.Name, describeUsage(vms))
		}
		return e.Ledger.DeleteNetwork(ctx, req.Name)
	})
}

// withNetworks calls change while no VM can be created.
func (e *Editor) withNetworks(ctx context.Context, change func(context.Context, *address.Book) error) error {
	if err := e.proof.CheckLedgerIsWhole(ctx, "an address of this tenant"); err != nil {
		return err
	}
	return e.Jobs.WithRoom(func(plan.Fleet) error {
		book, err := e.AddressBook(ctx, nil)
		if err != nil {
			return err
		}
		return e.GiveOut(ctx, func(ctx context.Context) error { return change(ctx, book) })
	})
}

func describeUsage(vms address.Usage) string {
	if vms.Count == 1 {
		return "the VM " + vms.First
	}
	return fmt.Sprintf("%d VMs, such as %s", vms.Count, vms.First)
}
