package rollouts

import "context"

// HostsAwaited returns the rollout that is at work now, and the hosts that it has yet to empty.
func (r *Roller) HostsAwaited(ctx context.Context) (id string, hosts []string) {
	_ = r.with(ctx, func() error { // fails only with the term
		if r.current != nil && !r.current.Over() {
			id, hosts = r.current.Order.Id, r.current.HostsAwaited(r.view(), r.now())
		}
		return nil
	})
	return id, hosts
}
