package ledger

import (
	"slices"
	"time"
)

// A leader asks for a lease that fits how long its renewals take, so a control plane that is short
// of CPU takes longer to replace a dead leader, and keeps a live one. See journal/bug-173-a-slow-control-plane.md.
const (
	// lease is the shortest lease, which a healthy control plane uses.
	lease = 1500 * time.Millisecond

	// longestLease is as long as the store may take over one call.
	longestLease = callTimeout

	// A lease lasts leaseMargin times a slow renewal, of the last renewalsKept: half a minute's. Both are guesses.
	leaseMargin  = 4
	renewalsKept = 120
)

// renewals holds how long a candidate's latest heartbeats took, from when each was due.
type renewals []time.Duration

func (r *renewals) note(took time.Duration) {
	*r = append((*r)[max(0, len(*r)+1-renewalsKept):], took)
}

// lease is the lease to ask for. It ignores the slowest renewal: one outage of the store is no
// reason to be slow in replacing a leader afterwards.
func (r renewals) lease() time.Duration {
	if len(r) < 2 {
		return lease
	}
	return boundLease(leaseMargin * slices.Sorted(slices.Values(r))[len(r)-2])
}

func boundLease(asked time.Duration) time.Duration { return min(max(asked, lease), longestLease) }
