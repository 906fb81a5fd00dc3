package inventory

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// reviseCordons takes in the record of the racks' cordons, if an update has one, and the hosts' holds.
// It keeps its own record if that is later, as it is after a restore.
func (inv *Inventory) reviseCordons(recorded *fleet.RackCordons) {
	if recorded != nil && recorded.Serial >= inv.cordonRecord.Serial {
		inv.cordonRecord = *recorded
	}
	var hosts []fleet.Host
	racks := inv.racksWithCordons()
	for _, h := range inv.hosts { // any order
		if h.Name != "" && racks[h.Rack] {
			record := h.Host
			record.Holds = slices.Concat(h.Holds, h.lostHolds)
			hosts = append(hosts, record)
		}
	}
	slices.SortFunc(hosts, func(a, b fleet.Host) int { return cmp.Compare(a.Name, b.Name) })
	if cordons := inv.cordonRecord.AsHeldBy(hosts); !reflect.DeepEqual(cordons, inv.cordons) {
		inv.cordons, inv.feed = cordons, feed{}
	}
}

// racksWithCordons has each rack that a cordon names, and each rack in which a host has such a cordon.
func (inv *Inventory) racksWithCordons() map[string]bool {
	racks := map[string]bool{}
	for _, h := range inv.hosts { // any order
		for _, hold := range slices.Concat(h.Holds, h.lostHolds) {
			if hold.IsCordon() && hold.Place != h.Name {
				racks[hold.Place], racks[h.Rack] = true, true
			}
		}
	}
	return racks
}

// Cordons returns the racks' cordons that are in force. The caller must not change them.
func (inv *Inventory) Cordons() fleet.RackCordons {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.cordons
}

// HasLost reports whether a host had the hold before the store was restored, and its record lacks it.
func (inv *Inventory) HasLost(name string, hold fleet.Hold) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	h := inv.hosts[name]
	return h != nil && slices.ContainsFunc(h.lostHolds, hold.Same)
}

// missingHolds returns the holds that a host's record should have, and lacks.
func (inv *Inventory) missingHolds(h *host) []fleet.Hold {
	return slices.Concat(h.lostHolds, inv.cordons.OwedTo(h.Host))
}
