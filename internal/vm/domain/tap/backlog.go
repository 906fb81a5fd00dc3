package tap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/guesttap"
)

// A Backlog is the frames that a guest has not received when it leaves its host. It is safe for
// concurrent use.
type Backlog struct {
	index      int   // of the TAP
	queues     []int // QEMU's own descriptors of it
	numbers    []int // that they have in QEMU
	headerSize int   // of the virtio header before each frame there
	vhost      bool  // vhost-net serves the guest while it runs

	mu       sync.Mutex
	captures []*capture    // one for each queue, until the swallowed frames have been found
	reads    []readWatcher // likewise, in the order of queues
}

// Borrow takes a share in the queues of the TAP, which the process pid has open.
func (t TAP) Borrow(pid int) (*Backlog, error) {
	b := &Backlog{index: t.Index}
	if err := b.borrowQueues(pid, t.Name); err != nil {
		b.Close()
		return nil, fmt.Errorf("%w; if the interface %s has been unplugged, release the domain and adopt it again", err, t.MAC)
	}
	b.headerSize = guesttap.HeaderSizeOf(b.queues[0])
	return b, nil
}

// borrowQueues copies every descriptor that a process has of a TAP.
func (b *Backlog) borrowQueues(pid int, name string) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("find the hypervisor's process %d: %w", pid, err)
	}
	defer unix.Close(process)
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid)) // the pattern is well formed
	for _, file := range files {
		info, _ := os.ReadFile(file) // the descriptor may have been closed
		if !strings.Contains(string(info), "\niff:\t"+name+"\n") {
			continue
		}
		number, _ := strconv.Atoi(filepath.Base(file)) // the kernel named the file
		queue, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			return fmt.Errorf("borrow a queue of %s from process %d: %w (the agent needs CAP_SYS_PTRACE)", name, pid, err)
		}
		b.queues = append(b.queues, queue)
		b.numbers = append(b.numbers, number)
	}
	if len(b.queues) == 0 {
		return fmt.Errorf("process %d does not have the TAP %s open", pid, name)
	}
	return nil
}

// Watch is Borrow for a guest that still runs. It also notes the frames that are queued for the guest,
// until Close. It does not delay them, but a guest that is behind may get a few out of order.
func (t TAP) Watch(pid int) (*Backlog, error) {
	b, err := t.Borrow(pid)
	if err != nil {
		return nil, err
	}
	b.vhost = usesVhost(pid)
	for queue := range b.queues {
		c, err := startCapture(t.Index, queue)
		if err != nil {
			b.Close()
			return nil, fmt.Errorf("watch the frames of %s: %w", t.Name, err)
		}
		b.captures = append(b.captures, c)
		b.reads = append(b.reads, watchReads(pid, b.numbers[queue], b.vhost))
	}
	if !b.runsEmpty() {
		_ = b.requeue(b.takeUncaptured) // a full queue drops frames anyway
	}
	return b, nil
}

// runsEmpty reports whether each queue is empty at some time within catchUpTime.
func (b *Backlog) runsEmpty() bool {
	behind := slices.Clone(b.queues)
	for end := time.Now().Add(catchUpTime); ; time.Sleep(catchUpLookEvery) {
		behind = slices.DeleteFunc(behind, func(queue int) bool {
			look := []unix.PollFd{{Fd: int32(queue), Events: unix.POLLIN}}
			_, err := unix.Poll(look, 0)
			return err == nil && look[0].Revents&unix.POLLIN == 0
		})
		if len(behind) == 0 || time.Now().After(end) {
			return len(behind) == 0
		}
	}
}

// takeUncaptured empties the queues and their histories. QEMU may yet swallow a frame that was queued
// before the captures began, so each must pass them once.
func (b *Backlog) takeUncaptured() [][]byte {
	frames := slices.Concat(b.readQueues()...)
	for _, c := range b.captures {
		c.takeHistory()
	}
	return frames
}

// HandOver writes the waiting frames back into the TAP, in order, for the forwarder to send after
// the guest. The guest must have stopped, and the TAP must have been fed decoys since.
func (b *Backlog) HandOver() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var errs []error
	for _, frame := range b.withoutDecoys(b.takeFrames(0)) {
		_, err := unix.Write(b.queues[0], frame)
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// PutBack is HandOver for a guest that is to run on here: it queues the swallowed frames again, ahead of those
// that wait. It does nothing unless QEMU is known to have read some that the guest will not get.
func (b *Backlog) PutBack() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	kept := 1 // QEMU gives the guest the last one, unless it drops that as it starts vhost-net
	if b.vhost {
		kept = 0
	}
	if !slices.ContainsFunc(b.reads, func(w readWatcher) bool { return w.readsSinceStop() > kept }) {
		return nil
	}
	return b.requeue(func() [][]byte { return b.takeFrames(kept) })
}

