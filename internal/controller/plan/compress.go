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

// spreadParts returns the part of its uplink that the source of each flow that spreads should
// have: an equal part, but no less than its cores can keep up with.
func spreadParts(flows []*flow) (part func(*flow) fleet.Rate) {
	counted := map[*node]bool{}
	sources := map[*link]fleet.Rate{}
	for _, f := range filter(flows, (*flow).spreads) {
		if !counted[f.from] {
			counted[f.from] = true
			sources[f.path[sourceUplink]]++
		}
	}
	return func(f *flow) fleet.Rate {
		uplink := f.path[sourceUplink]
		return max(uplink.rate/sources[uplink], f.profile.Compression.FullRate(), minStartFraction*f.rate)
	}
}

// copiesCold reports whether the flow should make its first pass on its source's part, and claim
// what it needs only for its hot pages.
func (f *flow) copiesCold(part func(*flow) fleet.Rate) bool {
	return f.spreads() && f.Stage <= Copying && !f.prepared && part(f) < f.need() && f.staysClean(part(f))
}

// topUpTo offers the flow what its source lacks of a multiple of its part, as far as that is
// available. A source's first flow is offered at least what it needs, unless it can do without.
func (f *flow) topUpTo(part func(*flow) fleet.Rate, times, available fleet.Rate) {
	rate := times * part(f)
	if f.from.out.given == 0 && !f.copiesCold(part) {
		rate = max(rate, f.need())
	}
	if more := min(rate-f.from.out.given, available); more > 0 {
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
		r.speed *= fleet.Rate(r.profile.Compression.Gain(wire[r.from]))
	}
}

// compressed is what so much of the VM's memory takes on the wire, if its source has cores to spare.
func (m *Transfer) compressed(memory fleet.Bytes) fleet.Bytes {
	return scale(memory, 1/m.profile.Compression.Gain(0))
}
