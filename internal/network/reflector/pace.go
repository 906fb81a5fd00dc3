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

// A speedometer measures how fast a worker sends while it has something to send. It forgets
// as time passes, so a new sweep outweighs those of a moment ago.
type speedometer struct {
	bytes, seconds float64
	at             time.Time
}

func (s *speedometer) add(bytes fleet.Bytes, took time.Duration, now time.Time) {
	kept := math.Exp(-now.Sub(s.at).Seconds() / speedMemory.Seconds())
	s.bytes = kept*s.bytes + float64(bytes)
	s.seconds = kept*s.seconds + took.Seconds()
	s.at = now
}

// addTime makes what was last sent have taken longer.
func (s *speedometer) addTime(took time.Duration) { s.seconds += took.Seconds() }

func (s *speedometer) rate() fleet.Rate {
	if s.seconds == 0 {
		return 0
	}
	return fleet.Rate(s.bytes / s.seconds)
}

// movesPerSecond is the rate of moves at which a sweep over so many peers takes targetSweep.
// If one route alone takes longer than that, it is the rate at which each has a sweep to itself.
func movesPerSecond(speed fleet.Rate, peers int) float64 {
	perPeer := float64(speed) / float64(peers)
	batched := (perPeer - writeOverhead/targetSweep.Seconds()) / updateSize
	return max(batched, perPeer/(writeOverhead+updateSize))
}

func (r api) Pace(ctx context.Context, _ *reflectorv1.PaceRequest) (*reflectorv1.PaceResponse, error) {
	r.probeIfIdle(ctx)
	pace, _ := r.measure()
	return &reflectorv1.PaceResponse{MovesPerSecond: pace}, nil
}

// measure returns the pace of the slowest worker, or zero if none has sent anything, and
// how long ago any of them last did.
func (r *Reflector) measure() (pace float64, age time.Duration) {
	var paces []float64
	age = fleet.Forever
	for _, w := range r.workers {
		w.mu.Lock()
		speed := w.speed
		peers := len(w.first) + len(w.standby)
		w.mu.Unlock()
		if peers > 0 && speed.rate() > 0 {
			paces = append(paces, movesPerSecond(speed.rate(), peers))
			age = min(age, time.Since(speed.at))
		}
	}
	if len(paces) == 0 {
		return 0, age
	}
	return slices.Min(paces), age
}

// probe costs the network as much as the updates of probeMoves moves, and means nothing.
var probe = slices.Repeat(evpn.AppendKeepalive(nil), probeMoves*updateSize/len(evpn.AppendKeepalive(nil)))

// probeIfIdle sends every peer a probe, unless there has lately been something else to
// measure the network with. It waits a while for the latest probe to be sent.
func (r *Reflector) probeIfIdle(ctx context.Context) {
	_, idle := r.measure()
	r.mu.Lock()
	if idle > probeAfter && time.Since(r.probedAt) > probeAfter {
		r.appendToLog(probe)
		r.probed = r.log.Load().end()
		r.probedAt = time.Now()
	}
	place := r.probed
	ctx, cancel := context.WithDeadline(ctx, r.probedAt.Add(maxProbeWait))
	r.mu.Unlock()
	defer cancel()

	for _, w := range r.workers {
		for w.swept.Load() < place && wait.For(ctx, windowPoll) {
		}
	}
}
