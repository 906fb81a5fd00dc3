package relay

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// These bound what a stream can make an agent hold. Each is far more than any QEMU needs.
const (
	maxMemory  = 16 << 40
	maxBlocks  = 4096
	maxDevices = 60 << 20 // a link's message takes 64 MiB
)

const (
	// readSize stays in a core's cache.
	readSize = 256 << 10

	// usualDevices spares a pause the growing of its buffer. A q35 machine has about 400 kB.
	usualDevices = 1 << 20

	// takenAtOnce is how many pages of QEMU's first pass make one pass of Ferry's engine. Each of
	// the engine's passes costs a round trip.
	takenAtOnce = 4096

	// maxUntaken is how much of ROMs and video memory may wait for the link.
	maxUntaken = 4 << 20
)

// These keep a QEMU that does not wait for switchover-ack from pausing too soon. See
// journal/relay.md.
const (
	// smallestRecord is the size of the record for a page of zeros.
	smallestRecord = 9

	// heldPages is how many pages QEMU has yet to send while it is held. QEMU pauses once the rest
	// would take a millisecond. These pages would take that long at 16 GB/s, five times the best
	// rate that was measured.
	heldPages = 4096

	// QEMU measures its rate when it ends a section, over rateWindow or more. After it has been
	// held up, QEMU ends a section within brakePages or brakeBytes, which empty its own buffer with
	// 64 pages to spare.
	rateWindow = 105 * time.Millisecond
	brakePages = 5000
	brakeBytes = 512 << 10

	// QEMU writes 1 to 2.2 GB/s to a relay that does not hold it up. If the caller will read at
	// nearMemorysRate or more, lowering QEMU's measured rate gains little, so the relay does not
	// rest.
	nearMemorysRate = 1000 * fleet.MBps

	// QEMU's socket holds widestBuffer in most of its first pass, and lastBuffer after the hold. Near the hold it
	// has between narrowestBuffer, which is the kernel's least, and widestHeldBuffer. A wider one costs fewer
	// wake-ups, but must be held sooner: up to one part in heldShare of the memory before the end.
	heldShare        = 4
	widestHeldBuffer = 128 << 10
	widestBuffer     = 2 << 20
	narrowestBuffer  = 4608
	lastBuffer       = 256 << 10

	// QEMU's socket shrinks to shortPassBuffer after a pass of under shortPass pages, until a pass
	// reaches longPass pages. Each pass is an event for libvirt, which would otherwise be hundreds
	// of events behind when the guest is paused.
	shortPassBuffer     = 16 << 10
	shortPass, longPass = 64, 1024
)
