package reflector

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// maxLanes is where more lanes stopped shortening a sweep: see journal/reflector.md.
const maxLanes = 8

// A lane is one goroutine that sweeps over its share of the peers, offering each
// what it lacks of the log. It waits for none of them. Updates that come during
// a sweep go out together in the next, so the busier it is the less each costs.
type lane struct {
	wake chan struct{}

	mu    sync.Mutex
	peers []*peer // the most urgent first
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
		signal(l.wake)
	}
}

func (l *lane) run(ctx context.Context) {
	var peers []*peer
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		l.mu.Lock()
		peers = append(peers[:0], l.peers...)
		l.mu.Unlock()
		for _, p := range peers {
			p.offer()
		}
	}
}

func (l *lane) add(p *peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, _ := slices.BinarySearchFunc(l.peers, p, func(a, b *peer) int { return a.rank() - b.rank() })
	l.peers = slices.Insert(l.peers, at, p)
}

func (l *lane) remove(p *peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peers = slices.DeleteFunc(l.peers, func(other *peer) bool { return other == p })
}

// signal wakes whoever waits on c, which holds one token, now or later.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
