package endpoint

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// hearDropped forgets the tombstones that every reflector has dropped. One reflector's word is
// not enough: another's session may still be carrying a route that they end.
func (l *link) hearDropped(body []byte) error {
	mark, err := evpn.DecodeMark(body)
	if err != nil {
		return err
	}
	l.dropped.Store(uint32(mark))
	dropped := uint32(mark)
	for _, other := range l.links {
		dropped = min(dropped, other.dropped.Load())
	}
	if dropped == 0 {
		return nil
	}
	for _, tombstone := range l.copyTable().TombstonesUpTo(dropped) {
		if err := l.forget(tombstone); err != nil {
			return fmt.Errorf("forget %s: %w", tombstone, err)
		}
	}
	return nil
}

// forget holds the lock for one tombstone at a time, since a VM's pause may be waiting for it.
func (e *Endpoint) forget(tombstone location.Route) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.forgotten = max(e.forgotten, tombstone.Sequence)
	if lasting, ok := e.installer.(LastingInstaller); e.table.Forget(tombstone) && ok {
		return lasting.Forget(tombstone.Key)
	}
	return nil
}

// mayBeForgotten reports whether a forgotten tombstone may have ended a route. Such a route must
// come in its session's order, since a datagram can be held up for any time. The caller holds mu.
func (e *Endpoint) mayBeForgotten(r location.Route) bool {
	_, held := e.table.Get(r.Key)
	return !held && r.Sequence <= e.forgotten
}
