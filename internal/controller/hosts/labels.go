package hosts

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// LabelHosts changes hosts' labels. Once it has returned, no VM comes to a host that lacks a label which the VM requires.
func (r *Registry) LabelHosts(ctx context.Context, req *ferryv1.LabelHostsRequest) (*ferryv1.LabelHostsResponse, error) {
	if req.Place == "" || len(req.Labels) == 0 {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name a host or rack, and the labels to change")
	}
	hosts, err := r.Fleet.Lookup.HostsOf(req.Place)
	if err != nil {
		return nil, err
	}
	names := inventory.Names(hosts)
	err = r.Jobs.WithRoom(func(plan.Fleet) error { // so that no VM is placed by the old labels
		return r.Backup.EditLabels(r.Detach(ctx), func(byHost map[string]fleet.Labels) (err error) {
			for _, name := range names {
				if byHost[name], err = byHost[name].With(req.Labels); err != nil {
					return outcome.Errorf(connect.CodeInvalidArgument, "%s: %w", name, err)
				}
			}
			return nil
		})
	})
	switch {
	case ledger.Hopeless(err):
		return nil, outcome.Errorf(connect.CodeResourceExhausted, "all hosts' labels together may take %v; remove or shorten some", fleet.Bytes(ledger.MaxDocumentBytes))
	case errors.Is(err, ledger.ErrUnavailable):
		r.Resign() // the write may still land, and the next term reads it
		return nil, err
	case err != nil:
		return nil, err
	}
	if err := r.Jobs.AwaitForbiddenMoves(ctx); err != nil {
		return nil, err
	}
	response := &ferryv1.LabelHostsResponse{Warnings: r.Fleet.Misplaced(r.Fleet.VMsOn(names...))}
	hosts, err = r.Fleet.Lookup.HostsOf(req.Place)
	response.Hosts = DescribeHosts(hosts, r.Jobs.Reserved())
	return response, err
}
