package reflector

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// maxLanes sweep 4,000 peers in about 15 ms.
	maxLanes = 8

	// A sweep starts after a lull in new routes, or after maxGather.
	lull      = 2 * time.Millisecond
	maxGather = 40 * time.Millisecond

	// A standby peer is served once the others' bytes would have left on a link of
	// this rate, or after maxYield. For one move that is no wait at all. In a burst
	// it keeps the second copies from halving the speed of the first, and costs
	// nothing when the other reflector is gone, since the link was busy anyway.
	assumedLink = 10 * fleet.Gbit
	maxYield    = 250 * time.Millisecond

	// A new route interrupts the standby peers' round, unless that is this old.
	maxRound = 150 * time.Millisecond
)

// A lane is one goroutine that sweeps over its share of the peers, offering each
// what it lacks of the log. It waits for none of them. Updates that come during
// a sweep go out together in the next, so the busier it is the less each costs.
type lane struct {
	wake chan struct{}

	mu             sync.Mutex
	first, standby []*peer // replaced, never changed

	// The standby peers are served in rounds. These are the sweeping goroutine's.
	next       int
	roundBegan time.Time
}

func newLanes() []*lane {
	lanes := make([]*lane, min(runtime.GOMAXPROCS(0), maxLanes))
	for i := range lanes {
		lanes[i] = &lane{wake: make(chan struct{}, 1)}
	}
	return lanes
}

func (r *Reflector) wakeLanes() {
	for _, l := range r.lanes {
		wait.Wake(l.wake)
	}
}

func (r *Reflector) sweep(ctx context.Context, l *lane) {
	var since time.Time // when the standby peers began to wait; zero if they do not
	var yield time.Duration
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		case <-timer.C:
		}
		r.gather()
		if since.IsZero() {
			since, yield, l.roundBegan = time.Now(), 0, time.Now()
		}
		l.mu.Lock()
		first, standby := l.first, l.standby
		l.mu.Unlock()

		place := r.log.Load().end()
		for _, p := range first {
			yield += assumedLink.Time(p.offer(newest) * fleet.Bytes(len(r.lanes)))
		}
		if wait := min(yield, maxYield) - time.Since(since); wait > 0 {
			timer.Reset(wait)
			continue
		}
		if l.serveStandby(standby, place) {
			since = time.Time{}
		}
	}
}

// serveStandby goes once round the peers from where it last left off, and reports
// whether it got to the end. It gives way to a new route, which is news to the
// other peers: these have most likely had theirs from the other reflector.
func (l *lane) serveStandby(peers []*peer, place uint64) bool {
	for range peers {
		if len(l.wake) > 0 && time.Since(l.roundBegan) < maxRound {
			return false
		}
		if l.next++; l.next >= len(peers) {
			l.next, l.roundBegan = 0, time.Now()
		}
		peers[l.next].offer(place)
	}
	return true
}

// gather waits while routes keep coming. A sweep costs about as much for one
// route as for a hundred, and would take the cores from those still on their way.
func (r *Reflector) gather() {
	for start, seen := time.Now(), uint64(0); time.Since(start) < maxGather; time.Sleep(lull) {
		end := r.log.Load().end()
		if end == seen {
			return
		}
		seen = end
	}
}

func (l *lane) add(p *peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case p.Peer.Role == pki.Reflector: // thousands more are waiting behind it
		l.first = slices.Concat([]*peer{p}, l.first)
	case p.Speaker.Standby:
		l.standby = append(slices.Clip(l.standby), p)
	default:
		l.first = append(slices.Clip(l.first), p)
	}
}

func (l *lane) remove(p *peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	gone := func(other *peer) bool { return other == p }
	l.first = slices.DeleteFunc(slices.Clone(l.first), gone)
	l.standby = slices.DeleteFunc(slices.Clone(l.standby), gone)
}
