package qemu

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

const (
	maxFrame = 16 << 10

	// maxHeld is more frames than fit in the socket to QEMU, whose buffer is twice
	// socketBuffer and charges over 512 bytes for each. No frame is lost only if that holds.
	maxHeld      = 512
	socketBuffer = 100 << 10
)

// A relay passes frames between the TAP and QEMU.
//
// QEMU is not given the TAP itself, because a stopped QEMU still takes one frame
// from its network, and that frame would be lost with the source's copy. Behind
// the relay it finds none to take: see pause.go.
type relay struct {
	tap          int
	ours, theirs int // the ends of QEMU's datagram socket
	wakeup       int // an eventfd that wakes run
	witness      *witness.Writer

	mu    sync.Mutex // held for each frame
	open  bool
	held  [][]byte // taken from the TAP, and not yet by QEMU; oldest first
	frame [maxFrame]byte

	sent   int             // frames that QEMU has taken, or that wait in its socket
	recent [maxHeld][]byte // the last of them, by their number

	arriving bool // the guest's next resume is its first on this host
	warmUp   warmUp
}

func newRelay(tap int, w *witness.Writer) (*relay, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	unix.SetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
	// What the guest sends must never wait inside QEMU, where a pause would drop it.
	unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, outboundBuffer)
	wakeup, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return &relay{tap: tap, ours: ends[0], theirs: ends[1], wakeup: wakeup, witness: w}, err
}

// run lasts as long as the keeper.
func (r *relay) run() {
	for fds := make([]unix.PollFd, 3); ; {
		fds[0], fds[1], fds[2] = ipc.Readable(r.wakeup), ipc.Readable(r.ours), ipc.Readable(-1)
		wait := fleet.Forever
		r.mu.Lock()
		r.flush()
		if r.open {
			now := time.Now()
			r.witness.Beat(now)
			r.warmUp.look(now)
			wait = witnessInterval
			if r.feed() {
				fds[2] = ipc.Readable(r.tap)
			} else {
				fds[1].Events |= unix.POLLOUT
			}
		}
		r.mu.Unlock()
		ipc.Poll(fds, wait)
		if fds[0].Revents != 0 {
			_, _ = unix.Read(r.wakeup, make([]byte, 8)) // only resets the eventfd
		}
	}
}

// feed passes some frames to QEMU, and reports whether it has room for more.
// When it has none, frames wait in the TAP.
func (r *relay) feed() bool {
	for ; len(r.held) > 0; r.held = r.held[1:] {
		if !r.send(r.held[0]) {
			return false
		}
	}
	for range inboundBurst {
		n, err := unix.Preadv2(r.tap, [][]byte{r.frame[:]}, -1, unix.RWF_NOWAIT)
		if err == unix.EAGAIN {
			break
		} else if n <= 0 {
			r.tap = -1 // its interface was deleted; run on without a network
			break
		}
		if !r.send(r.frame[:n]) {
			r.held = append(r.held, slices.Clone(r.frame[:n]))
			return false
		}
	}
	return true
}

// send reports whether the socket had room for a frame.
func (r *relay) send(frame []byte) bool {
	if _, err := unix.Write(r.ours, frame); err != nil {
		return err != unix.EAGAIN
	}
	slot := &r.recent[r.sent%maxHeld]
	*slot = append((*slot)[:0], frame...)
	r.sent++
	if r.warmUp.underWay() {
		r.warmUp.guestReceives(time.Now())
	}
	return true
}

// flush passes on what the guest has sent: up to all that its socket can hold.
func (r *relay) flush() {
	for range outboundBurst {
		n, err := unix.Read(r.ours, r.frame[:])
		if err != nil {
			return
		}
		now := time.Now()
		r.warmUp.guestSends(now)
		r.witness.Beat(now)                   // whatever the gate says
		_, _ = unix.Write(r.tap, r.frame[:n]) // like a wire, the TAP may drop a frame
	}
}
