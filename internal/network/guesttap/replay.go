package guesttap

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Frames collect in the port during a pause, and also whenever the guest's TAP is full. Either
// way the port goes on collecting until it is empty, so that no frame overtakes another.

type replay struct {
	buffer  [maxFrame]byte
	refused []byte // a frame that the guest's TAP had no room for
	streak  int    // frames replayed since the port was empty, or the guest's TAP full
}

// keepReplaying lasts until Close. It sleeps while the guest keeps up.
func (t *TAP) keepReplaying() {
	for {
		fds := []unix.PollFd{{Fd: int32(t.wakeup), Events: unix.POLLIN}, {Fd: -1, Events: unix.POLLIN}}
		timeout := time.Hour
		t.mu.Lock()
		if t.closed {
			t.mu.Unlock()
			return
		}
		if t.released {
			t.replaySome()
		}
		switch {
		case !t.released:
		case t.replay.refused != nil:
			timeout = refusedRetryInterval
		case t.replay.streak > 0:
			timeout = 0
		case t.state.flow.Load()&holding != 0: // a frame is under way
			timeout = drainPollInterval
		default:
			fds[1].Fd = int32(t.port)
		}
		t.mu.Unlock()

		limit := unix.NsecToTimespec(int64(timeout))
		_, _ = unix.Ppoll(fds, &limit, nil) // a signal only makes it shorter
		if fds[1].Revents&unix.POLLERR != 0 {
			return // the port has been deleted, and the guest runs on without a network
		}
		if fds[0].Revents != 0 {
			_, _ = unix.Read(t.wakeup, make([]byte, 8)) // only resets the eventfd
		}
	}
}

func (t *TAP) wake() {
	_, _ = unix.Write(t.wakeup, binary.NativeEndian.AppendUint64(nil, 1)) // fails only if there is no goroutine to wake
}

// replaySome moves a few frames from the port to the guest's TAP. The caller holds the lock.
func (t *TAP) replaySome() {
	r := &t.replay
	for range replayBurst {
		flow := t.state.flow.Load()
		frame := r.refused
		if frame == nil {
			frame = r.buffer[:read(t.port, r.buffer[:])]
		}
		if len(frame) == 0 {
			// The port is still empty if no frame was under way before the read, and none has come since.
			if flow&underWay == 0 {
				t.state.flow.CompareAndSwap(flow, flow&^holding)
			}
			r.streak = 0
			return
		}
		if !t.forward(frame) {
			r.streak = 0
			return
		}
		r.streak++
		if r.streak == longestStreak {
			t.state.flow.And(^uint64(holding))
		}
	}
}

// forward reports whether the guest's TAP had room for a frame, and keeps the frame if it had none.
func (t *TAP) forward(frame []byte) bool {
	t.replay.refused = nil
	if errors.Is(send(t.direct, nil, frame), unix.ENOBUFS) {
		t.replay.refused = slices.Clone(frame)
	}
	return t.replay.refused == nil
}
