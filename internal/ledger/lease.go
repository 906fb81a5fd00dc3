package ledger

import (
	"slices"
	"time"
)

// A leader asks for a longer lease when its renewals are slow. A control plane that is short of CPU
// therefore keeps its leader, at the cost of taking longer to replace a dead leader. See
// journal/bugs/bug-173-a-slow-control-plane.md.
const (
	// lease is the shortest lease, which a healthy control plane uses.
	lease = 1500 * time.Millisecond

	// longestLease is as long as the store may take over one call.
	longestLease = callTimeout

	// A lease lasts leaseMargin times the second slowest of the last renewalsKept renewals, which
	// cover half a minute. Both numbers are guesses.
	leaseMargin  = 4
	renewalsKept = 120
)

// renewals holds how long a candidate's latest heartbeats took, from when each was due.
type renewals []time.Duration

func (r *renewals) note(took time.Duration) {
	*r = append((*r)[max(0, len(*r)+1-renewalsKept):], took)
}

// lease returns the lease to ask for. It ignores the slowest renewal, so that a single outage of
// the store does not slow the next failover.
func (r renewals) lease() time.Duration {
	if len(r) < 2 {
		return lease
	}
	return boundLease(leaseMargin * slices.Sorted(slices.Values(r))[len(r)-2])
}

func boundLease(asked time.Duration) time.Duration { return min(max(asked, lease), longestLease) }
