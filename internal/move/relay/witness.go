package relay

import (
	"bytes"
	"cmp"
	"errors"
)

// ErrStoppedBefore means that the migration has found its guest stopped, so the stop is not the move's.
var ErrStoppedBefore = errors.New("the domain was suspended during its move, or its guest has stopped by itself")

const (
	// The device state has a section with the run state that the guest had just before the pause.
	// runStateSection is its name, instance and version, and all but the last byte of a length.
	runStateSection = "\x0bglobalstate\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00"
	longestRunState = len("\x0aprelaunch\x00")
	runStateSize    = len(runStateSection) + longestRunState
)

// A StopWitness tells from a migration's stream whether the migration itself has stopped the guest.
// QEMU records that under the lock with which it stops the guest, so no suspend can come in
// between.
//
// A migration may complete only if it has stopped the guest itself. After a failure, QEMU undoes
// its own stop, and leaves any other stop alone. Ferry and libvirt therefore need to resume a guest
// only if its migration has completed. See journal/bugs/bug-270-a-suspend-just-before-the-pause.md.
type StopWitness struct {
	// Stopped is QEMU's word for a guest that moves while it is paused. The migration must then find it so.
	Stopped string

	tail          []byte // the end of what it has seen
	stoppedBefore bool
}

// See scans the next part of the stream. Only the last run state section counts, because a guest
// can imitate earlier sections.
func (w *StopWitness) See(part []byte) {
	w.tail = append(w.tail, part[:min(len(part), runStateSize)]...)
	w.look(w.tail)
	if w.look(part); len(part) > runStateSize {
		w.tail = append(w.tail[:0], part[len(part)-runStateSize:]...)
	}
	w.tail = w.tail[max(len(w.tail)-runStateSize, 0):]
}

func (w *StopWitness) look(part []byte) {
	for {
		_, rest, found := bytes.Cut(part, []byte(runStateSection))
		if !found || len(rest) < longestRunState {
			return
		}
		expected := cmp.Or(w.Stopped, "running") + "\x00"
		w.stoppedBefore, part = int(rest[0]) != len(expected) || !bytes.HasPrefix(rest[1:], []byte(expected)), rest
	}
}

// Vouch returns ErrStoppedBefore if something else had stopped the guest, and otherwise calls
// noteOwnStop. Call it once the whole stream has been seen. The migration may complete only if
// Vouch succeeds.
func (w *StopWitness) Vouch(noteOwnStop func() error) error {
	if w.stoppedBefore {
		return ErrStoppedBefore
	}
	return noteOwnStop()
}

// Completes reports whether messages on the return path tell QEMU that its migration has completed.
func Completes(messages []byte) bool { return bytes.HasSuffix(messages, []byte(loadedWell)) }
