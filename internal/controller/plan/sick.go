package plan

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps VMs off hosts that have failed lately or are slow, for as long as sound hosts
// have the room and the links to take them in time.

// Health says how far a host is to be avoided.
type Health int

const (
	Sound   Health = iota
	Suspect        // it has failed once, or is slow
	Failing        // it has failed again

	tooBusy // is added for a host that would make the move miss its deadline
)

// reluctance says how strongly the move should avoid the host. The host with the least reluctance
// wins, however long the plan takes. pathBusy is the seconds that the path's busiest link needs,
// including the move's bytes.
func (p *placer) reluctance(m *Transfer, to *node, path *path, bytes fleet.Bytes, pathBusy float64) Health {
	allowed := partialFill * m.Job.Deadline.Seconds()
	if !p.someAreSick || m.Job.Ahead || pathBusy <= allowed {
		return to.Health
	}
	// A sound host's measured rate may reflect only its sources, so it is taken at its word.
	busy := func(l *link) float64 { return float64(l.backlog+bytes) / float64(l.rate) }
	leaving := max(busy(path[sourceLink]), busy(path[sourceUplink]), busy(path[jobLimit]))
	arriving := max(busy(path[destinationUplink]), busy(path[destinationLink]))
	if to.Health != Sound {
		arriving = max(arriving, to.in.busyFor(bytes))
	}
	if arriving > max(leaving/partialFill, allowed) {
		return to.Health + tooBusy
	}
	return to.Health
}

// leaveSickHosts gives each queued move to an unsound host a healthier destination, if there is
// one.
func (p *placer) leaveSickHosts(moves []*Transfer) {
	booked := len(p.leaving)
	hasRoomNow := func(to *node, m *Transfer) bool { return to.canBook(m) && p.waveAt(m, to) == 0 }
	for _, m := range moves {
		if to := p.nodes[m.To]; to != nil && to.Health != Sound && m.Stage == Queued && !m.awaitsExtraMoves() && !p.mayUseSpare(m, to) {
			wave := m.Wave
			p.unbook(m)
			if best := p.bestHost(m, 1, hasRoomNow); best != nil && best.Health != to.Health {
				to, wave = best, 0
			}
			p.book(m, to)
			m.Wave = wave
		}
	}
	p.leaving = p.leaving[:booked] // which had these moves already
}

// mayUseSpare reports whether the host has kept the VM's memory, and has not failed too often to be trusted with it.
func (p *placer) mayUseSpare(m *Transfer, to *node) bool {
	return to != nil && to.Name == m.SpareAt && to.Health != Failing
}

// packOnSoundHosts books all of the moves on sound hosts that can take them in time, or none.
func (p *placer) packOnSoundHosts(moves []*Transfer) bool {
	defer p.restrict(func(n *node) bool { return n.Health == Sound })()
	booked := len(p.leaving)
	fitsNowhere := func(m *Transfer) bool { return !p.fitsSomewhere(m) }
	if !p.tryBalance(moves) && (slices.ContainsFunc(moves, fitsNowhere) || !p.searchForPacking(moves)) {
		return false
	}
	for _, m := range moves {
		if path := p.pathOf(m); p.reluctance(m, p.node(m.To), &path, 0, path.busyFor(0)) != Sound {
			p.unbookSince(booked)
			return false
		}
	}
	return true
}
