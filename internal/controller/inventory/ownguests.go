package inventory

import (
	"slices"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// RanOnlyOwnGuests reports whether a host's last answer, to any leader, showed a running VM, and no guest that
// Ferry does not manage. The ledger cannot show either. An answer from before a wipe or a restore does not count.
func (vouching *Vouching) RanOnlyOwnGuests(name string) bool {
	vouching.inv.mu.RLock()
	defer vouching.inv.mu.RUnlock()
	h := vouching.inv.hosts[name]
	return h != nil && h.ownGuestsOnly && (vouching.hasVouched(h) || !vouching.inv.History.history.Forgot)
}

func (r *Report) runsAny() bool {
	return slices.ContainsFunc(r.Copies, func(held *agentv1.Copy) bool { return fleet.Gate(held.Gate) == fleet.Running })
}

func (r *Report) hasOtherGuests() bool { return len(r.Unmanaged)+len(r.OtherGuests) > 0 }

// inheritOwnGuests adopts the previous leader's list, for each host that has not answered this leader.
func (vouching *Vouching) inheritOwnGuests(vouched Vouched) {
	for name, h := range vouching.inv.hosts { // any order
		if !h.report.Answered() {
			_, h.ownGuestsOnly = slices.BinarySearch(vouched.OwnGuests, name)
		}
	}
}
