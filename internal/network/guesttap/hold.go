package guesttap

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A drain is the progress of the guest in taking the frames that were on their way to it.
//
// An empty TAP proves too little: a reader whose guest has no room keeps what it last read,
// which is one frame in QEMU and a batch in vhost-net. But it then reads no more. So once
// the TAP is empty each queue is sent a marker, and a reader that takes it has kept nothing else.
type drain struct {
	begun  bool
	marked bool
	done   bool

	// To tell a slow guest from a deaf one.
	taken   uint64 // the frames read from the TAP, at the last look
	looked  time.Time
	stalled time.Duration
}

// Hold keeps the guest's new frames in the port, from now until Release.
func (t *TAP) Hold() {
	if t.drain.begun {
		return
	}
	t.drain.begun = true
	t.steerByHash() // which may wait for the lock on network devices, so no frame is held yet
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
// A guest that takes no frame for deafTime is not waited for: it has no driver, or has hung.
// What waits in its TAP is held, and only what its hypervisor has already read can be lost.
func (t *TAP) Drain(limit time.Duration) bool {
	d := &t.drain
	for began := time.Now(); !d.done; {
		switch {
		case t.state.flow.Load()&underWay == 0 && t.resendRefused() && !t.FramesWait():
			d.done = d.marked || !t.sendMarkers()
			d.marked = true
		case time.Since(began) < limit:
			pause := unix.NsecToTimespec(int64(drainPollInterval + time.Since(began)/8))
			_ = unix.Nanosleep(&pause, nil) // a signal only makes it shorter
		case t.guestIsDeaf():
			t.takeBack()
			d.done = true
		default:
			return false
		}
	}
	return true
}

// resendRefused reports whether the replay has left no frame between the port and the TAP.
func (t *TAP) resendRefused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replay.refused == nil || t.forward(t.replay.refused)
}

// FramesWait reports whether any queue of the guest's TAP has a frame.
func (t *TAP) FramesWait() bool {
	fds := make([]unix.PollFd, len(t.queues))
	for i, queue := range t.queues {
		fds[i] = unix.PollFd{Fd: int32(queue), Events: unix.POLLIN}
	}
	if _, err := unix.Poll(fds, 0); err != nil {
		return true // a signal came, so look again
	}
	return slices.ContainsFunc(fds, func(fd unix.PollFd) bool { return fd.Revents&unix.POLLIN != 0 })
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

// guestIsDeaf counts only the time in which the caller has kept looking, since what froze the
// caller may have frozen the guest.
func (t *TAP) guestIsDeaf() bool {
	link, err := t.links.LinkByIndex(t.index)
	if err != nil {
		return false
	}
	d := &t.drain
	taken := link.Attrs().Statistics.TxPackets
	d.stalled += min(time.Since(d.looked), longestLook)
	if taken != d.taken {
		d.stalled = 0
	}
	d.taken = taken
	d.looked = time.Now()
	return d.stalled > deafTime
}

// takeBack moves the frames in the guest's TAP to the port, behind newer ones.
func (t *TAP) takeBack() {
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

// Inject gives the guest a frame, ahead of those that are held.
func (t *TAP) Inject(frame []byte) error { return send(t.direct, nil, frame) }
