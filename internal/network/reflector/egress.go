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
	speed    speedometer
	sweeping int // workers
}

func (e *egress) beginSweep() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.sweeping == 0 {
		e.speed.resume(time.Now())
	}
	e.sweeping++
}

// serve offers a peer what it is owed, once the network has room.
func (e *egress) serve(p *peer) {
	if !p.isOwed() {
		return
	}
	for !e.hasRoom() {
		time.Sleep(windowPoll)
	}
	// A peer that has not acknowledged its last write may be dead. Its silence would
	// say nothing about the network.
	responsive := p.Delivered()
	sent := p.offer()
	if sent == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	e.speed.add(sent+writeOverhead, now)
	if responsive {
		e.window.add(p, sent+writeOverhead, now)
	}
}

func (e *egress) hasRoom() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.hasRoom(e.speed.rate(), time.Now())
}

// endSweep has the last worker count the time that the end of its sweep takes to arrive, unless
// there is more to send. Without that, a thin link would seem faster by all that fits in its queue.
func (e *egress) endSweep(moreToSend func() bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.sweeping == 1 && !moreToSend() && e.window.hasTail(time.Now()) {
		e.mu.Unlock()
		time.Sleep(windowPoll)
		e.mu.Lock()
		e.speed.add(0, time.Now())
	}
	e.sweeping--
}

// measured returns the link's speed, and when it was last in use.
func (e *egress) measured() (fleet.Rate, time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.speed.rate(), e.speed.at
}
