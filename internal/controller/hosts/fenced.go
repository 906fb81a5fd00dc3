package hosts

import (
	"context"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// DeclareFenced declares hosts down and fenced. The caller has checked that they have no power.
func (r *Registry) DeclareFenced(ctx context.Context, names []string) ([]*ferryv1.Host, error) {
	hosts, err := r.Fleet.Lookup.HostsOf(names...)
	if err == nil {
		err = r.recordForgottenHosts(ctx, hosts)
	}
	if err == nil {
		err = r.recordFence(ctx, names)
	}
	if err != nil {
		return nil, err
	}
	marked, err := r.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: names, Down: new(true)})
	return marked.GetHosts(), err
}

// recordFence stores that hosts are off. It comes before they are declared down, since a drain gives up at
// once on the VMs of a host that is down and not fenced.
func (r *Registry) recordFence(ctx context.Context, names []string) error {
	r.Fleet.Vouching.Fence(r.Fleet.Incarnation(), names)
	_, err := r.proof.SaveVouched(ctx)
	return err
}
