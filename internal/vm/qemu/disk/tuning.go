package disk

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/limits"
)

// StallLimit is how long any work waits for storage that answers nothing.
const StallLimit = limits.Storage

// PollTime is how long a call waits for the storage before it returns a Busy error. The guest
// writes to its memory meanwhile, and a pause may have to carry that, so it is short.
const PollTime = time.Millisecond

const (
	// outcomeLifetime is how long the outcome of an errand counts as news. Whoever wants
	// it asks again within one pass.
	outcomeLifetime = time.Second

	// An image keeps the marks of the latest maxMarks VMs that were made on it. They fit in
	// the 4 KiB that ext4 has for all of a file's attributes.
	maxMarks   = 64
	markLength = 16

	// signatureLength is how much of a mark says which file it was made for: 30 bits.
	signatureLength = 6

	// maxNote is longer than any move's ID.
	maxNote = 1 << 10

	// maxLayers bounds an image and its backing files, and so ends a chain that is a loop.
	maxLayers = 8

	// maxTable is the first-level table of a 32 TiB qcow2 image. With maxLayers, it keeps
	// the device state under a keeper's limit.
	maxTable = 512 << 10

	// maxUnread blocks fit in the list that a keeper leaves to the next, which takes no room until it is used.
	// A pause can add two for each request in the guest's queues, of 256 for each CPU.
	maxUnread = 1 << 16

	// strayPollInterval is how often a keeper asks whether the last one's calls have ended. It is a guess.
	strayPollInterval = 50 * time.Millisecond

	// readRetryInterval is how often a read that fails in a pause is tried again.
	readRetryInterval = 5 * time.Millisecond

	// workers is how many requests are served at once. QEMU's NBD client never has
	// more than 16 outstanding.
	workers = 16

	// nudgeAfter is how long a reply must have been the last before QEMU is nudged, and half of how long
	// it can be kept from the guest. It is a guess, above the latency of healthy storage.
	nudgeAfter = 2 * time.Millisecond

	// maxRequest is the size of each worker's buffer. QEMU splits larger requests.
	// It is NFS's largest transfer, so a larger one would save nothing there.
	maxRequest = 1 << 20

	// lockTimeout is how long a booting guest waits for the lock on its image. It is a
	// guess at how long the keeper of a VM that was just deleted takes to exit.
	lockTimeout  = 2 * time.Second
	lockInterval = 20 * time.Millisecond
)

// shareProbeLimit is how long a share may take to answer before it counts as stalled. It is a guess, well within StallLimit.
const shareProbeLimit = 2 * time.Second
