package pipe

const (
	// frameSize is a little more than a unix socket holds, so that one read empties the hypervisor's.
	frameSize = 256 << 10

	// maxAnswer is far more than QEMU's return path carries at once.
	maxAnswer = 4 << 10

	// maxGreeting holds two definitions of a domain, and two more for each of hundreds of snapshots.
	maxGreeting = 16 << 20
)

// MaxUnread is what a destination lets wait in its channel: a millisecond at 10 Gb/s. QEMU takes what it has
// written for sent, so whatever waits on the way when it pauses the guest adds to the pause.
const MaxUnread = 1 << 20
