package reflector

import (
	"context"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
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

// A batchMeter remembers the largest writes that the link has lately carried. Where packets and not
// bytes set the time, a small write takes as long as a large one, and so understates the link.
type batchMeter struct {
	bytes, writes float64 // forgotten as a speedometer forgets
	at            time.Time

	largest   float64 // bytes in a write
	seconds   float64 // that each such write took
	largestAt time.Time
}

// add takes in writes that have arrived, and the speed that has been measured with them.
func (b *batchMeter) add(bytes fleet.Bytes, writes int, speed fleet.Rate, now time.Time) {
	kept := math.Exp(-now.Sub(b.at).Seconds() / speedMemory.Seconds())
	b.bytes, b.writes, b.at = kept*b.bytes+float64(bytes), kept*b.writes+float64(writes), now
	if speed == 0 || b.writes < minBatchWrites {
		return
	}
	size := b.bytes / b.writes
	seconds := size / float64(speed)
	if size >= sameBatch*b.largest && float64(bytes) >= sameBatch*size*float64(writes) || seconds > slowerWrites*b.seconds || now.Sub(b.largestAt) > batchMemory {
		b.largest, b.seconds, b.largestAt = size, seconds, now
	}
}

// rate is the link's speed with the largest writes, if those are no quicker than the latest.
func (b *batchMeter) rate(latest fleet.Rate) fleet.Rate {
	if b.largest == 0 || latest == 0 {
		return latest
	}
	return max(latest, fleet.Rate(b.largest/max(b.seconds, b.bytes/b.writes/float64(latest))))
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

func (r api) Pace(ctx context.Context, req *reflectorv1.PaceRequest) (*reflectorv1.PaceResponse, error) {
	r.probeIfIdle(ctx)
	r.probeUpTo(ctx, req.Wanted)
	peers := len(r.allPeers())
	if peers == 0 {
		return &reflectorv1.PaceResponse{}, nil
	}
	return &reflectorv1.PaceResponse{MovesPerSecond: r.egress.pace(peers), Peers: uint32(peers)}, nil
}
