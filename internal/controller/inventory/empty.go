package inventory

import (
	"slices"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// This file knows which hosts run no VM, even while they do not answer.
//
// On a host without libvirt only Ferry starts VMs, and it writes each to the ledger first. So a host
// that has reported no VM has none until the ledger gives it one, or opens a move to it. Each leader
// leaves the names of those hosts for the next. journal/bugs/bug-277-a-dead-host-in-the-rack.md has the argument.

// noteIfEmpty takes in a host's new report.
func (vouching *Vouching) noteIfEmpty(h *host, status *agentv1.StatusResponse) {
	holdsSomething := slices.ContainsFunc(status.Copies, func(c *agentv1.Copy) bool { return c.Memory > 0 }) ||
		len(status.Starting)+len(status.Unmanaged)+len(status.OtherGuests)+len(status.Leftovers)+len(status.UnsettledDisks) > 0
	h.emptyUnder = ""
	if status.WithoutLibvirt && !holdsSomething && h.used == 0 && h.report.Asked.After(h.lastGivenVM) && vouching.hasVouched(h) {
		h.emptyUnder = vouching.inv.incarnation
	}
}

// isKnownEmpty reports whether the host runs no VM, unless one is moving to it.
func (vouching *Vouching) isKnownEmpty(h *host) bool {
	return h.emptyUnder != "" && (h.emptyUnder == vouching.inv.incarnation || vouching.isIntact()) && h.used == 0 && !h.forgotten && !vouching.inv.History.hasFalseAddress(h)
}

// inheritEmpty adopts the previous leader's list of empty hosts, for each host that has not
// answered this leader.
func (vouching *Vouching) inheritEmpty(vouched Vouched) {
	for name, h := range vouching.inv.hosts { // any order
		if h.report.Answered() {
			continue
		}
		h.emptyUnder = ""
		if _, listed := slices.BinarySearch(vouched.Empty, name); listed && h.used == 0 {
			h.emptyUnder = vouched.Incarnation
		}
	}
}
