// Package limits is the table of how long each step of a move may take.
//
// A step that exceeds its limit aborts the attempt, with the VM running on its source, and the
// controller tries again. No promise about safety depends on these numbers. They are guesses, far
// above what a step takes on a loaded host, because a slow step is not a fault.
//
// Three steps are not in the table. The VM's policy limits the pause (package precopy). The first
// pass is limited by its rate: the controller cancels a move that is too slow, and the source
// aborts a move that would miss its deadline. A source that has released its VM waits without a
// limit: see Doubt.
package limits

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The steps, in the order in which a move takes them.
const (
	// Open is how long a source waits for the store to record the move. It outlasts two elections.
	Open = 4 * time.Second

	// Stage is how long a source waits for the destination to have a copy. It outlasts the
	// destination's own waits for room and for its storage, and Launch.
	Stage = 90 * time.Second

	// Launch is how long a destination waits for a staged copy's keeper and hypervisor to start.
	// The slowest of 5,117 launches took 0.9 s.
	Launch = 15 * time.Second

	// Storage is how long either host waits for storage that answers nothing. It is longer than a
	// hiccup, and shorter than an NFS server's failover.
	Storage = 10 * time.Second

	// DiskCheck is how long a source waits to hear whether the destination can use the VM's disk.
	DiskCheck = 2 * Storage

	// Cut is how long a move that adds to an earlier one's copy waits for its path to work again, until
	// its hot passes. Starting over takes a new hypervisor and a comparison of both memories, for which
	// a path that flaps may never work long enough.
	Cut = 8 * time.Second

	// StalledPass is how long a hot pass may send nothing. Its VM may be throttled meanwhile.
	StalledPass = 20 * time.Second

	// Hold is how long a keeper tries to have its guest take the frames that came before the pause.
	// It allows for finding, one after another, that the guest reads nothing from several queues.
	Hold = 30 * time.Second

	// Hypervisor is how long a keeper waits for each answer of its hypervisor. A stand-in pauses in
	// 0.2 ms, and QEMU's device state takes 8 ms.
	Hypervisor = 2 * time.Second

	// Keeper is how long an agent waits for each answer of a keeper, unless the outcome must be
	// known. It outlasts a keeper that waits twice for its hypervisor, as in a pause that fails.
	Keeper = 2*Hypervisor + time.Second

	// Doubt is how long a source that has released its VM waits for the destination, before it
	// shows the VM as in doubt. The source goes on waiting, because the VM may be running on the
	// destination.
	Doubt = 2 * time.Second
)

// Reopen is how long a destination may take to ready its copy after a pause was called off. It
// may have to start another hypervisor, and read the whole memory.
func Reopen(memory fleet.Bytes) time.Duration {
	const slowestReading = 250 * fleet.MBps
	return 10*time.Second + slowestReading.Time(memory)
}
