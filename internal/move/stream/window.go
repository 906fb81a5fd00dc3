package stream

import (
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A window decides how many bytes a channel may have in flight. TCP fills whatever
// it is given, and what the path cannot carry at once waits in a switch's queue. If
// the switch has only one queue, tenants' packets and other VMs' pauses wait behind it.
//
// While the queue is short, the window is wide, so that the link stays busy when the
// sender has to wait for a CPU. As the queue grows the window closes, until the channel
// gets exactly its share when the queue is at its target. Shares that add up to more
// than a link can carry therefore leave a queue only a little over the target, and
// each move loses the same part of its share.
//
// The rule keeps no state, so it suits a move that lasts for 50ms, and the window
// opens again as soon as the queue has gone. That makes it harmless on switches with
// priorities, where the first pass is held back on purpose: the window closes only
// while enough is queued to keep the link busy anyway.
type window struct {
	path   fleet.Rate    // the channel's part of the whole path
	slack  time.Duration // how much more than a round trip of the path the widest window holds
	target time.Duration // how long a queue the channel accepts
}

// size is the window of a channel that has been granted share. Its round trip is base
// when the queues are empty, and latest now.
func (w window) size(share fleet.Rate, base, latest time.Duration) fleet.Bytes {
	widest := max(w.path.In(2*base+w.slack), minWideWindow)
	queued := latest - base
	if share == 0 || queued <= 0 {
		return widest
	}
	allowed := time.Duration(float64(w.target) * float64(w.target) / float64(queued))
	return min(max(share.In(base+allowed), minWindow), widest)
}

// baseRoundTrips remembers the shortest round trip to each host. A connection that
// opens during a drain would otherwise take the queue for part of the path, and add
// a queue of its own on top.
type baseRoundTrips struct {
	mu     sync.Mutex
	byHost map[netip.Addr]roundTrip // at most one for each host of the fleet
}

type roundTrip struct {
	took time.Duration
	at   time.Time
}

// knownRoundTrips is shared by all the moves of this host.
var knownRoundTrips baseRoundTrips

// shortest takes in one connection's shortest round trip to a host, and returns the
// shortest that any has seen lately.
func (b *baseRoundTrips) shortest(host netip.Addr, seen roundTrip) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if known, ok := b.byHost[host]; ok && known.took < seen.took && seen.at.Sub(known.at) < baseRoundTripLifetime {
		return known.took
	}
	if b.byHost == nil {
		b.byHost = map[netip.Addr]roundTrip{}
	}
	b.byHost[host] = seen
	return seen.took
}
