package inventory

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A rack's cordon is stored in the records of its hosts, and a host registers without any hold.
// So a host that comes to stand in a cordoned rack is owed that cordon, until its record has it.

// joinersOf names the hosts that an update brings into a rack. It must not have been applied yet.
func (inv *Inventory) joinersOf(u ledger.Update) (names []string) {
	if u.Reset && len(inv.hosts) == 0 {
		return nil // at the first look, a host without its rack's cordon may have been uncordoned by name
	}
	for _, record := range u.Hosts {
		if h := inv.hosts[record.Name]; record.HasAgent() && (h == nil || h.Rack != record.Rack) {
			names = append(names, record.Name)
		}
	}
	return names
}

// reviseOwedCordons gives the joiners their racks' cordons, and drops each owed cordon that has been recorded or lifted.
func (inv *Inventory) reviseOwedCordons(joiners []string) {
	if len(joiners)+len(inv.owedCordons) == 0 {
		return
	}
	byPlace := inv.cordonsByPlace()
	for _, name := range joiners {
		inv.owedCordons[name] = byPlace[inv.hosts[name].Rack]
	}
	for name, owed := range inv.owedCordons { // any order
		h := inv.hosts[name]
		inv.owedCordons[name] = slices.DeleteFunc(slices.Clone(owed), func(cordon fleet.Hold) bool {
			return h == nil || slices.ContainsFunc(h.Holds, cordon.Same) || !slices.ContainsFunc(byPlace[h.Rack], cordon.Same)
		})
		if len(inv.owedCordons[name]) == 0 {
			delete(inv.owedCordons, name)
		}
		inv.feed.noteHost(name, false)
	}
}

// cordonsByPlace returns every cordon, even one that the store has lost.
func (inv *Inventory) cordonsByPlace() map[string][]fleet.Hold {
	byHost := map[string][]fleet.Hold{}
	for name, h := range inv.hosts { // any order
		if h.Name != "" && len(h.Holds)+len(h.lostHolds) > 0 {
			byHost[name] = slices.Concat(h.Holds, h.lostHolds)
		}
	}
	byPlace := map[string][]fleet.Hold{}
	for _, holds := range fleet.InOrder(byHost) {
		for _, hold := range holds {
			if hold.IsCordon() && !slices.ContainsFunc(byPlace[hold.Place], hold.Same) {
				byPlace[hold.Place] = append(byPlace[hold.Place], hold)
			}
		}
	}
	return byPlace
}

// missingHolds returns the holds that a host's record should have, and lacks.
func (inv *Inventory) missingHolds(h *host) []fleet.Hold {
	return slices.Concat(h.lostHolds, inv.owedCordons[h.Name])
}
