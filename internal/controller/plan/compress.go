package plan

import "github.com/tallowmere/ferry/internal/fleet"

// This file is what compression changes in a plan. Shares and links count bytes on the wire, and
// moves count bytes of memory. A source can compress only as fast as its cores allow, so a thin
// uplink carries the most memory when every source has a part of it. Whether a move can keep its
// VM's policy is still judged as if nothing were compressed: cores may be short when it matters.

// spreads reports whether the flow gains from leaving part of its uplink to other sources.
func (f *flow) spreads() bool {
	return f.profile.Compression.Pays() && f.path[sourceUplink].wire > 0 && !f.demanding()
}

// spreadParts returns the flows that spread, and the part of its uplink that each one's source
// should have: an equal part, but no less than its cores can keep up with.
func spreadParts(flows []*flow) (spreading []*flow, part func(*flow) fleet.Rate) {
	spreading = filter(flows, (*flow).spreads)
	counted := map[*node]bool{}
	sources := map[*link]fleet.Rate{}
	for _, f := range spreading {
		if !counted[f.from] {
			counted[f.from] = true
			sources[f.path[sourceUplink]]++
		}
	}
	return spreading, func(f *flow) fleet.Rate {
		uplink := f.path[sourceUplink]
		return max(uplink.rate/sources[uplink], f.profile.Compression.FullRate(), minStartFraction*f.rate)
	}
}

// topUpTo offers the flow what its source lacks of a rate, as far as that is available. The
// source's first flow is offered at least what it needs.
func (f *flow) topUpTo(rate, available fleet.Rate) {
	given := f.path[sourceLink].given
	if given == 0 {
		rate = max(rate, f.need())
	}
	if more := min(rate-given, available); more > 0 {
		f.topUp(more)
	}
}

// compressSpeeds turns the speeds of some runs on the wire into speeds through memory.
func compressSpeeds(sending []*run) {
	compressing := filter(sending, func(r *run) bool { return r.profile.Compression.Pays() })
	wire := map[*node]fleet.Rate{}
	for _, r := range compressing {
		wire[r.from] += r.speed
	}
	for _, r := range compressing {
		compression := r.profile.Compression
		compression.Vector = compression.Vector && !r.to.LacksVectorCodecs
		r.speed *= fleet.Rate(compression.Gain(wire[r.from]))
	}
}

// compressed is what so much of the VM's memory takes on the wire, if its source has cores to spare.
func (m *Transfer) compressed(memory fleet.Bytes) fleet.Bytes {
	return scale(memory, 1/m.profile.Compression.Gain(0))
}
