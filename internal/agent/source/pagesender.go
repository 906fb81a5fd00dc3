package source

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A PageSender is what a copier needs of a pages.Sender, which describes the methods.
type PageSender interface {
	pacedSender
	preparedCopy

	Cold(ctx context.Context, begun func()) error
	Rejoin(context.Context) error
	CatchUp(context.Context) error
	Hot(context.Context) error
	Last(context.Context) error
	WaitAcked(inFlight int) error

	TrailCheck(takes time.Duration)
	CheckTracking(context.Context) error
	CheckPaused(context.Context) error
	CheckRecent(until time.Time) error

	Profile() (precopy.Profile, error)
	UseDeltas(cache fleet.Bytes)
	SendAgain(pages []uint32)
	Passes() int
	Digest() uint64
	Close()
}

// A DirtyCounter is what a copier needs of a memory.Tracker.
type DirtyCounter interface {
	Dirtied() (fleet.Bytes, error)
	Close()
}

// An allocator is what a copier needs of a memory.Region.
type allocator interface {
	Allocated() (fleet.Bytes, error)
}
