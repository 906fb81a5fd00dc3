package stream

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// No promise about safety depends on these numbers. Those without a measurement
// are guesses that have held up in the lab.

// Links.
const (
	// helloTimeout bounds connecting, the TLS handshake and the Hello together.
	helloTimeout = 2 * time.Second

	// A host that has sent no heartbeat for heartbeatTimeout is taken for dead or
	// frozen. A paused VM does not wait for that.
	heartbeatInterval = 200 * time.Millisecond
	heartbeatTimeout  = 1500 * time.Millisecond

	// The same for a link that is patient. A minute outlasts a switch's failover, and a
	// stall of either agent.
	patientInterval = 2 * time.Second
	patientTimeout  = time.Minute

	// longestRetransmitTimeout is how soon a connection works again after its path has
	// healed. Left to itself, TCP would wait for up to as long again as the cut lasted.
	longestRetransmitTimeout = time.Second

	// maxQueued is more messages than a whole handover sends. A message is repeated
	// until it is answered, so one that finds the queue full can be dropped.
	maxQueued = 16
)

// Channels.
const (
	// A channel's widest window holds two round trips of data plus its slack. The first
	// pass needs slack for a sender that waits for a CPU: on a busy machine it ran at
	// 1,135MB/s with hotSlack, and at 1,210 with bulkSlack. Hot pages go stale in a queue.
	bulkSlack     = 3 * time.Millisecond
	hotSlack      = time.Millisecond
	minWideWindow = 128 * fleet.KiB

	// A channel gets its whole share until the queue on its path is this long. The first
	// pass gives way sooner than hot pages, so they have priority even in one queue.
	// See journal/plain-switches.md.
	bulkQueueTarget = time.Millisecond
	hotQueueTarget  = 2 * time.Millisecond

	// minWindow holds two writes of more than a jumbo frame each. The receiver would
	// delay its acknowledgement of less.
	minWindow = 32 * fleet.KiB

	// baseRoundTripLifetime is how long a path that has become longer is taken for a queue.
	baseRoundTripLifetime = 30 * time.Second

	// Switches hold the first pass back on purpose, so it must not retransmit what is
	// only queued. Inside a pause, a lost packet cannot wait for the usual 200ms.
	bulkRetransmitTimeout = 200 * time.Millisecond
	HotRetransmitTimeout  = 8 * time.Millisecond

	// resizeWindowEvery is about one round trip of a path with a queue. Resizing before each write
	// would take 4% of a source's time.
	resizeWindowEvery = time.Millisecond

	// A reader that expects bulk sleeps until gatheredBytes have arrived, which is three batches, or
	// for gatherTime. That is longer than a channel waits for its turn at the pacer, as one of four.
	gatheredBytes = 720 << 10
	gatherTime    = 8 * time.Millisecond

	// readBufferSize saves a system call for seven of every eight TLS records.
	readBufferSize = 128 << 10
)

// Dead paths. See journal/dead-flows.md.
const (
	// connectEvery is how long a connection may take before one from another port is tried beside it.
	connectEvery = 200 * time.Millisecond

	// Each connection is looked at every watchFlowEvery, and TCP probes an idle one every keepAliveInterval.
	watchFlowEvery    = 200 * time.Millisecond
	keepAliveInterval = time.Second

	// A connection is dialled again once nothing has been answered for so long. A link must be back within
	// heartbeatTimeout. A channel waits longer, since switches hold its first pass back on purpose.
	deadLinkAfter    = 150 * time.Millisecond
	deadChannelAfter = 550 * time.Millisecond

	// That wait doubles with each replacement, up to longestRedialPatience.
	longestRedialPatience = 8 * time.Second

	// These keep a host from filling another's memory or descriptors by dialling again and again.
	maxUnread = 16 << 20
	maxOffers = 8

	// retiredSocketLifetime is longer than the other host takes to leave a connection too.
	retiredSocketLifetime = 5 * time.Second
)

// Probes. See journal/sick-hosts.md.
const (
	// A probe sends for probeTime at most, which should outlast a host's wait for a CPU.
	probeTime = 400 * time.Millisecond

	// A burst takes probeBurstTime at the wanted rate, within these bounds. The least is more than a
	// shaper lets through at once.
	probeBurstTime               = 4 * time.Millisecond
	minProbeBurst, maxProbeBurst = 256 * fleet.KiB, fleet.MiB
	probeBlockSize               = 32 * fleet.KiB

	// On a busy path, a probe's window allows probeHeadroom times the wanted rate.
	probeHeadroom = 4
)
