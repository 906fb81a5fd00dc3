package hosts

import (
	"context"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// DeclareFenced declares hosts down and fenced. The caller has checked that they have no power.
func (r *Registry) DeclareFenced(ctx context.Context, names []string) ([]*ferryv1.Host, error) {
	hosts, err := r.Fleet.Lookup.HostsOf(names...)
	if err != nil {
		return nil, err
	}
	marked, err := r.mark(ctx, hosts, &ferryv1.MarkHostsRequest{Targets: names, Down: new(true), Fenced: true})
	return marked.GetHosts(), err
}

// recordFences stores whether hosts that are about to be declared down are known to be off. It comes first, since
// a drain gives up at once on the VMs of a host that is down and not fenced, and since the mark would
// otherwise revive a fence that has been lifted.
func (r *Registry) recordFences(ctx context.Context, names []string, areOff bool) error {
	if areOff {
		r.Fleet.Vouching.Fence(r.Fleet.Incarnation(), names)
	} else {
		r.Fleet.Vouching.EndLiftedFences(names)
	}
	_, err := r.proof.SaveVouched(ctx)
	return err
}
