package qemu

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// No promise about safety depends on these numbers. The measurements are in
// journal/qemu.md, and a number without one is a guess that has held up in the lab.

// What QEMU is expected to add to a move's silence, until package allowance knows better.
const (
	// deviceTime was measured by BenchmarkQEMUHandover, in package keeper.
	deviceTime = 8 * time.Millisecond

	// emulatedWarmUp is how long the emulator was measured to take to translate all of
	// Linux's code between a request and its reply.
	emulatedWarmUp = 30 * time.Millisecond
)

// Watching a guest.
const (
	// longestWarmUp is how soon after its arrival a guest must answer promptly, or its warm-up is not measured.
	longestWarmUp = time.Second

	// lookInterval is how often the keeper looks at a warm-up, and brings the witness up to date.
	lookInterval = 20 * time.Millisecond
)

// QEMU's own migration.
const (
	// outgoingBuffer, which the kernel doubles, holds the head of a migration and a quarter of
	// the smallest ROMs. QEMU waits for the pause only if the ROMs do not fit.
	outgoingBuffer = 32 << 10

	// incomingBuffer holds the whole of an ordinary guest's state.
	incomingBuffer = 1 << 20

	// setupPollTime is how long one PreparePause waits for QEMU to set its migration up.
	setupPollTime = 500 * time.Microsecond
)

// Pausing and resuming.
const (
	// drainPollTime is how long one PreparePause waits for the guest to take its frames.
	drainPollTime = time.Millisecond

	// The rest after a hold that was let go is as long as the hold, up to longestRest.
	longestRest = time.Second

	// headStart is how long a resumed guest has the largest scheduler weight. With 80 ms
	// of that on crowded cores, median silences fell from 81 and 63 ms to 48 and 49.
	headStart = 100 * time.Millisecond

	// firstCodeSize is more code than one emulated CPU translates before Linux answers.
	firstCodeSize = 4 * fleet.MiB
)

// The disk.
const (
	// directDelay is how long a disk stays on the served path after a move, so that the switch
	// does not add to the silence of a pause. A switch that failed is tried again after
	// directRetryInterval.
	directDelay         = time.Second
	directRetryInterval = 30 * time.Second

	// probesPerLayer is how many reads QEMU 7.2 makes, in its main loop, to find the alignment of a file that it opens.
	probesPerLayer = 2

	// holdLease is how long requests stay held for a switch if the keeper is called away.
	holdLease = 100 * time.Millisecond

	// A request that failed is tried again after as long as the storage has been failing, but
	// within these bounds.
	firstDiskRetry = 10 * time.Millisecond
	lastDiskRetry  = time.Second

	// faultLifetime is how long after an error the storage is taken to be failing still.
	faultLifetime = 2 * lastDiskRetry

	// maxDelegatedCalls is how many system calls the keeper makes for QEMU at
	// once. QEMU has that many threads for its disk.
	maxDelegatedCalls = 64
)

// Starting QEMU, and its output.
const (
	// probeTimeout bounds QEMU's building of an empty machine.
	probeTimeout = 10 * time.Second

	// logSize bounds QEMU's errors, which are kept in memory.
	logSize = 256 << 10

	// tailSize is enough of those, or of the console, for the end of a kernel's panic.
	tailSize = 1 << 10
)

// kvmEntryTime is how long after a resume KVM has to refuse a guest, before the guest counts as having run. It is a guess.
const kvmEntryTime = 10 * time.Millisecond
