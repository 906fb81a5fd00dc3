package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file sends VMs to the hosts that their order prefers, and keeps them off those that it avoids.
// A preference never leaves a VM without a host.

// A Preference ranks a destination. The lower, the better.
type Preference int

const (
	Preferred Preference = iota - 1
	Ordinary
	Avoided
)

// Preferences ranks racks and hosts by name. The map never changes once a job has it.
type Preferences map[string]Preference

// NewPreferences returns nil if no place is named.
func NewPreferences(preferred, avoided []string) Preferences {
	if len(preferred)+len(avoided) == 0 {
		return nil
	}
	ranks := Preferences{}
	for _, place := range preferred {
		ranks[place] = Preferred
	}
	for _, place := range avoided {
		ranks[place] = Avoided
	}
	return ranks
}

// of is the host's own rank, or else that of its rack.
func (ranks Preferences) of(h *Host) Preference {
	return cmp.Or(ranks[h.Name], ranks[h.Rack])
}

// packByPreference books each job's moves on the most preferred hosts that have room. It books all
// of the moves or none.
//
// The preferred hosts get the smallest VMs first, so that the fewest VMs go to worse hosts. If the
// larger VMs then fit nowhere, they get the preferred hosts instead.
func (p *placer) packByPreference(moves []*Transfer) bool {
	if !slices.ContainsFunc(moves, func(m *Transfer) bool { return m.Job.Preferences != nil }) {
		return false
	}
	booked := len(p.leaving)
	for _, smallestFirst := range []bool{true, false} {
		for _, rest := range byJob(moves) {
			if ranks := rest[0].Job.Preferences; ranks != nil {
				p.fill(unplaced(rest), ranks, Preferred, smallestFirst)
				p.fill(unplaced(rest), ranks, Ordinary, smallestFirst)
			}
		}
		if p.packAll(unplaced(moves)) {
			return true
		}
		p.unbookSince(booked)
	}
	return false
}

// fill books as many of the moves as fit on the sound hosts of that rank or a better one.
func (p *placer) fill(moves []*Transfer, ranks Preferences, worst Preference, smallestFirst bool) {
	defer p.restrict(func(n *node) bool { return ranks.of(n.Host) <= worst && n.Health == Sound && !n.isLastResort() })()
	var free fleet.Bytes
	for _, n := range filter(p.hostsIn(""), (*node).Open) {
		free += max(n.free, 0)
	}
	fits := map[*Transfer]bool{}
	for _, m := range slices.SortedStableFunc(slices.Values(moves), func(a, b *Transfer) int { return cmp.Compare(a.VM.Memory, b.VM.Memory) }) {
		free -= m.VM.Memory
		fits[m] = free >= 0 || !smallestFirst
	}
	if chosen := filter(moves, func(m *Transfer) bool { return fits[m] }); !p.tryBalance(chosen) && !p.searchForPacking(chosen) {
		p.balance(chosen)
	}
	p.balance(unplaced(moves))
}

// restrict allows only some hosts, until the function that it returns is called.
func (p *placer) restrict(allowed func(*node) bool) (lift func()) {
	all := p.within
	p.within = map[string][]*node{"": filter(p.hosts, allowed)}
	for _, n := range p.hosts {
		n.offLimits = !allowed(n)
	}
	return func() {
		p.within = all
		for _, n := range p.hosts {
			n.offLimits = false
		}
	}
}

func unplaced(moves []*Transfer) []*Transfer {
	return filter(moves, func(m *Transfer) bool { return m.To == "" })
}
