package tap

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file keeps a short queue from overflowing while a move slows its guest: by a throttle before the
// pause, or by cold caches after it. A guest that keeps up has nothing taken from it.

// A spillway takes the frames out of queues that are half full, and feeds them back as the guest makes room.
// Later frames can overtake them. The Backlog's lock guards its fields.
type spillway struct {
	isOpen   bool // it may take frames
	held     []Frame
	size     int       // of held, in bytes
	waiting  int       // no more frames than this are in the queues
	caughtUp time.Time // when the guest last emptied them
}

// addSpillway makes one that is shut. It feeds by the socket, which must outlast it.
func (b *Backlog) addSpillway(pid int, socket sender) error {
	depth, err := openGauge(b.device, pid)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	b.stopSpillway = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		defer depth.close()
		for pause := spillLookEvery; wait.For(ctx, pause); {
			if pause = spillLookEvery; b.relieve(depth, socket) {
				pause = catchUpLookEvery
			}
		}
	}()
	return nil
}

// setSpillway opens or shuts it. One that is shut still feeds back what it holds.
func (b *Backlog) setSpillway(open bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spillway.isOpen, b.spillway.caughtUp = open && b.isShort(), time.Now()
}

// relieve looks at the queues once, and reports whether frames are held.
func (b *Backlog) relieve(depth *gauge, socket sender) (holds bool) {
	waiting := depth.atMost()
	isEmpty := areEmpty(b.queues)
	if isEmpty {
		depth.noteEmpty()
		waiting = 0
	} else if waiting >= b.room/2 && b.maySpill() {
		waiting = depth.measure()
	}
	var taken int
	var spilled bool
	if waiting >= b.room/2 {
		taken, spilled = b.spill()
	}
	if spilled && taken < b.room/4 {
		depth.zero() // it was wrong
	} else if spilled {
		depth.measure()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spillway.waiting = waiting; isEmpty {
		b.spillway.caughtUp = time.Now()
	}
	if isEmpty || spilled {
		b.feedHeld(socket)
	}
	return len(b.spillway.held) > 0
}

func (b *Backlog) maySpill() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spillway.hasRoom()
}

// hasRoom is false for a guest that takes no frames at all, as when its interface is down.
func (s *spillway) hasRoom() bool {
	return s.isOpen && len(s.held) < queueFrames && s.size < maxHistory && time.Since(s.caughtUp) < feedTimeout
}

// spill empties the queues, if it may.
func (b *Backlog) spill() (taken int, spilled bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.spillway.hasRoom() {
		return 0, false
	}
	b.headerSize = guesttap.HeaderSizeOf(b.queues[0]) // QEMU changes it as it loads the guest
	frames := withoutDecoys(slices.Concat(b.readQueues()...))
	for _, c := range b.captures {
		c.forget(frames, 2*b.room)
	}
	for _, frame := range frames {
		b.spillway.size += len(frame)
	}
	b.spillway.held = append(b.spillway.held, frames...)
	return len(frames), true
}

// feedHeld needs the lock. It leaves room for a feeder that has seen the queues empty too.
func (b *Backlog) feedHeld(socket sender) {
	s := &b.spillway
	batch := s.held[:min(len(s.held), max(b.room/8, 1))]
	for _, frame := range batch {
		_ = socket.send(frame) // the device may have gone
		s.size -= len(frame)
	}
	clear(batch)
	s.held = s.held[len(batch):]
}

// takeHeld shuts the spillway, and needs the lock.
func (s *spillway) takeHeld() (held []Frame) {
	held, s.held, s.size, s.isOpen = s.held, nil, 0, false
	return held
}

// CloseOnceCaughtUp is Close for a guest that runs on here, and may be slow at first. It does not wait. Call
// Close before the TAP is watched again, since a spillway must take no frames in a pause.
func (b *Backlog) CloseOnceCaughtUp() {
	if !b.isShort() {
		b.Close()
		return
	}
	b.mu.Lock()
	b.endCaptures()
	b.mu.Unlock()
	b.setSpillway(true)
	go func() {
		defer b.Close()
		for began := time.Now(); time.Since(began) < shortestRelief || b.isBehind() && time.Since(began) < longestRelief; {
			time.Sleep(spillLookEvery)
		}
	}()
}

// isBehind reports whether the guest is likely to need the spillway for longer.
func (b *Backlog) isBehind() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.spillway
	behind := time.Since(s.caughtUp)
	return len(s.held) > 0 && behind < feedTimeout || s.isOpen && s.waiting > b.room/16 && behind < fillTime
}
