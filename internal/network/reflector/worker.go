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

// A sendWorker is one goroutine that sweeps over its share of the peers, offering
// each what it lacks of the log. It waits for none of them. Updates that come during
// a sweep go out together in the next, so the busier it is the less each costs.
type sendWorker struct {
	wake chan struct{}

	mu             sync.Mutex
	first, standby []*peer // replaced, never changed

	// The standby peers are served in rounds. These are the sweeping goroutine's.
	next       int
	roundBegan time.Time
}

func newSendWorkers() []*sendWorker {
	workers := make([]*sendWorker, min(runtime.GOMAXPROCS(0), maxSendWorkers))
	for i := range workers {
		workers[i] = &sendWorker{wake: make(chan struct{}, 1)}
	}
	return workers
}

func (r *Reflector) wakeSendWorkers() {
	for _, w := range r.workers {
		wait.Wake(w.wake)
	}
}

func (r *Reflector) sweep(ctx context.Context, w *sendWorker) {
	var since time.Time // when the standby peers began to wait; zero if they do not
	var standbyWait time.Duration
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		case <-timer.C:
		}
		r.gather()
		if since.IsZero() {
			since, standbyWait, w.roundBegan = time.Now(), 0, time.Now()
		}
		w.mu.Lock()
		first, standby := w.first, w.standby
		w.mu.Unlock()

		place := r.log.Load().end()
		for _, p := range first {
			standbyWait += assumedLink.Time(p.offer(newest) * fleet.Bytes(len(r.workers)))
		}
		if wait := min(standbyWait, maxStandbyWait) - time.Since(since); wait > 0 {
			timer.Reset(wait)
			continue
		}
		if w.serveStandby(standby, place) {
			since = time.Time{}
		}
	}
}

// serveStandby goes once round the peers from where it last left off, and reports
// whether it got to the end. It gives way to a new route, which is news to the
// other peers: these have most likely had theirs from the other reflector.
func (w *sendWorker) serveStandby(peers []*peer, place uint64) bool {
	for range peers {
		if len(w.wake) > 0 && time.Since(w.roundBegan) < maxStandbyRound {
			return false
		}
		if w.next++; w.next >= len(peers) {
			w.next, w.roundBegan = 0, time.Now()
		}
		peers[w.next].offer(place)
	}
	return true
}

// gather waits while routes keep coming. A sweep costs about as much for one
// route as for a hundred, and would take the cores from those still on their way.
func (r *Reflector) gather() {
	for start, seen := time.Now(), uint64(0); time.Since(start) < maxGather; time.Sleep(gatherLull) {
		end := r.log.Load().end()
		if end == seen {
			return
		}
		seen = end
	}
}

func (w *sendWorker) add(p *peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case p.Peer.Role == pki.Reflector: // thousands more are waiting behind it
		w.first = slices.Concat([]*peer{p}, w.first)
	case p.Speaker.Standby:
		w.standby = append(slices.Clip(w.standby), p)
	default:
		w.first = append(slices.Clip(w.first), p)
	}
}

func (w *sendWorker) remove(p *peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	gone := func(other *peer) bool { return other == p }
	w.first = slices.DeleteFunc(slices.Clone(w.first), gone)
	w.standby = slices.DeleteFunc(slices.Clone(w.standby), gone)
}
