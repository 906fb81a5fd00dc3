package standin

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/channel"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

const (
	// heartbeat keeps the witness current while no frame arrives.
	heartbeat = 20 * time.Millisecond

	// writerPatience is how often a pause looks whether the writers have stopped.
	writerPatience = 20 * time.Microsecond
)

// A machine runs the guest. One goroutine, ahead of all ordinary work, obeys
// the keeper and answers frames. Each writer has an ordinary thread.
type machine struct {
	guest   *guest.Guest
	nic     fleet.NIC
	tap     int
	witness *witness.Writer
	stolen  *atomic.Int64 // the steal page
	frame   [16 << 10]byte

	// A writer raises busy and then reads open; a pause lowers open and then
	// reads busy. So either the writer holds off, or the pause waits for it.
	open atomic.Bool
	busy atomic.Int32

	// These change only while open is false and no writer is at work.
	resumed time.Time
	offset  guest.Clock // the guest's clock, less the host's and the steal page
}

// run returns when the keeper has gone.
func (m *machine) run(keeper *channel.Conn) {
	for {
		m.serveUntilCalled(keeper.Fd())
		if m.obey(keeper) != nil {
			return
		}
	}
}

func (m *machine) serveUntilCalled(keeper int) {
	pin()
	defer unpin()
	for {
		fds := [...]unix.PollFd{channel.Readable(keeper), channel.Readable(m.tap)}
		if m.open.Load() {
			m.witness.Beat(time.Now())
			poll(fds[:], heartbeat)
		} else {
			poll(fds[:1], fleet.Forever)
		}
		if fds[1].Revents != 0 {
			m.answer()
		}
		if fds[0].Revents != 0 {
			return
		}
	}
}

func (m *machine) obey(keeper *channel.Conn) error {
	var c command
	if _, err := keeper.Receive(&c); err != nil {
		return err
	}
	switch running := m.open.Load(); {
	case c.Run && !running:
		m.resume()
	case !c.Run && running:
		m.pause()
	}
	return keeper.Send(c)
}

func (m *machine) pause() {
	m.open.Store(false)
	// A writer may have lost its CPU in mid-page. Clients need not wait for it.
	for m.busy.Load() > 0 {
		poll([]unix.PollFd{channel.Readable(m.tap)}, writerPatience)
		m.answer()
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
	wakeAll(&m.open)
}

func (m *machine) clock(now time.Time) guest.Clock {
	return guest.Clock{
		Ran:     m.offset.Ran + now.Sub(m.resumed),
		Stalled: m.offset.Stalled + time.Duration(m.stolen.Load()),
	}
}

// answer takes one frame from the TAP, if one is there.
func (m *machine) answer() {
	n, errno := transfer(unix.SYS_PREADV2, m.tap, m.frame[:])
	if errno == unix.EAGAIN {
		return
	} else if n <= 0 {
		m.tap = -1 // its interface was deleted; run on without a network
		return
	}
	now := time.Now()
	m.witness.Beat(now)
	serve := func(message []byte) bool { return m.guest.Answer(message, m.clock(now)) }
	if reply := respond(m.frame[:n], m.nic, serve); reply != nil {
		transfer(unix.SYS_PWRITEV2, m.tap, reply) // like any NIC, we do not hear of a loss
	}
}

func (m *machine) startWriters() {
	// A P for each pinned goroutine, and one to spare for the runtime.
	runtime.GOMAXPROCS(m.guest.Writers() + 2)
	for i := range m.guest.Writers() {
		go m.write(i)
	}
}

// write runs until the process ends.
func (m *machine) write(i int) {
	runtime.LockOSThread()
	priority.Yield()
	pin()
	for !m.open.Load() {
		sleepWhileFalse(&m.open)
	}
	for w := m.guest.Writer(i); ; {
		sleep, open := m.turn(w)
		if !open {
			sleepWhileFalse(&m.open)
		} else if sleep > 0 {
			poll(nil, sleep)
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
