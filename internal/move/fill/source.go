package fill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pace"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Source is one move's side of its fills: one for its first pass, and one for each catch-up.
// It is safe for concurrent use.
type Source struct {
	// Dial opens a connection that closes when ctx ends.
	Dial func(ctx context.Context) (Conn, error)

	// MayBeLocal means that the move has brought disks to its destination.
	MayBeLocal bool

	pace              pace.Pacer // of shared storage
	read, saved, wire atomic.Int64
	left              atomic.Int64 // pages that are neither answered for nor taken by the wire

	mu        sync.Mutex // also guards the fills
	changed   wait.News
	latencies latencies
	current   *Fill
}

// Limit caps the reads of shared storage. At zero, as at first, there are none.
func (s *Source) Limit(rate fleet.Rate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rate != s.pace.Rate() {
		s.pace.Set(rate)
		s.changed.Tell()
	}
}

// Saved counts the memory that has not had to be sent.
func (s *Source) Saved() fleet.Bytes { return fleet.Bytes(s.saved.Load()) }

// Wire counts the bytes that the fills have sent.
func (s *Source) Wire() fleet.Bytes { return fleet.Bytes(s.wire.Load()) }

// Left is the memory that could still be read.
func (s *Source) Left() fleet.Bytes { return fleet.Bytes(s.left.Load()) * page }

// Latency is that of shared storage in the last moments, or zero if that has not been read. Of a
// storage that has stalled, it is how long the fill has waited.
func (s *Source) Latency() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || s.current.stopped {
		return 0
	}
	switch l := &s.current.lanes[shared]; {
	case l.ordered > 0 && time.Since(l.heardAt) > latencyLasts:
		return time.Since(l.heardAt)
	case time.Since(l.heardAt) < latencyLasts:
		return l.depth.latest
	}
	return 0
}

// Report describes all the fills so far.
func (s *Source) Report() trace.Fill {
	s.mu.Lock()
	defer s.mu.Unlock()
	return trace.Fill{Read: fleet.Bytes(s.read.Load()), Saved: s.Saved(), Latency: s.latencies.quantile(0.5), LatencyP99: s.latencies.quantile(0.99)}
}
