package standin

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/standin/blockio"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// A machine runs the guest. One goroutine, ahead of all ordinary work, obeys
// the keeper and answers frames. Each writer has an ordinary thread.
type machine struct {
	guest   *guest.Guest
	nic     fleet.NIC
	tap     atomic.Int64 // a descriptor, or -1
	witness *witness.Writer
	disk    *blockio.Disk // or nil
	stolen  *atomic.Int64 // the steal page

	arrivalFile *os.File // of the guest's Arrival, if it has one

	answering atomic.Bool // held for the frame, and for the guest's registers
	frames    atomic.Uint64
	frame     [16 << 10]byte

	// A writer raises busy and then reads open; a pause lowers open and then
	// reads busy. So either the writer holds off, or the pause waits for it.
	open atomic.Bool
	busy atomic.Int32

	// These change only while open is false and no writer is at work.
	resumed time.Time
	offset  guest.Clock // the guest's clock, less the host's and the steal page
}

// run returns when the keeper has gone.
func (m *machine) run(keeper *ipc.Conn) {
	for {
		m.serveUntilCalled(keeper.Fd())
		if m.handleCommand(keeper) != nil {
			return
		}
	}
}

func (m *machine) serveUntilCalled(keeper int) {
	pin()
	defer unpin()
	for {
		fds := [...]unix.PollFd{ipc.Readable(keeper), m.frameWaits()}
		if m.open.Load() {
			m.witness.Beat(time.Now())
			poll(fds[:], heartbeat)
		} else {
			poll(fds[:1], fleet.Forever)
		}
		if fds[1].Revents != 0 && !m.answer() {
			poll(fds[:1], writerPollInterval) // a writer may need this CPU to finish its answer
		}
		if fds[0].Revents != 0 {
			return
		}
	}
}

func (m *machine) handleCommand(keeper *ipc.Conn) error {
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
		poll([]unix.PollFd{m.frameWaits()}, writerPollInterval)
		m.answer()
	}
	now := time.Now()
	*m.guest.SavedClock() = m.clock(now)
	m.witness.Paused(now)
}

func (m *machine) resume() {
	m.resumed = time.Now()
	m.witness.Resumed(m.resumed)
	m.guest.BeforeResume()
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

func (m *machine) frameWaits() unix.PollFd { return ipc.Readable(int(m.tap.Load())) }

// answer takes one frame from the TAP, and reports false if there was none or
// another thread is answering.
func (m *machine) answer() bool {
	if m.answering.Swap(true) {
		return false
	}
	defer m.answering.Store(false)
	n, errno := transfer(unix.SYS_PREADV2, int(m.tap.Load()), m.frame[:])
	if errno == unix.EAGAIN {
		return false
	} else if n <= 0 {
		m.tap.Store(-1) // its interface was deleted; run on without a network
		return false
	}
	m.frames.Add(1)
	now := time.Now()
	m.witness.Beat(now)
	serve := func(message []byte) bool { return m.guest.Answer(message, m.clock(now)) }
	if reply := respond(m.frame[:n], m.nic, serve); reply != nil {
		transfer(unix.SYS_PWRITEV2, int(m.tap.Load()), reply) // like any NIC, we do not hear of a loss
	}
	return true
}

// answerOverdueFrames answers the frames that the first thread is not getting to, as any vCPU
// of a real guest could. That thread always wakes on the same CPU, and on a
// machine that is itself a VM, one CPU can stand still for 50ms.
func (m *machine) answerOverdueFrames() {
	if m.tap.Load() < 0 {
		return
	}
	waiting, before := [...]unix.PollFd{m.frameWaits()}, m.frames.Load()
	if poll(waiting[:], 0); waiting[0].Revents != unix.POLLIN {
		return
	}
	if poll(nil, frameOverdue); m.frames.Load() != before {
		return
	}
	m.busy.Add(1)
	defer m.busy.Add(-1)
	for m.open.Load() && m.answer() {
	}
}

func (m *machine) startWriters() {
	// A P for each pinned goroutine, and one to spare for the runtime.
	procs := max(m.guest.Writers(), 1) + 2
	if m.disk != nil {
		procs++
	}
	runtime.GOMAXPROCS(procs)
	if m.disk != nil {
		go m.useDisk()
	}
	for i := range m.guest.Writers() {
		go m.write(i)
	}
	if m.guest.Writers() == 0 && m.tap.Load() >= 0 {
		go m.standBy()
	}
}

// standBy answers overdue frames in a guest that has no writer to do so. It runs until the process ends.
func (m *machine) standBy() {
	becomeOrdinaryVCPU()
	for {
		sleepWhileFalse(&m.open)
		poll(nil, standByInterval)
		m.answerOverdueFrames()
	}
}

func becomeOrdinaryVCPU() {
	runtime.LockOSThread()
	priority.ResetThread()
	pin()
}

// write runs until the process ends.
func (m *machine) write(i int) {
	becomeOrdinaryVCPU()
	for !m.open.Load() {
		sleepWhileFalse(&m.open)
	}
	for w := m.guest.Writer(i); ; {
		sleep, open := m.turn(w)
		if !open {
			sleepWhileFalse(&m.open)
		} else if sleep > 0 {
			poll(nil, sleep)
			m.answerOverdueFrames()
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
