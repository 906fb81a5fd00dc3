package reflector

import (
	"maps"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A drop says that the table has forgotten its tombstones up to a sequence. prune.go says why that is safe.
type drop struct {
	sequence uint32
	place    uint64 // in the log, after which there is no route that they end
}

// dropTombstones forgets the tombstones that the ledger has dropped, and has the peers told. The caller holds mu.
func (r *Reflector) dropTombstones() {
	dropped := r.registry.dropped
	if dropped > 0 {
		maps.DeleteFunc(r.registry.vms, func(_ location.Key, rec record) bool { return rec.host == "" && rec.sequence <= dropped })
		for _, tombstone := range r.routes.table.TombstonesUpTo(dropped) {
			r.routes.table.Forget(tombstone)
			r.routes.file(tombstone, false)
		}
	}
	r.dropped.Store(&drop{dropped, r.log.Load().end()})
	r.wakeSendWorkers()
}

// isForgotten reports whether a route is of a VM whose tombstone has been dropped. The caller holds mu.
func (r *Reflector) isForgotten(route location.Route) bool {
	if r.registry.dropped == 0 || route.Sequence > r.registry.dropped {
		return false
	}
	_, held := r.routes.table.Get(route.Key)
	return !held && r.registry.vms[route.Key].host == ""
}

func (p *peer) lacksDropped() bool {
	drop := p.r.dropped.Load()
	return p.dropped.Load() != drop.sequence && p.Speaker.Ferry && p.caughtUp.Load() && p.sent.Load() >= drop.place
}

// sendDropped reports false if send would not take the news. The caller holds sending.
func (p *peer) sendDropped(send sendFunc) bool {
	drop := p.r.dropped.Load() // first, so that it is no newer than the one that is checked
	if !p.lacksDropped() {
		return true
	}
	if !send(evpn.AppendMark(nil, evpn.Dropped, uint64(drop.sequence))) {
		return false
	}
	p.dropped.Store(drop.sequence)
	return true
}
