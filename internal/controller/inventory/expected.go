package inventory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is about the hosts that a controller remembers, and that the store may have forgotten.

// ExpectHosts takes in the hosts whose records are missing or have a false address. It returns
// every host that has an agent, by name and at its true address. It does nothing, and is not
// current, if the store has begun again. While the hosts stay the same, so does the slice, which the
// caller must not change.
func (past *History) ExpectHosts(incarnation string, edition fleet.Edition, missing []fleet.Host) (all []fleet.Host, current bool) {
	past.inv.mu.Lock()
	defer past.inv.mu.Unlock()
	if incarnation != past.inv.incarnation {
		return nil, false
	}
	if past.hostList != edition {
		past.hostList = edition
		past.inv.notify()
	}
	before := past.trueAddrs
	past.trueAddrs = map[string]netip.Addr{}
	for _, record := range missing {
		past.trueAddrs[record.Name] = record.Addr
		if h := past.inv.host(record.Name); h.Name == "" && !h.removed {
			past.inv.setRecord(h, record)
			h.forgotten = true
			h.outlived = true
			past.inv.Views.feed.noteHost(h.Name, true)
			past.inv.notify()
		}
	}
	if past.listIsCurrent && maps.Equal(before, past.trueAddrs) {
		return past.listed, true
	}
	for _, h := range past.inv.hosts { // any order
		if h.HasAgent() {
			record := h.Host
			record.Addr = cmp.Or(past.trueAddrs[h.Name], h.Addr)
			// From an old disk, a hold could close a host for no reason, and "down" could make it pass for safe.
			record.SetHolds(nil)
			record.Down = false
			all = append(all, record)
		}
	}
	slices.SortFunc(all, func(a, b fleet.Host) int { return cmp.Compare(a.Name, b.Name) })
	if past.listIsCurrent = true; !reflect.DeepEqual(all, past.listed) {
		past.listed = all
	}
	return past.listed, true
}

// IsRecordedAt reports whether, under this incarnation, the ledger has the host at that address.
func (past *History) IsRecordedAt(incarnation, name string, addr netip.Addr) bool {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	h := past.inv.hosts[name]
	return incarnation == past.inv.incarnation && h != nil && !h.forgotten && h.Addr == addr
}

// hasFalseAddress reports whether the host's record has an address that no operator has ordered. A
// second machine with the host's certificate can register one while the store has no record.
func (past *History) hasFalseAddress(h *host) bool {
	addr, expected := past.trueAddrs[h.Name]
	return expected && addr != h.Addr
}

// Unvouched returns the hosts that may run VMs which the ledger does not show: those that have
// neither vouched for their VMs since the store began again, nor been fenced. They are in order of
// name, with those that are declared down last.
func (past *History) Unvouched() []Host {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	var up, down []Host
	for _, h := range fleet.InOrder(past.inv.hosts) {
		switch {
		case !h.HasAgent() || past.inv.Vouching.hasVouchedToAnyLeader(h):
		case h.Down:
			down = append(down, past.inv.describeHost(h))
		default:
			up = append(up, past.inv.describeHost(h))
		}
	}
	return append(up, down...)
}

// FindForgottenVM returns an address to which routes lead that neither a host's word nor the
// ledger's records account for, or "". It is the only evidence left if the controllers have lost
// their disks with the store's. searched is false if no host has routes to show.
func (past *History) FindForgottenVM(ctx context.Context) (addr string, searched bool, err error) {
	hosts := past.inv.Hosts("")
	first := slices.IndexFunc(hosts, Host.mayWitness)
	if first < 0 {
		return "", false, nil
	}
	hops, witnesses, unheard := past.inv.Routes.nextHops(ctx, hosts[first].Name)
	past.inv.Vouching.askUnproven(ctx, hops)
	unvouched := map[string]bool{}
	for _, h := range past.Unvouched() {
		unvouched[h.Name] = true
	}
	explained := past.inv.Routes.explainRoutes(ctx, witnesses, hops, func(h Host) bool { return unvouched[h.Name] })
	for _, h := range past.inv.Hosts("") {
		if !unvouched[h.Name] || explained[h.Name] {
			delete(hops, h.Addr.String())
		}
	}
	switch {
	case len(hops) > 0:
		return slices.Min(slices.Collect(maps.Keys(hops))), true, nil
	case len(unheard) > 0:
		return "", false, fmt.Errorf("%s has not shown its routes", unheard[0].Subject)
	}
	return "", true, ctx.Err()
}
