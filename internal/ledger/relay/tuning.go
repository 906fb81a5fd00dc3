package relay

import (
	"time"

	"github.com/tallowmere/ferry/internal/boundary"
)

// hostQuota keeps one host from taking all of maxRelayed. An agent has a connection to each
// of up to five members, and some may be left over from before a cut.
var hostQuota = boundary.Quota{AtOnce: 16, PerSecond: 100, Burst: 500}

// No promise depends on these numbers, and all are guesses.
const (
	// dialTimeout bounds a direct connection, and allows for one lost SYN.
	dialTimeout = 2 * time.Second

	// relayTimeout bounds a connection through a relay: one dial to it, and one from it.
	relayTimeout = 2*dialTimeout + time.Second

	// callLifetime is how long a call shows that its caller can reach this host.
	callLifetime = 10 * time.Second

	// directRetryInterval is how often a host that uses a relay tries the direct path again.
	directRetryInterval = 2 * time.Second

	// maxRelayed is how many connections one node relays. It is enough for 25 racks of
	// 40 hosts, with three members.
	maxRelayed = 3000
)
