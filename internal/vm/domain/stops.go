package domain

import "github.com/tallowmere/ferry/internal/vm/libvirt"

// A stopWatcher tells from QEMU's events who has stopped a guest during one attempt to send it. It
// does no I/O and reads no clock.
//
// The migration's own stop is followed at once by the switchover. A guest that powers off or panics
// says so before its stop. Any other stop is the operator's, unless the keeper has asked for it.
type stopWatcher struct {
	halted     bool // the guest is stopped
	switching  bool // QEMU has come to its own pause
	ended      bool // the migration has, and so stops nothing any more
	guestEnded bool // the guest has powered off or panicked

	// streamIsCut is set by the caller if it cuts the stream of a running guest. Otherwise, a stop
	// just before the migration fails may be QEMU's own, as when a disk cannot be flushed.
	streamIsCut bool

	// earlyStops and lateStops count the stops before and after the migration's end. A late stop
	// matters only if libvirt also takes it for part of the move. Otherwise the job is over, and
	// the stop may belong to a snapshot that has been waiting.
	earlyStops, lateStops, pausesInJob int

	last libvirt.QEMUEvent
}

// pausedInJob stands for libvirt's own event that it has paused the guest for a migration.
const pausedInJob libvirt.QEMUEvent = "paused in the job"

// hear reports whether the event shows that a command has stopped the guest.
func (w *stopWatcher) hear(event libvirt.QEMUEvent) (byCommand bool) {
	switch event {
	case libvirt.GuestPoweredOff, libvirt.GuestPanicked:
		w.guestEnded = true
	case libvirt.GuestStopped:
		if w.halted = true; w.ended {
			w.lateStops++
		} else {
			w.earlyStops++
		}
		byCommand = w.stoppedLateInJob()
	case pausedInJob:
		w.pausesInJob++
		return w.stoppedLateInJob() && !w.guestEnded
	case libvirt.GuestResumed:
		w.halted = false
	case libvirt.PassBegan:
		byCommand = w.halted && !w.switching
	case libvirt.SwitchingOver:
		w.switching, byCommand = true, w.last == libvirt.PassBegan // QEMU had no need to stop the guest
	case libvirt.MigrationCompleted:
		w.switching, w.ended = true, true
	case libvirt.MigrationFailed:
		w.ended, byCommand = true, w.halted && !w.switching && w.streamIsCut
	case libvirt.MigrationCancelled: // which can come between QEMU's own stop and its switchover
		w.ended = true
	default:
		return false
	}
	w.last = event
	return byCommand && !w.guestEnded
}

func (w *stopWatcher) stoppedLateInJob() bool { return w.lateStops > 0 && w.pausesInJob > w.earlyStops }

// isSuspendedAfter reports whether the events that a dead keeper has missed show that an operator
// wants the guest suspended. libvirt resumes a guest once when its migration fails, and any later
// resume is the operator's.
func isSuspendedAfter(missed []libvirt.QEMUEvent) (suspended bool) {
	w := stopWatcher{streamIsCut: true}
	for _, event := range missed {
		if event == libvirt.GuestStopped && w.ended {
			return false // libvirt's own state shows that suspend, or the resume that has followed it
		}
		suspended = w.hear(event) || suspended
	}
	return suspended
}
