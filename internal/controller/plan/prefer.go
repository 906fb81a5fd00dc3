package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file sends VMs to the hosts that their order prefers, and keeps them off those that it avoids.
// A preference never leaves a VM without a host.

// levelSlack is how far beyond the mean a host is filled before any is filled further. It is a guess.
const levelSlack = 0.03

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
	for _, place := range fleet.Parts(preferred...) {
		ranks[place] = Preferred
	}
	for _, place := range fleet.Parts(avoided...) {
		ranks[place] = Avoided
	}
	return ranks
}

// of is the host's own rank, or else that of its rack.
func (ranks Preferences) of(h *Host) Preference {
	return cmp.Or(ranks[h.Name], ranks[h.Rack])
}

// HasPreferences reports whether the job would rather have some hosts than others.
func (j *Job) HasPreferences() bool { return j.Preferences != nil || j.KeepsEven }

// packByPreference books each job's moves on the most preferred hosts that have room. It books all
// of the moves or none.
//
// The preferred hosts get the smallest VMs first, so that the fewest VMs go to worse hosts. If the
// larger VMs then fit nowhere, they get the preferred hosts instead.
func (p *placer) packByPreference(moves []*Transfer) bool {
	if !slices.ContainsFunc(moves, func(m *Transfer) bool { return m.Job.HasPreferences() }) {
		return false
	}
	booked := len(p.leaving)
	for _, smallestFirst := range []bool{true, false} {
		for _, ofJob := range byJob(moves) {
			if ofJob[0].Job.HasPreferences() {
				p.fillRank(ofJob, Preferred, smallestFirst)
				p.fillRank(ofJob, Ordinary, smallestFirst)
			}
		}
		if p.packAll(unplaced(moves)) {
			return true
		}
		p.unbookSince(booked)
	}
	return false
}

// fillRank books as many of one job's moves as fit on the sound hosts of that rank or a better one.
func (p *placer) fillRank(moves []*Transfer, worst Preference, smallestFirst bool) {
	job := moves[0].Job
	suits := func(n *node) bool {
		return n.Open() && job.Preferences.of(n.Host) <= worst && n.Health == Sound && !n.isLastResort()
	}
	if job.KeepsEven {
		for _, ofRack := range groupBy(unplaced(moves), func(m *Transfer) *rack { return p.node(m.From).rack }) {
			home := p.node(ofRack[0].From).rack
			p.fill(ofRack, func(n *node) bool { return n.rack == home && suits(n) }, smallestFirst, p.tryLevel)
		}
	}
	p.fill(unplaced(moves), suits, smallestFirst, func(chosen []*Transfer) bool {
		return job.KeepsEven && worst == Preferred && p.tryLevel(chosen) || p.tryBalance(chosen) || p.searchForPacking(chosen)
	})
}

// fill books as many of one job's moves as fit on the allowed hosts. packs books all of its moves, or none.
func (p *placer) fill(moves []*Transfer, allowed func(*node) bool, smallestFirst bool, packs func([]*Transfer) bool) {
	if len(moves) == 0 || !slices.ContainsFunc(p.hosts, allowed) {
		return
	}
	defer p.restrict(allowed)()
	var free fleet.Bytes
	for _, n := range p.hostsIn("") {
		free += max(n.freeFor(moves[0].Job), 0)
	}
	fits := map[*Transfer]bool{}
	for _, m := range slices.SortedStableFunc(slices.Values(moves), func(a, b *Transfer) int { return cmp.Compare(a.VM.Memory, b.VM.Memory) }) {
		free -= m.VM.Memory
		fits[m] = free >= 0 || !smallestFirst
	}
	chosen := filter(moves, func(m *Transfer) bool { return fits[m] })
	if !packs(chosen) {
		p.balance(chosen)
	}
	p.balance(unplaced(moves))
}

// tryLevel books all of the moves, or none. If it can, it gives a host no VM that would take it beyond the
// fill which the hosts will have on average. To balance the links alone would fill every host but the emptiest.
func (p *placer) tryLevel(moves []*Transfer) bool {
	var free, memory fleet.Bytes
	for _, n := range p.hostsIn("") {
		free, memory = free+n.free, memory+n.Memory
	}
	for _, m := range moves {
		free -= m.VM.Memory
	}
	booked, meanFree := len(p.leaving), float64(free)/float64(max(memory, 1))
	for _, spare := range []float64{meanFree, meanFree - levelSlack, 0} {
		moves = p.balanceIf(moves, func(n *node, m *Transfer) bool {
			return float64(n.free-m.VM.Memory) >= spare*float64(n.Memory) && n.canBook(m)
		})
	}
	if len(moves) > 0 {
		p.unbookSince(booked)
	}
	return len(moves) == 0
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
