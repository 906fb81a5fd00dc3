package reflector

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A probe is a part of the log that costs the network as much as some moves' updates, and means nothing.
type probe struct{ from, to uint64 }

// probeIfIdle sends every peer a small probe, unless there has lately been something else to
// measure the network with. It waits a while for the latest probe to be sent.
func (r *Reflector) probeIfIdle(ctx context.Context) {
	_, lastUsed := r.egress.measured()
	r.mu.Lock()
	if time.Since(lastUsed) > probeAfter && time.Since(r.probedAt) > probeAfter {
		r.egress.forgetLimit()
		r.sendProbe(probeMoves)
		r.probedAt = time.Now()
	}
	ctx, cancel := context.WithDeadline(ctx, r.probedAt.Add(maxProbeWait))
	r.mu.Unlock()
	defer cancel()
	r.awaitProbe(ctx)
}

// probeUpTo sends ever larger probes, until they show the wanted pace or the link's limit.
// Large probes delay routes a little, so they are sent only for a job that needs such a pace.
func (r *Reflector) probeUpTo(ctx context.Context, wanted float64) {
	ctx, cancel := context.WithTimeout(ctx, maxLargeProbesWait)
	defer cancel()
	for sent := probeMoves; r.egress.largerProbe(len(r.allPeers()), wanted) >= 2*sent; {
		latest := r.probed.Load()
		if !r.awaitProbe(ctx) {
			return
		}
		larger := r.egress.largerProbe(len(r.allPeers()), wanted)
		r.mu.Lock()
		if larger >= 2*sent && r.probed.Load() == latest { // or another caller has just sent one
			r.sendProbe(larger)
			sent = larger
		}
		r.mu.Unlock()
		r.awaitProbe(ctx)
	}
}

// sendProbe is called under the reflector's lock.
func (r *Reflector) sendProbe(moves int) {
	keepalive, from := evpn.AppendKeepalive(nil), r.log.Load().end()
	r.appendToLog(slices.Repeat(keepalive, moves*updateSize/len(keepalive)))
	r.probed.Store(&probe{from, r.log.Load().end()})
}

// awaitProbe reports whether every peer has been sent the latest probe before ctx ends.
func (r *Reflector) awaitProbe(ctx context.Context) bool {
	latest := r.probed.Load()
	for _, w := range r.workers {
		for latest != nil && w.swept.Load() < latest.to && wait.For(ctx, windowPoll) {
		}
	}
	return ctx.Err() == nil
}

func (e *egress) largerProbe(peers int, wanted float64) (moves int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.largerProbe(peers, wanted, time.Now())
}

// largerProbe is the size in moves of a probe that could show a higher pace, or zero if none is needed.
func (w *window) largerProbe(peers int, wanted float64, now time.Time) (moves int) {
	if peers < manyPeers {
		return 0
	}
	pace := w.pace(peers, now)
	moves = int(min(pace*maxProbeWait.Seconds(), maxProbeMoves))
	if pace >= min(wanted, amplePace) || float64(moves*updateSize) < 2*w.batches.largest {
		return 0
	}
	return moves
}

// skipProbe spares a peer the latest probe once a route waits behind that. The caller holds sending.
func (p *peer) skipProbe() {
	if latest := p.r.probed.Load(); latest != nil && p.sent.Load() == latest.from && p.due() > latest.to {
		p.sent.Store(latest.to)
	}
}
