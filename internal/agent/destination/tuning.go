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

// The quota of each other host. Both are guesses, at several times the VMs that a host runs.
const (
	// maxUnstagedLinks take about 50 MiB at worst.
	maxUnstagedLinks = 256

	// A host that made failing offers to 4,000 others would then cause 2,000 reads of the store a second.
	failedOfferBurst      = 128
	failedOffersPerSecond = 0.5
)

// listedDiscards is how many discarded moves a status names. It is several times the VMs of a
// host. The outcome of a move that has dropped off the list waits for its source.
const listedDiscards = 128

// catchUpTimeout is how long a move's report waits for the guest to take the frames of its pause. It is
// five times the default max_silence, and is all that a hung guest adds to its move.
const catchUpTimeout = 250 * time.Millisecond

// redirectTime is how soon after the resume the first frames of the pause are taken to have arrived. It is a guess.
const redirectTime = 5 * time.Millisecond

// Taking a domain. All are guesses.
const (
	// layoutSlack is how much more than a domain's memory its blocks may be. QEMU rounds their sizes up.
	layoutSlack = 1 << 20

	// A new QEMU's memory is searched for a marker again after firstMarkerLook, and then ever more rarely.
	firstMarkerLook, lastMarkerLook = time.Millisecond, 100 * time.Millisecond

	// loadFailureWait is how long libvirt has to say why a new QEMU has ended.
	loadFailureWait = 3 * time.Second
)

// maxDevices bounds a domain's device state, as the size of a message does for any other.
const maxDevices = 64 << 20
