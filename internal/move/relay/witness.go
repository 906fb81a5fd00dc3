package relay

import (
	"bytes"
	"errors"
)

// ErrStoppedBefore means that the migration has found its guest stopped, so the stop is not the move's.
var ErrStoppedBefore = errors.New("the domain was suspended during its move, or its guest has stopped by itself")

const (
	// The device state has a section with the run state that the guest had just before the pause.
	// runStateSection is its name, instance and version, and all but the last byte of a length.
	runStateSection = "\x0bglobalstate\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00"
	wasRunning      = "\x08running\x00"
	runStateSize    = len(runStateSection) + len(wasRunning)
)

// A StopWitness tells from a migration's stream whether the migration has stopped the guest itself.
// QEMU records that under the lock with which it stops the guest, so no suspend can come in between.
//
// A migration must not complete unless the stop is its own. QEMU undoes its own stop after any
// failure and no other, so Ferry and libvirt need resume a guest only if its migration has completed.
// See journal/bug-270-a-suspend-just-before-the-pause.md.
type StopWitness struct {
	tail          []byte // the end of what it has seen
	stoppedBefore bool
}

// See takes the next part of the stream. The last section counts, since a guest can imitate earlier ones.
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
		if !found || len(rest) < len(wasRunning) {
			return
		}
		w.stoppedBefore, part = !bytes.HasPrefix(rest, []byte(wasRunning)), rest
	}
}

// Vouch fails unless a migration whose whole stream has been seen may complete. See Source.NoteOwnStop.
func (w *StopWitness) Vouch(noteOwnStop func() error) error {
	if w.stoppedBefore {
		return ErrStoppedBefore
	}
	return noteOwnStop()
}

// Completes reports whether messages on the return path tell QEMU that its migration has completed.
func Completes(messages []byte) bool { return bytes.HasSuffix(messages, []byte(loadedWell)) }
