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
	usualDevices = 2 << 20

	// takenAtOnce is how many pages of the first pass make one of the engine's. Each costs a round trip.
	takenAtOnce = 4096

	// maxUntaken is how much of ROMs and video memory may wait for the link.
	maxUntaken = 4 << 20
)

// These keep a QEMU that needs no leave from its pause. See journal/relay.md.
const (
	// smallestRecord is that of a page of zeros.
	smallestRecord = 9

	// heldPages are still in QEMU while it is held. It pauses once the rest would take a millisecond,
	// and these would take that at 16 GB/s, five times the best that was measured.
	heldPages = 4096

	// QEMU measures its rate when it ends a section, over rateWindow or more. Once it has been held up,
	// it ends one within brakePages or brakeBytes: those empty its own buffer, with 64 pages to spare.
	rateWindow = 105 * time.Millisecond
	brakePages = 5000
	brakeBytes = 512 << 10

	// QEMU writes 1 to 2.2 GB/s to a relay that does not hold it up. So a caller that reads at nearMemorysRate
	// gains little from having QEMU forget that.
	nearMemorysRate = 1000 * fleet.MBps

	// QEMU's socket holds widestBuffer in most of its first pass, and lastBuffer after the hold. Near the hold it
	// has between narrowestBuffer, which is the kernel's least, and widestHeldBuffer. A wider one costs fewer
	// wake-ups, but must be held sooner: up to one part in heldShare of the memory before the end.
	heldShare        = 4
	widestHeldBuffer = 128 << 10
	widestBuffer     = 2 << 20
	narrowestBuffer  = 4608
	lastBuffer       = 256 << 10

	// It holds shortPassBuffer from a pass of under shortPass pages until one of longPass. Each pass is
	// an event for libvirt, which would otherwise be hundreds behind when the guest is paused.
	shortPassBuffer     = 16 << 10
	shortPass, longPass = 64, 1024
)
