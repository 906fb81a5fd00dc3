package modelled

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// What a modelled host is like. journal/modelled-hosts.md compares it with a real one.
const (
	// VCPUs is what a host of 64 cores offers.
	VCPUs   = 1024
	linkMTU = 9000

	// launchTime is how long a keeper and its stand-in take to start.
	launchTime = 20 * time.Millisecond

	// A move has as many threads as channels. Together they find dirty pages at scanRate, and check
	// the whole memory at rereadRate. Each rate is four times one thread's measured rate
	// (move/precopy/tuning.go).
	channels   = 4
	scanRate   = 6_000_000 * fleet.MBps
	rereadRate = 25_000 * fleet.MBps

	// A profile has a point at firstProfilePoint, and then at twice as long until profileTime.
	firstProfilePoint, profileTime = 16 * time.Millisecond, 256 * time.Millisecond
)

// How finely a move is modelled. Finer costs more timers. All are guesses.
const (
	stripes = 16

	// A pass sends in chunks that take this long at its rate. A chunk is at least one batch.
	bulkChunkTime = 20 * time.Millisecond
	hotChunkTime  = 2 * time.Millisecond
	batch         = 256 * fleet.KiB

	// A pass that this machine wakes late makes up for at most catchUpTime, as a socket's buffer would.
	catchUpTime = 10 * time.Millisecond

	// A wait of under shortestSleep is left out, since Go's timers would stretch it to a millisecond.
	shortestSleep = 300 * time.Microsecond

	// probeEvery is the longest that a move counts pages without hearing from its destination.
	probeEvery = 200 * time.Millisecond
)

// Sharing the machine. journal/control-delay.md has each one's gain.
const (
	// The racks leave controlPlaneShare of the cores to the daemons that would have machines of their own.
	controlPlaneShare = 0.25

	// timerSlack lets one wake-up serve the timers of many agents.
	timerSlack = time.Millisecond
)

// A rack's process. All are guesses.
const (
	threadsPerRack = 2

	// gcPercent is low because a hundred heaps could each grow by that much.
	gcPercent = 50

	// portsTimeout bounds the wait for a dead agent's ports.
	portsTimeout = time.Minute
)
