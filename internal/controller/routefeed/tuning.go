package routefeed

import "time"

// All of these are guesses.
const (
	// While every reflector is down, the whole fleet is without sessions. A round then serves
	// the destinations of moves first, and 4,000 hosts take about half a minute.
	roundInterval = 250 * time.Millisecond
	hostsPerRound = 32

	// maxParallelRights is how many hosts are told of a change of virtual IPs at a time.
	maxParallelRights = 128

	// callTimeout is how long a destination that does not answer holds up a grant for its move.
	callTimeout = time.Second

	// unnoticedCut is how far behind a host that has a session can be: a session's hold time, and some to spare.
	unnoticedCut = 15 * time.Second
)
