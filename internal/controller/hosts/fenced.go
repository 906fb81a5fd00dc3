package hosts

import (
	"context"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// DeclareFenced declares hosts down and fenced. The caller has checked that they have no power.
func (r *Registry) DeclareFenced(ctx context.Context, names []string) ([]*ferryv1.Host, error) {
	incarnation := r.Fleet.Incarnation()
	marked, err := r.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: names, Down: new(true)})
	if err != nil {
		return nil, err
	}
	return marked.Hosts, r.recordFence(ctx, incarnation, names)
}

// recordFence stores that hosts were off while the store had this incarnation.
func (r *Registry) recordFence(ctx context.Context, incarnation string, names []string) error {
	r.Fleet.Fence(incarnation, names)
	_, err := r.proof.SaveVouched(ctx)
	return err
}
