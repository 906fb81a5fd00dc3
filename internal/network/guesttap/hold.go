package guesttap

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// A drain is the progress of the guest in taking the frames that were on their way to it.
//
// An empty TAP proves too little: a reader whose guest has no room keeps what it last read,
// which is one frame in QEMU and a batch in vhost-net. But it then reads no more. So once
// the TAP is empty each queue is sent a marker, and a reader that takes it has kept nothing else.
type drain struct {
	began  time.Time // zero unless Hold has been called
	marked bool
	done   bool
	deaf   queueSet // that are not waited for
}

// A queueSet has a bit for each queue of the guest's TAP.
type queueSet uint64

// Hold keeps the guest's new frames in the port, from now until Release.
func (t *TAP) Hold() {
	if !t.drain.began.IsZero() {
		return
	}
	t.steerByHash() // which may wait for the lock on network devices, so no frame is held yet
	t.drain.began = time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.released = false
	t.state.flow.Or(holding)
}

// steerByHash lets a marker name its queue. QEMU undoes it whenever its guest chooses how many
// queues to use, and doing it again may then reorder a flow whose frames wait in the TAP.
func (t *TAP) steerByHash() {
	if len(t.queues) > 1 {
		_ = unix.IoctlSetPointerInt(t.queues[0], unix.TUNSETSTEERINGEBPF, t.kernel.Steer.FD()) // fails only if the TAP has gone
	}
}

// Drain reports, within about that time, whether the guest has taken every frame that Hold did
// not stop. It may then be paused. Call Drain after Hold, while the guest runs, until it says so.
//
// A queue from which the guest takes no frame for deafTime is not waited for: it has no driver, or has
// hung. What waits there is held, and only what the hypervisor has already read from it can be lost.
func (t *TAP) Drain(limit time.Duration) bool {
	d := &t.drain
	for began := time.Now(); !d.done; {
		switch {
		case t.state.flow.Load()&underWay == 0 && (d.deaf != 0 || t.resendRefused()) && t.waitingQueues()&^d.deaf == 0:
			d.done = d.marked || !t.sendMarkers()
			d.marked = true
			if d.done && d.deaf != 0 {
				t.takeBack()
			}
		case time.Since(began) < limit:
			pause := unix.NsecToTimespec(int64(drainPollInterval + time.Since(began)/8))
			_ = unix.Nanosleep(&pause, nil) // a signal only makes it shorter
		default:
			deaf := t.deafQueues()
			if deaf&^d.deaf == 0 {
				return false
			}
			d.deaf |= deaf
		}
	}
	return true
}

// TryDrain is Hold and Drain, for a guest whose frames may wait only until a deadline. It begins
// no hold after that. A hold that is not ready by then is let go, and may be tried again later.
func (t *TAP) TryDrain(limit time.Duration, deadline time.Time) bool {
	if left := time.Until(deadline); left > 0 {
		t.Hold()
		return t.Drain(min(limit, left))
	}
	t.LetGo()
	return false
}

// CatchUp holds the frames of a guest that is behind on every queue, and waits for about that time while
// it still is. Such a hold delays nothing: the new frames would wait for the earlier ones anyway. It
// reports false, and begins no hold, for any other guest. A marker does not make a guest behind.
func (t *TAP) CatchUp(limit time.Duration) (wasBehind bool) {
	every := queueSet(1)<<len(t.queues) - 1
	if t.drain.marked || t.waitingQueues() != every || t.deafQueues() != 0 {
		return false
	}
	t.Hold()
	for began := time.Now(); time.Since(began) < limit && t.waitingQueues() == every; {
		time.Sleep(limit / 4)
	}
	return true
}

// LetGo ends a hold, if there is one, that no pause has followed.
func (t *TAP) LetGo() {
	if t.drain.began.IsZero() {
		return
	}
	if !t.drain.done {
		t.noteFailedHold(time.Since(t.drain.began))
	}
	t.Release()
}

// resendRefused reports whether the replay has left no frame between the port and the TAP.
func (t *TAP) resendRefused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replay.refused == nil || t.forward(t.replay.refused)
}

// FramesWait reports whether any queue of the guest's TAP has a frame.
func (t *TAP) FramesWait() bool { return t.waitingQueues() != 0 }

func (t *TAP) waitingQueues() (waiting queueSet) {
	fds := make([]unix.PollFd, len(t.queues))
	for i, queue := range t.queues {
		fds[i] = unix.PollFd{Fd: int32(queue), Events: unix.POLLIN}
	}
	for {
		if _, err := unix.Poll(fds, 0); err == nil { // or else a signal came
			break
		}
	}
	for i, fd := range fds {
		if fd.Revents&unix.POLLIN != 0 {
			waiting |= 1 << i
		}
	}
	return waiting
}

// A marker is a frame that no guest takes for its own: it is to nobody, and of the type set
// aside for tests. Its first byte of data names its queue.
func marker(queue int) []byte { return []byte{12: 0x90, 14: byte(queue), 59: 0} }

func isMarker(frame []byte) bool {
	return len(frame) == len(marker(0)) && binary.BigEndian.Uint16(frame[12:]) == unix.ETH_P_LOOPBACK
}

// sendMarkers reports false if a device has gone, and the guest's network with it.
func (t *TAP) sendMarkers() (sent bool) {
	for queue := range t.queues {
		sent = send(t.direct, nil, marker(queue)) == nil || sent
	}
	return sent
}

// takeBack moves the frames in the guest's TAP to the port, behind newer ones.
func (t *TAP) takeBack() {
	t.hearing = hearing{}
	buffer := make([]byte, maxFrame)
	for _, queue := range t.queues {
		size := HeaderSizeOf(queue)
		for n := read(queue, buffer); n > size; n = read(queue, buffer) {
			if frame := buffer[size:n]; !isMarker(frame) {
				_ = send(t.behind, buffer[:size], frame) // as for any frame, the port may be full
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.replay.refused != nil {
		_ = send(t.behind, nil, t.replay.refused) // likewise
	}
	t.replay.refused = nil
}

// Release gives a running guest the frames that were held, in order, and then lets all later
// ones pass. It returns once the first few are on their way.
func (t *TAP) Release() {
	t.drain = drain{}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.released = true
	t.replay.streak = 0
	t.replaySome()
	t.wake()
}
