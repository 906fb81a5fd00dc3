package tap

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/network/guesttap"
)

// An Inlet gives an arriving guest the frames that its old port has redirected, unless its new port gets them
// too. At first it discards all that the new port gets: the guest still runs on its old host, and has them there.
//
// It changes nothing in the kernel, so the port works as ever once the process has died. Hold and Discard are for
// any goroutine, and the other methods for one.
type Inlet struct {
	socket *os.File
	feeder feeder
	early  []earlyFrame // in the order of their coming
	isDeaf bool         // the guest has made no room in feedTimeout, as when its interface is down

	mu         sync.Mutex
	backlog    *Backlog // nil once it is closed
	reader     frameReader
	twins      twins
	discarding bool
}

// An earlyFrame may have overtaken its twin.
type earlyFrame struct {
	Frame
	due time.Time
}

// OpenInlet is for a TAP that the process pid has open, and whose guest has yet to run there.
func (t TAP) OpenInlet(pid int) (*Inlet, error) {
	backlog, err := t.Borrow(pid)
	if err != nil {
		return nil, err
	}
	fd, err := openListener(t.Index, nil)
	if err != nil {
		backlog.Close()
		return nil, fmt.Errorf("watch the frames of %s: %w", t.Name, err)
	}
	in := &Inlet{
		socket: os.NewFile(uintptr(fd), "inlet"), backlog: backlog, discarding: true,
		feeder: feeder{socket: sender{fd, t.Index}, queues: backlog.queues, room: backlog.room},
	}
	if err := backlog.addSpillway(pid, in.feeder.socket); err != nil {
		in.Close()
		return nil, err
	}
	_ = t.sendDecoys(in.feeder.socket) // or a quiet port's QEMU could keep a frame of the pause, which would come twice
	go in.keepWatching()
	return in, nil
}

// keepWatching lasts until Close.
func (in *Inlet) keepWatching() {
	raw, _ := in.socket.SyscallConn() // it is not nil
	_ = raw.Read(func(uintptr) (ended bool) {
		for more := true; more; {
			in.mu.Lock()
			more = in.catchUp()
			in.mu.Unlock()
		}
		return false
	})
}

// catchUp notes the frames that have passed the port, and reports whether more may wait. The caller holds the lock.
func (in *Inlet) catchUp() (more bool) {
	if in.backlog == nil {
		return false
	}
	var stale []Frame
	if in.discarding {
		in.backlog.headerSize = guesttap.HeaderSizeOf(in.backlog.queues[0]) // QEMU changes it as it loads the guest
		stale = slices.Concat(in.backlog.readQueues()...)
	}
	for range queueFrames { // a frame reaches the socket before it reaches a queue
		frame := in.reader.read(in.feeder.socket.fd)
		if frame == nil {
			break
		}
		more = true
		in.twins.notePassed(frame)
		if frame.isDecoy() { // the guest has stopped for its next move, which looks after its frames
			in.backlog.setSpillway(false)
		}
	}
	for _, frame := range stale {
		in.twins.noteDiscarded(frame)
	}
	return more || len(stale) > 0
}

// Hold keeps the port's frames for the guest from now on. QEMU must have loaded the guest, and must not run it yet.
//
// No earlier frame counts as the guest's, even if it was not seen to be discarded. As QEMU loads a guest it changes
// the size of the header, so that a frame can be misread, and it may detach a queue, whose frames the kernel drops.
func (in *Inlet) Hold() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.backlog == nil || !in.discarding {
		return
	}
	if in.catchUp(); in.twins.forgetPassed() { // some may only have been on their way into a queue
		time.Sleep(enqueueTime)
		in.catchUp()
	}
	in.discarding = false
	_ = in.backlog.device.sendDecoys(in.feeder.socket) // without them, one frame may be lost
}

// Discard undoes Hold, for a guest that runs on its old host again.
func (in *Inlet) Discard() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.discarding = true
	in.catchUp()
}

// Relieve keeps the port's queues from overflowing, until Close. Call it once the guest is this host's, after Hold.
func (in *Inlet) Relieve() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.backlog.setSpillway(true)
}

// IsBehind reports whether the guest has yet to catch up with its frames, and is likely to. It is for any goroutine.
func (in *Inlet) IsBehind() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.backlog != nil && in.backlog.isBehind()
}

// Deliver takes redirected frames, after Hold, and returns how many frames it has given the guest. It waits
// for the guest to make room, unless that is deaf. It keeps a frame whose twin may yet come, so call it again while some are Pending.
func (in *Inlet) Deliver(ctx context.Context, redirected []Frame) (given int) {
	for _, frame := range in.sift(redirected) {
		if in.give(ctx, frame) == nil { // the kernel refuses a frame that no port would have passed
			given++
		}
	}
	return given
}

// give drops a frame for which a deaf guest has no room, as its port would.
func (in *Inlet) give(ctx context.Context, frame Frame) error {
	patience := feedTimeout
	if in.isDeaf {
		patience = 0
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := in.feeder.feed(ctx, frame)
	in.isDeaf = errors.Is(err, context.DeadlineExceeded)
	return err
}

// sift returns the frames that are to be delivered now.
func (in *Inlet) sift(redirected []Frame) (lacking []Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.catchUp()
	now := time.Now()
	for ; len(in.early) > 0; in.early = in.early[1:] {
		first := in.early[0]
		fate := in.twins.judge(first.Frame)
		if fate == awaitTwin && len(in.early) <= queueFrames && !now.After(first.due) {
			break
		}
		if fate != drop {
			lacking = append(lacking, first.Frame)
		}
	}
	for _, frame := range redirected {
		if frame.sender() == in.backlog.device.MAC {
			continue // the guest's own, which has been flooded
		}
		switch in.twins.judge(frame) {
		case deliver:
			lacking = append(lacking, frame)
		case awaitTwin:
			in.early = append(in.early, earlyFrame{frame, now.Add(twinWait)})
		}
	}
	return lacking
}

// Pending counts the frames that Deliver has kept.
func (in *Inlet) Pending() int { return len(in.early) }

// Close leaves the frames that wait in the TAP where they are.
func (in *Inlet) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.backlog.Close()
	in.backlog = nil
	go in.socket.Close() // which takes milliseconds
}
