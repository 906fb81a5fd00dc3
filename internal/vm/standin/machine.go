package standin

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/channel"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

const (
	// heartbeat keeps the witness current while no frame arrives.
	heartbeat = 20 * time.Millisecond

	// writerPatience is how often a pause looks whether the writers have stopped.
	writerPatience = 10 * time.Microsecond
)

// A machine runs the guest. One goroutine, ahead of all ordinary work, obeys
// the keeper and answers frames. Each writer has an ordinary thread.
type machine struct {
	guest   *guest.Guest
	nic     fleet.NIC
	tap     *os.File
	witness *witness.Writer
	stolen  *atomic.Int64 // the steal page
	frame   [16 << 10]byte

	// A writer raises busy and then reads open; a pause lowers open and then
	// reads busy. So either the writer holds off, or the pause waits for it.
	open atomic.Bool
	busy atomic.Int32
	wake []chan struct{} // one for each writer

	// These change only while open is false and no writer is at work.
	resumed time.Time
	offset  guest.Clock // the guest's clock, less the host's and the steal page
}

// run returns when the keeper has gone.
func (m *machine) run(keeper *channel.Conn) {
	tap := channel.Descriptor(m.tap)
	for fds := make([]unix.PollFd, 2); ; {
		fds[0], fds[1] = channel.Readable(keeper.Fd()), channel.Readable(-1)
		wait := fleet.Forever
		if m.open.Load() {
			fds[1], wait = channel.Readable(tap), heartbeat
			m.witness.Beat(time.Now())
		}
		channel.Poll(fds, wait)
		if fds[1].Revents != 0 && !m.answer(tap) {
			tap = -1 // its interface was deleted; run on without a network
		}
		if fds[0].Revents != 0 && m.obey(keeper, tap) != nil {
			return
		}
	}
}

func (m *machine) obey(keeper *channel.Conn, tap int) error {
	var c command
	if _, err := keeper.Receive(&c); err != nil {
		return err
	}
	switch running := m.open.Load(); {
	case c.Run && !running:
		m.resume()
	case !c.Run && running:
		m.pause(tap)
	}
	return keeper.Send(c)
}

func (m *machine) pause(tap int) {
	m.open.Store(false)
	// A writer may have lost its CPU in mid-page. Clients need not wait for it.
	for m.busy.Load() > 0 {
		if channel.Await(tap, time.Now().Add(writerPatience)) {
			m.answer(tap)
		}
	}
	now := time.Now()
	*m.guest.SavedClock() = m.clock(now)
	m.witness.Paused(now)
}

func (m *machine) resume() {
	m.resumed = time.Now()
	m.witness.Resumed(m.resumed)
	m.offset = *m.guest.SavedClock()
	m.offset.Stalled -= time.Duration(m.stolen.Load())
	m.open.Store(true)
	for _, wake := range m.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func (m *machine) clock(now time.Time) guest.Clock {
	return guest.Clock{
		Ran:     m.offset.Ran + now.Sub(m.resumed),
		Stalled: m.offset.Stalled + time.Duration(m.stolen.Load()),
	}
}

// answer takes one frame from the TAP, and reports whether the TAP still works.
func (m *machine) answer(tap int) bool {
	n, err := unix.Preadv2(tap, [][]byte{m.frame[:]}, -1, unix.RWF_NOWAIT)
	if n <= 0 {
		return err == unix.EAGAIN || err == unix.EINTR
	}
	now := time.Now()
	m.witness.Beat(now)
	serve := func(message []byte) bool { return m.guest.Answer(message, m.clock(now)) }
	if reply := respond(m.frame[:n], m.nic, serve); reply != nil {
		unix.Write(tap, reply) // like any NIC, we do not hear of a loss
	}
	return true
}

func (m *machine) startWriters() {
	// With a spare P, no thread that leaves a system call ever waits for one.
	runtime.GOMAXPROCS(m.guest.Writers() + 2)
	for i := range m.guest.Writers() {
		wake := make(chan struct{}, 1)
		m.wake = append(m.wake, wake)
		go m.write(i, wake)
	}
}

// write runs until the process ends.
func (m *machine) write(i int, wake <-chan struct{}) {
	runtime.LockOSThread()
	hypervisor.Yield()
	<-wake
	for w := m.guest.Writer(i); ; {
		sleep, open := m.turn(w)
		if !open {
			<-wake
		} else if sleep > 0 {
			channel.Poll(nil, sleep)
		}
	}
}

func (m *machine) turn(w *guest.Writer) (sleep time.Duration, open bool) {
	m.busy.Add(1)
	defer m.busy.Add(-1)
	if !m.open.Load() {
		return 0, false
	}
	now := time.Now()
	m.witness.Beat(now)
	return w.Turn(m.clock(now), &m.open), true
}
