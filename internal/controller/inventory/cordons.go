package inventory

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Holds is the part of the inventory that keeps the cordons and holds that the store may have lost.
type Holds struct {
	inv *Inventory

	cordonRecord fleet.RackCordons // the latest that any incarnation has had
	cordons      fleet.RackCordons // those of its cordons that are in force
}

// reviseCordons takes in the record of the racks' cordons, if an update has one, and the hosts' holds.
// It keeps its own record if that is later, as it is after a restore.
func (holding *Holds) reviseCordons(recorded *fleet.RackCordons) {
	if recorded != nil && recorded.Serial >= holding.cordonRecord.Serial {
		holding.cordonRecord = *recorded
	}
	var hosts []fleet.Host
	racks := holding.racksWithCordons()
	for _, h := range holding.inv.hosts { // any order
		if h.Name != "" && racks[h.Rack] {
			record := h.Host
			record.Holds = slices.Concat(h.Holds, h.lostHolds)
			hosts = append(hosts, record)
		}
	}
	slices.SortFunc(hosts, func(a, b fleet.Host) int { return cmp.Compare(a.Name, b.Name) })
	if cordons := holding.cordonRecord.AsHeldBy(hosts); !reflect.DeepEqual(cordons, holding.cordons) {
		holding.cordons, holding.inv.Views.feed = cordons, feed{}
	}
}

// racksWithCordons has each rack that a cordon names, and each rack in which a host has such a cordon.
func (holding *Holds) racksWithCordons() map[string]bool {
	racks := map[string]bool{}
	for _, h := range holding.inv.hosts { // any order
		for _, hold := range slices.Concat(h.Holds, h.lostHolds) {
			if hold.IsCordon() && hold.Place != h.Name {
				racks[hold.Place], racks[h.Rack] = true, true
			}
		}
	}
	return racks
}

// Cordons returns the racks' cordons that are in force. The caller must not change them.
func (holding *Holds) Cordons() fleet.RackCordons {
	holding.inv.mu.RLock()
	defer holding.inv.mu.RUnlock()
	return holding.cordons
}

// HasLost reports whether a host had the hold before the store was restored, and its record lacks it.
func (holding *Holds) HasLost(name string, hold fleet.Hold) bool {
	holding.inv.mu.RLock()
	defer holding.inv.mu.RUnlock()
	h := holding.inv.hosts[name]
	return h != nil && slices.ContainsFunc(h.lostHolds, hold.Same)
}

// missingHolds returns the holds that a host's record should have, and lacks.
func (holding *Holds) missingHolds(h *host) []fleet.Hold {
	return slices.Concat(h.lostHolds, holding.cordons.OwedTo(h.Host))
}

// ForgetLostHolds is for a host whose lost holds have been put back, or are no longer wanted.
func (holding *Holds) ForgetLostHolds(name string, lost []fleet.Hold) {
	holding.inv.mu.Lock()
	defer holding.inv.mu.Unlock()
	if h := holding.inv.hosts[name]; h != nil && !h.forgotten {
		h.lostHolds = slices.DeleteFunc(slices.Clone(h.lostHolds), func(hold fleet.Hold) bool { return slices.ContainsFunc(lost, hold.Same) })
	}
}