// requeue queues the frames that take returns for the guest. It calls take only once it can do that.
func (b *Backlog) requeue(take func() [][]byte) error {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { go unix.Close(fd) }() // which takes milliseconds
	if err := unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1); err != nil {
		return err
	}
	var errs []error
	for _, frame := range b.withoutDecoys(take()) {
		header := make([]byte, captureHeader)
		copy(header, frame[:b.headerSize])
		errs = append(errs, unix.Sendto(fd, append(header, frame[b.headerSize:]...), unix.MSG_DONTWAIT, &unix.SockaddrLinklayer{Ifindex: b.index}))
	}
	return errors.Join(errs...)
}

// takeFrames empties the queues. The first time, it also returns what QEMU has swallowed, but for
// the last kept frames of each queue. The caller holds the lock.
func (b *Backlog) takeFrames(kept int) [][]byte {
	counts := make([]int, len(b.reads))
	for i, watcher := range b.reads {
		counts[i] = max(watcher.readsSinceStop(), 1)
	}
	histories := b.endCaptures()
	waiting := b.readQueues()
	return append(swallowed(histories, waiting, counts, kept, b.headerSize), slices.Concat(waiting...)...)
}

func (b *Backlog) withoutDecoys(frames [][]byte) [][]byte {
	return slices.DeleteFunc(frames, func(frame []byte) bool { return isDecoy(frame[b.headerSize:]) })
}

// readQueues empties the queues, and returns the frames of each.
func (b *Backlog) readQueues() [][][]byte {
	frames := make([][][]byte, len(b.queues))
	buffer := make([]byte, maxFrame)
	for i, queue := range b.queues {
		for range queueFrames {
			n, err := unix.Preadv2(queue, [][]byte{buffer}, -1, unix.RWF_NOWAIT)
			if err != nil || n < b.headerSize {
				break // the queue is empty, or the guest has not enabled it
			}
			frames[i] = append(frames[i], slices.Clone(buffer[:n]))
		}
	}
	return frames
}

// endCaptures returns the history of each queue, the first time. The caller holds the lock.
func (b *Backlog) endCaptures() (histories [][][]byte) {
	for _, c := range b.captures {
		histories = append(histories, c.end())
	}
	for _, watcher := range b.reads {
		watcher.close()
	}
	b.captures = nil
	b.reads = nil
	return histories
}

// swallowed returns the frames that QEMU read after its guest had stopped, with the TAP's header. A queue is read
// in order, so they are the last before those that still wait. counts says how many, in the order of waiting.
func swallowed(histories, waiting [][][]byte, counts []int, kept, headerSize int) (frames [][]byte) {
	unread, queueOf := map[string]int{}, map[string]int{}
	for queue, queued := range waiting {
		for _, frame := range queued {
			unread[string(frame[headerSize:])]++
			queueOf[string(frame[headerSize:])] = queue
		}
	}
	for _, history := range histories {
		lastDecoy := -1
		for i, captured := range history {
			if isDecoy(captured[captureHeader:]) {
				lastDecoy = i
			}
		}
		if lastDecoy < 0 {
			continue // the guest does not use the queue, or its history has a gap
		}
		// The kernel numbers the queues in its own way. One of several gets so many decoys that its last still waits.
		count := counts[queueOf[string(history[lastDecoy][captureHeader:])]]

		// What came after the decoy was never read, since the decoy came after the stop. It may still be on its way into the queue.
		for _, captured := range history[lastDecoy+1:] {
			unread[string(captured[captureHeader:])]--
		}
		var found [][]byte
		for _, captured := range slices.Backward(history[:lastDecoy+1]) {
			contents := captured[captureHeader:]
			if unread[string(contents)] > 0 {
				unread[string(contents)]--
			} else if len(found) < count {
				header := make([]byte, headerSize)
				copy(header, captured[:captureHeader])
				found = slices.Insert(found, 0, append(header, contents...))
			} else {
				break
			}
		}
		frames = append(frames, found[:max(len(found)-kept, 0)]...)
	}
	return frames
}

// Close leaves the frames that wait where they are.
func (b *Backlog) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.endCaptures()
	for _, queue := range b.queues {
		unix.Close(queue)
	}
	b.queues = nil
}
