package qemu

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/channel"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

const (
	maxFrame = 16 << 10

	// maxHeld is more frames than the socket's buffer can hold.
	maxHeld = 4096

	// heartbeat keeps the witness current while the guest sends nothing.
	heartbeat = 20 * time.Millisecond
)

// A relay passes frames between the TAP and QEMU.
//
// QEMU is not given the TAP itself, because a stopped QEMU still takes one frame
// from its network, and that frame would be lost with the source's copy. Behind
// the relay it finds none to take.
type relay struct {
	tap          int
	ours, theirs int // the ends of QEMU's datagram socket
	bell         int // an eventfd that wakes run
	witness      *witness.Writer

	mu    sync.Mutex // held for each frame
	open  bool
	held  [][]byte // taken from the TAP, and not yet by QEMU; oldest first
	frame [maxFrame]byte
}

func newRelay(tap int, w *witness.Writer) (*relay, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	// What the guest sends must never wait inside QEMU, where a pause would drop it.
	unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4<<20)
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return &relay{tap: tap, ours: ends[0], theirs: ends[1], bell: bell, witness: w}, err
}

// run lasts as long as the keeper.
func (r *relay) run() {
	for fds := make([]unix.PollFd, 3); ; {
		fds[0], fds[1], fds[2] = channel.Readable(r.bell), channel.Readable(r.ours), channel.Readable(-1)
		wait := fleet.Forever
		r.mu.Lock()
		r.flushLocked()
		if r.open {
			r.witness.Beat(time.Now())
			if wait = heartbeat; r.feed() {
				fds[2] = channel.Readable(r.tap)
			} else {
				fds[1].Events |= unix.POLLOUT
			}
		}
		r.mu.Unlock()
		if channel.Poll(fds, wait); fds[0].Revents != 0 {
			unix.Read(r.bell, make([]byte, 8))
		}
	}
}

// feed passes some frames to QEMU, and reports whether it has room for more.
// When it has none, frames wait in the TAP.
func (r *relay) feed() bool {
	for ; len(r.held) > 0; r.held = r.held[1:] {
		if _, err := unix.Write(r.ours, r.held[0]); err == unix.EAGAIN {
			return false
		}
	}
	const burst = 32 // then it is the other direction's turn
	for range burst {
		n, err := unix.Preadv2(r.tap, [][]byte{r.frame[:]}, -1, unix.RWF_NOWAIT)
		if err == unix.EAGAIN {
			break
		} else if n <= 0 {
			r.tap = -1 // its interface was deleted; run on without a network
			break
		}
		if _, err := unix.Write(r.ours, r.frame[:n]); err == unix.EAGAIN {
			r.held = append(r.held, slices.Clone(r.frame[:n]))
			return false
		}
	}
	return true
}

// flush passes on all that the guest has sent.
func (r *relay) flush() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flushLocked()
}

func (r *relay) flushLocked() {
	for range maxHeld {
		n, err := unix.Read(r.ours, r.frame[:])
		if err != nil {
			return
		}
		r.witness.Beat(time.Now()) // whatever the gate says
		unix.Write(r.tap, r.frame[:n])
	}
}

// stop leaves the TAP alone from now on, and takes back what QEMU has not read.
func (r *relay) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = false
	var unread [][]byte
	for {
		n, err := unix.Read(r.theirs, r.frame[:])
		if err != nil {
			break
		}
		unread = append(unread, slices.Clone(r.frame[:n]))
	}
	r.held = append(unread, r.held...)
}

// start resumes the guest and then its frames. None passes meanwhile, so the
// witness hears of the resume before the guest's first word.
func (r *relay) start(resume func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := resume(); err != nil {
		return err
	}
	r.open = true
	r.feed()
	_, err := unix.Write(r.bell, binary.NativeEndian.AppendUint64(nil, 1))
	return err
}

// appendFrames writes each frame after its length, and then a length of zero.
func appendFrames(b []byte, frames [][]byte) []byte {
	for _, frame := range frames {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(frame))), frame...)
	}
	return append(b, 0, 0)
}

// readFrames reads what appendFrames wrote, and not a byte more.
func readFrames(from io.Reader) (frames [][]byte, err error) {
	for len(frames) <= maxHeld {
		var length uint16
		if err := binary.Read(from, binary.BigEndian, &length); err != nil || length == 0 {
			return frames, err
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(from, frame); err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
	return nil, errors.New("it has too many frames")
}
