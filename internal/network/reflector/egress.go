package reflector

import (
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An egress is the reflector's link, which all workers share. It holds their writes to
// its window, and measures how fast they get through.
type egress struct {
	mu       sync.Mutex
	window   window
	lastUsed time.Time
}

// serve offers a peer what it is owed, once the network has room.
func (e *egress) serve(p *peer) {
	if !p.isOwed() {
		return
	}
	for !e.hasRoom() {
		time.Sleep(windowPoll)
	}
	sent := p.offer()
	if sent == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lastUsed = time.Now()
	e.window.add(p, sent+writeOverhead, e.lastUsed)
}

func (e *egress) hasRoom() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.hasRoom(time.Now())
}

// hasTail reports whether the end of a sweep is still on its way. Watching that arrive measures
// a link whose sweeps are too small to fill the window.
func (e *egress) hasTail() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.hasTail(time.Now())
}

// isBehind reports whether the link has lately been working off a queue.
func (e *egress) isBehind() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.window.lastQueued) < behindFor
}

// measured returns the link's speed, and when it was last in use.
func (e *egress) measured() (fleet.Rate, time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.speed.rate(), e.lastUsed
}
