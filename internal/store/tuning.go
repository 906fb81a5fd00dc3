package store

import (
	"time"

	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/fleet"
)

// How much a member does for one caller. See journal/boundary.md.
var (
	// hostQuota leaves three quarters of the routine queue to the other hosts. Its rate is
	// a guess at twice what 60 moves a second ask of one host.
	hostQuota = boundary.Quota{AtOnce: 16, PerSecond: 500, Burst: 2000}

	// viewerQuota is a guess at what a few commands ask, each with a stream of its own.
	viewerQuota = boundary.Quota{AtOnce: 16, PerSecond: 20, Burst: 200}

	// viewerListQuota is a part of that. A list holds thousands of records in memory at once.
	viewerListQuota = boundary.Quota{AtOnce: 1, PerSecond: 20, Burst: 200}
)

// historyStep is how much the database may grow before older history is dropped, however recent. It is twice what
// the hosts of 120,000 VMs write after a new incarnation, and four minutes of the most that one host can write.
var historyStep = 256 * fleet.MiB

const (
	// maxUntrustedRequestBytes holds two versions of a VM's record with a very long command line,
	// or of each of a host's usual records.
	maxUntrustedRequestBytes = 256 << 10
)

// How much a member does for hosts at once. No promise about safety depends on these
// numbers. See journal/whole-fleet.md.
const (
	// A handshake costs a member about half a millisecond, so hosts' handshakes take
	// at most half a core. The burst lets a few racks connect without waiting.
	hostHandshakesPerSecond = 1000
	hostHandshakeBurst      = 100

	// maxHandshakeWait is half of the time that a client allows for a handshake.
	maxHandshakeWait = 5 * time.Second

	// maxRoutineCalls is enough writes to share each sync of the disk, and few enough
	// that a write for a move waits only milliseconds behind them in Raft's log.
	maxRoutineCalls = 64

	// A call takes the place of one more for every recordsPerPlace that it names, so at
	// most 256 records are ahead of a move's.
	recordsPerPlace = 4

	// maxUrgentCalls is a guess at more calls than a drain's moves make at one instant.
	maxUrgentCalls = 256

	// maxCallWait is half of the time that an agent allows for a call.
	maxCallWait = time.Second
)
