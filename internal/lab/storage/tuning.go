package storage

import "time"

// All are guesses.
const (
	// ServiceTime is what each read takes besides its time on the links, as on a Ceph cluster of SSDs.
	ServiceTime = time.Millisecond

	// readTimeout fails the reads of a host that is cut off, as a soft mount does.
	readTimeout = time.Minute

	largestRead     = 1 << 20
	mostReadsAtOnce = 64 // of one file
)
