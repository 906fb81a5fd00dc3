package destination

import "time"

// No promise about safety depends on these numbers, and both are guesses.
const (
	// acceptRetryInterval is the rest after the listener fails, as when the agent
	// is out of file descriptors.
	acceptRetryInterval = 100 * time.Millisecond

	// overdueInterval is how often an adopted copy asks the ledger what to do, and
	// how often the ledger is told of a declined pause or an abort until it has taken note.
	overdueInterval = 100 * time.Millisecond
)

// maxDiskLease bounds how long a source can have a staged copy keep its disk open.
const maxDiskLease = time.Minute
