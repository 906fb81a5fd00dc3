package confirm

import (
	"time"

	"github.com/tallowmere/ferry/internal/network/liveness"
)

const (
	// UnheardFor is how long a host's agent and its kernel must have been silent before it is passed
	// over. It is a guess: longer than an agent's restart or a link's flap, and shorter than a reboot.
	UnheardFor = 10 * time.Second

	// roundTimeout is how long endpoints get to confirm routes before they are said to lag. It is
	// twice what they are promised to need.
	roundTimeout = time.Second

	// roundsAtOnce lets a check begin its round at once beside one other. Further checks share the next.
	roundsAtOnce = 2

	// watchInterval is how often Watch looks for silent hosts while it has none. It is a guess.
	watchInterval = time.Second

	// probeTimeout gives a probing host a second for the call itself.
	probeTimeout = liveness.Window + time.Second

	// probeRounds is how often a fence's probe is tried before the fence is refused. It is a guess.
	probeRounds = 3

	// maxProbed is how many silent hosts one check probes: 25 racks, and 16,000 sockets on each prober.
	maxProbed = 1000

	// The probers of all checks under way share triesPerCheck connections, but each prober tries each silent
	// host at least fewestTries times. At 16 tries each, checking a rack beside a dead rack would
	// open 28,000 sockets. Watch makes the full number of tries.
	triesPerCheck = 4000
	fewestTries   = 2

	// proberStride is how many hosts apart the checks that run side by side look for their probers.
	proberStride = 41

	// otherRacksProbing is how many racks lend a prober, besides the silent hosts' own. It is a guess.
	otherRacksProbing = 3

	// pushInterval is how often a silent host's kernel is sent its routes, and so how long it may use old
	// ones once its link is back. A round is followed by a rest of restPerPush times its length, if that is
	// longer. One call carries payloadsPerCall, and pushesAtOnce hosts are served together. All are guesses.
	pushInterval    = 100 * time.Millisecond
	restPerPush     = 2
	payloadsPerCall = 256
	pushesAtOnce    = 16

	// maxFed is how many hosts one check gives their routes to. Later checks go on with the others.
	maxFed = 128
)
