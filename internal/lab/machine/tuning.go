package machine

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// All of these are guesses. No verdict depends on them.
const (
	// BootTimeout bounds each stage of starting a lab. It is there to name what is
	// stuck, so it is generous even for a busy machine.
	BootTimeout = 5 * time.Minute

	// leastDriveSize is a node's room for all but local disks. An image takes only what is written.
	leastDriveSize = 16 * fleet.GiB

	// statusTimeout bounds an agent's answer to Status.
	statusTimeout = 3 * time.Second

	// modelledHostsAskedAtOnce keeps thousands of such requests from timing each other out.
	modelledHostsAskedAtOnce = 16

	// vmAnswerTimeout bounds one request of AskVM, whose callers ask again.
	vmAnswerTimeout = 250 * time.Millisecond

	// domainLookInterval is how often the lab checks that each QEMU of libvirt's is still alive.
	domainLookInterval = 50 * time.Millisecond

	// logTailLines is how much of a daemon's log follows an error.
	logTailLines = 5
)

// comparedAtOnce is how much of each memory is read at a time, which fits a core's cache.
const comparedAtOnce = 128 << 10
