package reflector

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file measures how many moves a second the reflector can tell all its peers of. The
// controller lets no more VMs than that be handed over.

// A speedometer measures a link. It forgets as time passes, so a new sweep outweighs those of
// a moment ago.
type speedometer struct {
	bytes, seconds float64
	at             time.Time
}

// add takes in bytes that have arrived. If no queue stood behind them, then the sender and not
// the link set their speed. The link is then believed to be as fast as it was, up to
// maxUnprovenSpeed times what has been seen.
func (s *speedometer) add(bytes fleet.Bytes, took time.Duration, queued bool, now time.Time) {
	if !queued {
		took = max(min(took, s.rate().Time(bytes)), took/maxUnprovenSpeed)
	}
	kept := math.Exp(-now.Sub(s.at).Seconds() / speedMemory.Seconds())
	s.bytes = kept*s.bytes + float64(bytes)
	s.seconds = kept*s.seconds + took.Seconds()
	s.at = now
}

func (s *speedometer) rate() fleet.Rate {
	if s.seconds == 0 {
		return 0
	}
	return fleet.Rate(s.bytes / s.seconds)
}

// A provenLimit is the speed at which a link last worked off a long queue. A shaper lets a burst through
// at once, and on a very thin link a whole sweep fits in that. Such a sweep says nothing of the next.
type provenLimit struct {
	speed fleet.Rate
	at    time.Time

	// The arrivals that have had a queue behind them without a break.
	arrivals int
	bytes    fleet.Bytes
	took     time.Duration
}

func (l *provenLimit) add(bytes fleet.Bytes, took time.Duration, queued bool, now time.Time) {
	if queued {
		l.arrivals, l.bytes, l.took = l.arrivals+1, l.bytes+bytes, l.took+took
	}
	switch {
	case !queued:
		*l = provenLimit{speed: l.speed, at: l.at}
	case l.arrivals >= minWindowWrites && l.took >= provingQueue:
		*l = provenLimit{speed: fleet.Rate(float64(l.bytes) / l.took.Seconds()), at: now}
	}
}

// rate is zero if there is no proof. It creeps up, since only more moves can show that the link has recovered.
func (l *provenLimit) rate(now time.Time) fleet.Rate {
	if l.speed == 0 {
		return 0
	}
	return l.speed * fleet.Rate(math.Exp2(now.Sub(l.at).Seconds()/limitDoubling.Seconds()))
}

// movesPerSecond is the rate of moves at which a sweep over so many peers takes targetSweep.
// If one route alone takes longer than that, it is the rate at which each has a sweep to itself.
func movesPerSecond(speed fleet.Rate, peers int) float64 {
	perPeer := usableSpeed * float64(speed) / float64(peers)
	batched := (perPeer - writeOverhead/targetSweep.Seconds()) / updateSize
	return max(batched, perPeer/(writeOverhead+updateSize))
}

func (r api) Pace(ctx context.Context, _ *reflectorv1.PaceRequest) (*reflectorv1.PaceResponse, error) {
	r.probeIfIdle(ctx)
	peers := len(r.allPeers())
	if peers == 0 {
		return &reflectorv1.PaceResponse{}, nil
	}
	return &reflectorv1.PaceResponse{MovesPerSecond: r.egress.pace(peers), Peers: uint32(peers)}, nil
}

// probe costs the network as much as the updates of probeMoves moves, and means nothing.
var probe = slices.Repeat(evpn.AppendKeepalive(nil), probeMoves*updateSize/len(evpn.AppendKeepalive(nil)))

// probeIfIdle sends every peer a probe, unless there has lately been something else to
// measure the network with. It waits a while for the latest probe to be sent.
func (r *Reflector) probeIfIdle(ctx context.Context) {
	_, lastUsed := r.egress.measured()
	r.mu.Lock()
	if time.Since(lastUsed) > probeAfter && time.Since(r.probedAt) > probeAfter {
		r.egress.forgetLimit()
		r.appendToLog(probe)
		r.probed.Store(r.log.Load().end())
		r.probedAt = time.Now()
	}
	place := r.probed.Load()
	ctx, cancel := context.WithDeadline(ctx, r.probedAt.Add(maxProbeWait))
	r.mu.Unlock()
	defer cancel()

	for _, w := range r.workers {
		for w.swept.Load() < place && wait.For(ctx, windowPoll) {
		}
	}
}

// skipProbe spares a peer the latest probe once a route waits behind that. The caller holds sending.
func (p *peer) skipProbe() {
	if end := p.r.probed.Load(); p.sent.Load()+uint64(len(probe)) == end && p.due() > end {
		p.sent.Store(end)
	}
}
