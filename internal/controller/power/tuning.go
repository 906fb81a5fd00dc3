package power

import "time"

const (
	// If a VM's host cannot run it, maxHostsAskedToBoot others are drawn at random, and have
	// fitHostsTimeout to say whether they could. A mistyped path must not start a QEMU on every
	// host of the fleet. Both figures are guesses.
	maxHostsAskedToBoot = 64
	fitHostsTimeout     = 10 * time.Second

	// maxHostsOfferedDisks bounds how long a restarted VM stays down while its destinations fail. It is a guess.
	maxHostsOfferedDisks = 3

	// maxSourceFailures does the same for a source that answers its polls, and fails to send the disks.
	// With retryInterval, it gives an agent that has just restarted about 5 s. It is a guess.
	maxSourceFailures = 10

	// reconnectTimeout bounds one try at connecting an External VM again. The next poll
	// tries once more. It is a guess.
	reconnectTimeout = time.Second

	// A boot that has no caller to repeat it is tried for persistFor, every retryInterval.
	// That is about how long 4,000 hosts take to report to a store that has restarted.
	persistFor    = 30 * time.Second
	retryInterval = 500 * time.Millisecond

	// maxGrace bounds how long a guest may be given to shut down, since it cannot be moved meanwhile.
	maxGrace = time.Hour

	// diskCopyTimeout is what a restart may take besides, for its local disks. It is a guess.
	diskCopyTimeout = 12 * time.Hour

	// pursuitTimeout bounds the work on one goal, beyond its guest's grace. It is a guess that outlasts any boot.
	pursuitTimeout = 15 * time.Minute
)
