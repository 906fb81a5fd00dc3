package reflector

import (
	"cmp"
	"context"
	"hash/crc32"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A sendWorker is one goroutine that sweeps over its share of the peers, offering each
// what it is owed. It waits for the network, but for no one peer. Updates that come during
// a sweep go out together, so the further behind it is, the less each costs.
type sendWorker struct {
	wake  chan struct{}
	swept atomic.Uint64 // a place in the log up to which every peer has had an offer

	mu             sync.Mutex
	reflectors     []*peer // thousands more are waiting behind each
	first, standby []*peer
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

// sweep serves the standby peers last, because the other reflector serves them first.
func (r *Reflector) sweep(ctx context.Context, w *sendWorker) {
	var duty dutyCycle
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		r.gather()
		w.mu.Lock()
		peers := slices.Concat(w.reflectors, w.first, w.standby)
		w.mu.Unlock()

		began := time.Now()
		place := r.log.Load().end()
		for _, p := range peers {
			if !r.egress.serve(ctx, p) {
				return
			}
		}
		for len(w.wake) == 0 && r.egress.hasTail() {
			if !wait.For(ctx, windowPoll) {
				return
			}
		}
		w.swept.Store(place)
		wait.For(ctx, duty.restAfter(began, time.Now()))
	}
}

// A dutyCycle keeps a worker from sweeping for more than half of its time. A sweep is a packet to every
// peer and an acknowledgement from each, and thousands of those without a break can flood the way back.
type dutyCycle struct {
	excess time.Duration // of time spent sweeping over time spent otherwise
	ended  time.Time     // the last sweep
}

// restAfter takes in a sweep, and returns how long to rest. A short run of sweeps needs no rest.
func (d *dutyCycle) restAfter(began, ended time.Time) time.Duration {
	took := ended.Sub(began)
	left := max(d.excess-began.Sub(d.ended), 0)
	d.excess = min(left+took, maxSweepingRun+took)
	d.ended = ended
	if d.excess <= maxSweepingRun {
		return 0
	}
	return max(min(took, targetSweep-took), 0)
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
	case p.Peer.Role == pki.Reflector:
		w.reflectors = append(w.reflectors, p)
	case p.Speaker.Standby:
		w.standby = insertByRank(w.standby, p)
	default:
		w.first = insertByRank(w.first, p)
	}
}

// rank gives a peer its place in its worker's sweeps. It is the same in every reflector, so that a peer
// which has just missed a route from one reflector gets it from the other half a sweep later. Neighbours
// are served together, but their blocks are shuffled, so that a part of the fleet that fails cannot fill a window.
func rank(peer netip.Addr) uint64 {
	address := peer.As16()
	inBlock := address[15] % neighbours
	address[15] -= inBlock
	return uint64(crc32.ChecksumIEEE(address[:]))*neighbours + uint64(inBlock)
}

func insertByRank(peers []*peer, p *peer) []*peer {
	at, _ := slices.BinarySearchFunc(peers, rank(p.Addr), func(other *peer, wanted uint64) int { return cmp.Compare(rank(other.Addr), wanted) })
	return slices.Insert(peers, at, p)
}

func (w *sendWorker) remove(p *peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	gone := func(other *peer) bool { return other == p }
	w.reflectors = slices.DeleteFunc(w.reflectors, gone)
	w.first = slices.DeleteFunc(w.first, gone)
	w.standby = slices.DeleteFunc(w.standby, gone)
}
