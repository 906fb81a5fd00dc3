package plan

import (
	"cmp"
	"slices"
)

// A move may be planned into room that other VMs have yet to leave. The move is then in a later
// wave than those VMs' moves. A move waits only for earlier waves, so no two moves can wait for
// each other.

// inWaves groups moves by wave, the earliest first. Within a wave, those that may join their spread group come last.
func inWaves(moves []*Transfer) [][]*Transfer {
	sorted := slices.SortedStableFunc(slices.Values(moves), func(a, b *Transfer) int {
		return cmp.Or(cmp.Compare(a.Wave, b.Wave), strictestFirst(a, b))
	})
	return groupBy(sorted, func(m *Transfer) int { return m.Wave })
}

func strictestFirst(a, b *Transfer) int {
	return cmp.Or(trueFirst(!a.joinsItsGroup(), !b.joinsItsGroup()), trueFirst(!a.Overrides.SharesHost, !b.Overrides.SharesHost))
}

// freesRoom reports whether a plan may count on the move's VM leaving its host. A job that copies
// ahead moves nothing, but is admitted as its drain will be, with the extra moves made.
func (m *Transfer) freesRoom() bool { return mustFinish(m) || m.MakesRoom && m.Job.Bystanders != nil }

// vacate frees the room that the booked moves leave behind, for moves of later waves.
func (p *placer) vacate() {
	for _, m := range filter(p.leaving, (*Transfer).freesRoom) {
		from := p.node(m.From)
		from.book(&m.VM, -1)
		from.vacated.memory += m.VM.Memory
		from.vacated.vcpus += m.VM.Guest.CPUs
		from.wave = max(from.wave, m.Wave+1)
		if m.VM.MustSpread() {
			p.waves[m.VM.Group] = max(p.waves[m.VM.Group], m.Wave+1)
		}
	}
	p.leaving = nil
}

// waveAt is the wave of the move, if it is booked on the host now.
func (p *placer) waveAt(m *Transfer, to *node) (wave int) {
	if m.Stage != Queued {
		return 0
	}
	if to.free-to.vacated.memory < m.VM.Memory || max(to.freeVCPUs-to.vacated.vcpus, 0) < m.VM.Guest.CPUs {
		wave = to.wave
	}
	if !m.VM.MustSpread() || p.waves[m.VM.Group] <= wave {
		return wave
	}
	for _, h := range to.rack.hosts { // any order
		if (h == to.Host || m.VM.Policy.SpreadRacks) && h.Groups[m.VM.Group] > 0 {
			return p.waves[m.VM.Group]
		}
	}
	return wave
}

// Unplace takes away the move's destination.
func (m *Transfer) Unplace() {
	m.Requeue()
	m.To, m.Wave = "", 0
}
