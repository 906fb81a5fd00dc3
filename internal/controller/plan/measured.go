package plan

import (
	"github.com/tallowmere/ferry/internal/fleet"
)

// A LinkName is one direction of a host's link, or of a rack's uplink.
type LinkName struct {
	Owner      string
	Uplink, In bool
}

// AsMeasured returns a copy of the fleet whose links carry pages at those rates, unless that is more than is
// configured. All other links carry their full rates.
func (f Fleet) AsMeasured(rates map[LinkName]fleet.Rate) Fleet {
	measured, hostLinks := make(Fleet, len(f)), map[string]fleet.Rate{}
	for name, h := range f { // any order
		measured[name] = new(*h)
		measured[name].ShortIn, measured[name].ShortOut = Shortfall{}, Shortfall{}
		hostLinks[h.Rack] += h.CopyLink()
	}
	for _, h := range measured { // any order
		if h.Uplink == 0 && rates[LinkName{h.Rack, true, false}]+rates[LinkName{h.Rack, true, true}] > 0 {
			h.Uplink = hostLinks[h.Rack] // which limits nothing, but can fall short
		}
	}
	n := newNetwork(measured)
	for _, name := range n.names {
		h, node := measured[name], n.node(name)
		short := func(l *link, name LinkName) float64 {
			if rate := rates[name]; 0 < rate && rate < l.rate && l.wire > 0 {
				return float64(1 - rate/l.rate)
			}
			return 0
		}
		h.ShortIn = Shortfall{Link: short(node.in, LinkName{name, false, true}), Uplink: short(node.rack.in, LinkName{h.Rack, true, true})}
		h.ShortOut = Shortfall{Link: short(node.out, LinkName{name, false, false}), Uplink: short(node.rack.out, LinkName{h.Rack, true, false})}
	}
	return measured
}
