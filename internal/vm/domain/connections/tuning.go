package connections

import "time"

const (
	// resendEvery is a third of the shortest time for which the kernel keeps a connection that is in use. The
	// kernel does not tell of an entry that it merely keeps for longer.
	resendEvery = 10 * time.Second

	// longestEntry is how long the kernel keeps an idle TCP connection by default.
	longestEntry = 5 * 24 * time.Hour

	// batchSize is how many entries go into one message.
	batchSize = 1000

	// eventBuffer holds about 10,000 events. If more come at once, the next resend makes up for them.
	eventBuffer = 8 << 20

	// fullShare is how much of the destination's table may be in use before it takes no more entries. It is a guess.
	fullShare = 0.75
)
