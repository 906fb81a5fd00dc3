package plan

import (
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps the links full of short moves: those that are over almost before the
// controller can hear of it and grant the next, as most prepared moves are. Their shares are a window of bytes, like
// TCP's, and TCP divides each link among them.

// short reports whether the flow would send all that it has within grantAhead.
func (f *flow) short() bool {
	return !f.demanding() && f.cost.Bytes() <= f.rate.In(grantAhead)
}

// grantShortFlows gives short flows their whole paths, for as long as the links would
// otherwise run dry within grantAhead.
func grantShortFlows(flows []*flow) {
	for _, f := range flows {
		f.path.promise(f.promised())
	}
	for _, f := range flows {
		if f.next.Rate >= f.rate || f.Stage < Staged || f.Stage == Converging || !f.short() || f.copiesAtHosts() >= maxShortCopiesPerHost {
			continue
		}
		f.path.promise(-f.promised())
		if f.LagRate == 0 && f.wouldRunDry() {
			f.next.Finish = true
			f.take(f.rate)
		}
		f.path.promise(f.promised())
	}
}

// promised is what the flow's share lets it send within grantAhead. A flow that lags is
// taken to fill its share: if the hosts are slow, more flows would only make them slower.
func (f *flow) promised() fleet.Bytes {
	switch {
	case f.Stage == Converging && !f.demanding():
		return 0
	case f.LagRate > 0:
		return f.taken.In(grantAhead)
	}
	return min(f.toSend(f.cost), f.next.Rate.In(grantAhead))
}

// wouldRunDry reports whether every link of the flow's path either has the rate to spare, or
// may be overbooked and has been promised too little.
func (f *flow) wouldRunDry() bool {
	for _, l := range f.path {
		spare := l.rate-l.given >= f.rate-f.taken
		mayOverbook := !l.exact && (l.limit > l.rate || f.critical)
		if !spare && (!mayOverbook || l.promised >= l.rate.In(grantAhead)) {
			return false
		}
	}
	return true
}

func (p *path) promise(b fleet.Bytes) {
	for _, l := range p {
		l.promised += b
	}
}
