// Package keeper holds each copy of a VM behind a gate, which says whether the copy may run.
//
// A keeper is a small process, one for each copy, that outlives the agent. It is the hypervisor's
// parent, and holds the VM's memory and TAP. It promises that the copy runs only while its gate
// says so. It also promises that a dead or frozen agent leaves no VM paused or throttled, unless
// the agent had released the VM. If a keeper dies, its guest keeps running, and gets another keeper
// (reattach.go).
//
// Package handover decides when a gate may be opened. This file is the agent's end; keeper.go is
// the process.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

var (
	// ErrNotPaused means that the VM runs: the watchdog resumed it first.
	ErrNotPaused = errors.New("the VM is not paused")

	// ErrGone means that the keeper no longer listens to this Copy: the copy
	// has ended, or was closed, or another agent has adopted it.
	ErrGone = errors.New("the copy is gone")

	// ErrNoAnswer means that the keeper is stuck. It may yet do what it was asked.
	ErrNoAnswer = errors.New("the keeper does not answer")

	errNotReady = errors.New("the VM is not ready to pause")
	errNotRun   = errors.New("the hypervisor has yet to run the guest")
)

// A Copy is an agent's hold on one copy of a VM. It is safe for concurrent use.
//
// State, Console, PreparePause, the pauses and Throttle give up on a stuck keeper, with ErrNoAnswer:
// what they ask for ends by itself. Commit and Discard kill it. Any other call waits for as
// long as the keeper is stuck, because its outcome must be known.
type Copy struct {
	RunClock

	spec   fleet.Spec
	memory atomic.Pointer[memory.Region]
	tap    *os.File
	gone   chan struct{}
	killed atomic.Bool // by this Copy
	old    bool        // see HasOldKeeper
	tooOld bool        // see CheckVersion

	heldSince   atomic.Pointer[time.Time] // nil unless the last PreparePause found a hold
	guard       stallGuard
	stateBuffer atomic.Pointer[[]byte] // for the next SaveDevices

	open  context.Context // ends with Close
	letGo context.CancelFunc

	mu       sync.Mutex // one call at a time
	tie                 // changes only once the copy has run
	replaced func(error)
	overdue  int    // how many requests were given up whose replies have yet to be read
	died     string // how, once the keeper has said so
}

// Spec is what the copy was launched with.
func (c *Copy) Spec() fleet.Spec { return c.spec }

// Memory is the VM's memory, which can be tracked. It is valid until Close or
// UnloadDevices.
func (c *Copy) Memory() memory.Region { return *c.memory.Load() }

// OrdinaryMemory is how much of the host's memory the guest has taken so far, or zero after Close.
func (c *Copy) OrdinaryMemory() fleet.Bytes {
	allocated, _ := c.Memory().Allocated()
	return allocated
}

// TAP is the Copy's own descriptor of the VM's TAP. It is valid until Close.
func (c *Copy) TAP() *os.File { return c.tap }

// State returns the gate, and the label that was set with it.
func (c *Copy) State() (gate fleet.Gate, label []byte, err error) {
	r, _, err := c.call(request{Op: opState})
	return r.Gate, r.Label, err
}

// ConfirmRan fails unless the guest has run in this copy. An open gate is no proof of that, and
// the source of a move deletes its own copy on this word.
func (c *Copy) ConfirmRan() error {
	return c.do(request{Op: opState, Probe: true})
}

// WarmUp is how long a guest that has moved here took to answer, or zero if that is not known yet.
func (c *Copy) WarmUp() (time.Duration, error) {
	r, _, err := c.call(request{Op: opState})
	return r.WarmUp, err
}

// PreparePause reports whether Pause would now stop the VM without waiting for its disk, or
// for its hypervisor to get ready. Call it between passes until it says so. The VM runs
// meanwhile, and its new disk requests and frames wait, for up to half of maxSilence at a time. An
// error means that no such hold has got ready for too long.
func (c *Copy) PreparePause(maxSilence time.Duration) (ready bool, err error) {
	if c.spec.Hypervisor == fleet.QEMU && c.stateBuffer.Load() == nil {
		c.stateBuffer.Store(new(hypervisor.NewStateBuffer()))
	}
	asked := time.Now()
	r, _, err := c.call(request{Op: opPrepare, For: maxSilence})
	c.heldSince.Store(nil)
	if r.Held > 0 {
		c.heldSince.Store(new(asked.Add(-r.Held)))
	}
	if errors.Is(err, errNotReady) {
		return false, nil
	}
	return err == nil, err
}

// Held is how long the hold that the last PreparePause found has lasted by now, at the most.
func (c *Copy) Held() time.Duration {
	if since := c.heldSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// ErrHoldLapsed means that the VM was not paused, and that PreparePause must be called again.
var ErrHoldLapsed = errors.New("the pause came too late for what had been prepared")

// PausePrepared is a Pause that waits for nothing. It follows a PreparePause that said ready.
func (c *Copy) PausePrepared(watchdog time.Duration) error {
	return c.do(request{Op: opPause, For: watchdog, Prepared: true})
}

// Pause stops a running VM. Once it returns, no byte of memory changes and the
// TAP is not read. The VM runs again by itself, unless it has been released,
// when watchdog has passed, its keeper is replaced or this Copy is closed. After an error it runs,
// or will again by the same rule.
func (c *Copy) Pause(watchdog time.Duration) error {
	return c.do(request{Op: opPause, For: watchdog})
}

// Release lets go of a paused VM: from now on only Resume can make it run. If
// the watchdog came first the error is ErrNotPaused, and the label is unchanged.
func (c *Copy) Release(label []byte) error { return c.do(request{Op: opRelease, Label: label}) }

// Resume opens the gate, whatever it was. The caller must know that no other
// copy can run. A hypervisor that is slow is told again until the VM runs.
//
// For a staged copy, Resume waits for that, however long it takes, or fails if the
// copy dies first. The source must keep its own copy until this one has run.
func (c *Copy) Resume(label []byte) error {
	r, _, err := c.call(request{Op: opResume, Label: label})
	for err == nil && r.Starting || errors.Is(err, ErrNoAnswer) {
		time.Sleep(resumeRetryInterval)
		r, _, err = c.call(request{Op: opState})
	}
	return err
}

// Relabel replaces the label and leaves the gate alone.
func (c *Copy) Relabel(label []byte) error { return c.do(request{Op: opRelabel, Label: label}) }

// Throttle stalls a running VM for a share of the time, about a millisecond at
// once, until the lease runs out, the VM is paused or this Copy is closed.
// Call it again to renew or change that; a share of 0 ends it. No stall outlasts longestStall, even if the keeper is stuck.
func (c *Copy) Throttle(share float64, lease time.Duration) error {
	return c.do(request{Op: opThrottle, Share: share, For: lease})
}

// maxDevices is a hundred times what QEMU needs.
const maxDevices = 32 << 20

// SaveDevices returns all that a paused VM has besides its memory. It changes
// no memory, so it may overlap the last pages.
func (c *Copy) SaveDevices() ([]byte, error) {
	_, files, err := c.call(request{Op: opSave})
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("save %s: the keeper's file did not arrive (raise the agent's limit on open files)", c.spec.Name)
	}
	defer freeLater(files...)
	size, err := files[0].Seek(0, io.SeekEnd)
	if err != nil || size > maxDevices {
		return nil, fmt.Errorf("save %s: the device state takes %d bytes of at most %d: %v", c.spec.Name, size, maxDevices, err)
	}
	state := *cmp.Or(c.stateBuffer.Swap(nil), new([]byte))
	state = slices.Grow(state, int(size))[:size]
	_, err = files[0].ReadAt(state, 0)
	return state, err
}

// LoadDevices gives a staged copy what SaveDevices returned. Call it after the last
// page has landed, since devices read memory as they load. A second call needs
// UnloadDevices first. It fails unless both the keeper and the hypervisor answer, even
// for a VM that has no devices.
func (c *Copy) LoadDevices(state []byte) error {
	file, err := hypervisor.NewStateFile()
	if err != nil {
		return err
	}
	defer freeLater(file)
	if _, err := file.WriteAt(state, 0); err != nil {
		return fmt.Errorf("load %s: %w", c.spec.Name, err)
	}
	return c.do(request{Op: opLoad}, file)
}

// freeLater keeps the freeing of a file's pages out of the pause.
func freeLater(files ...*os.File) { go ipc.CloseAll(files) }

// UnloadDevices readies a staged copy for another LoadDevices. That may take a new
// hypervisor, so call Memory again afterwards. The memory's contents stay.
func (c *Copy) UnloadDevices() error {
	r, files, err := c.call(request{Op: opUnload})
	if err != nil {
		return err
	}
	if len(files) != 1 {
		return fmt.Errorf("unload %s: the keeper passed no userfaultfd (raise the agent's limit on open files)", c.spec.Name)
	}
	region := c.Memory()
	region.Pid, region.Base, region.Faults = r.Pid, r.Base, files[0]
	c.memory.Swap(&region).Faults.Close()
	return nil
}

// Destroy returns once the copy can never run, which is no error if it had
// ended already. Its memory is freed afterwards, and reads as zeros: see Gone.
func (c *Copy) Destroy() error { return c.destroy(request{Op: opDestroy}) }

func (c *Copy) destroy(q request) error {
	err := c.do(q)
	if errors.Is(err, ErrGone) {
		select {
		case <-c.gone:
			return nil
		case <-time.After(exitTimeout):
		}
	}
	return err
}

// Gone is closed when the copy and its keeper have ended, by Destroy or because the VM died,
// if that is before Close. After Destroy, the memory is free by then.
func (c *Copy) Gone() <-chan struct{} { return c.gone }

// CauseOfDeath says why a copy that is Gone, and was not destroyed, has ended.
func (c *Copy) CauseOfDeath() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The keeper has hung up, so this does not wait. An overdue reply may come first.
	for _, _, err := c.receive(); err == nil; _, _, err = c.receive() {
	}
	return cmp.Or(c.died, "the keeper ended without giving a reason, as it does when it is killed, and the hypervisor has ended too")
}

// Close lets go of the copy and leaves it be. Every Copy must be closed, even
// one that is gone, since it holds the TAP and the memory open. Closing the
// last descriptor of a TAP takes tens of milliseconds.
func (c *Copy) Close() error {
	c.letGo()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overdue = 0
	c.guard.stop()
	ipc.CloseAll([]*os.File{c.Memory().File, c.Memory().Faults, c.tap})
	return c.tie.Close()
}

func (c *Copy) do(q request, files ...*os.File) error {
	_, _, err := c.call(q, files...)
	return err
}

func (c *Copy) call(q request, files ...*os.File) (r reply, passed []*os.File, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, passed, err = c.exchangeWithAnyKeeper(q, files)
	switch {
	case hungUp(err):
		err = ErrGone
	case err == nil:
		c.Note(r.Gate == fleet.Running && !r.Resuming, r.RunningFor)
		err = r.err()
	}
	if err != nil {
		return r, nil, fmt.Errorf("%s %s: %w", q.Op, c.spec.Name, err)
	}
	c.guardStalls(q)
	return r, passed, nil
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EBADF)
}

// mayGiveUp reports whether what a request asks for ends by itself.
func (o op) mayGiveUp() bool {
	return o == opState || o == opPrepare || o == opPause || o == opThrottle || o == opConsole || o.isAboutDisk()
}

// exchange lets no queue of old orders build up for a keeper that is stuck. Only the end of
// tracking may wait behind an outstanding request, since nobody would ask for that again.
func (c *Copy) exchange(q request, files []*os.File) (reply, []*os.File, error) {
	mayGiveUp := q.Op.mayGiveUp()
	for c.overdue > 0 {
		if mayGiveUp && !ipc.Await(c.conn.Fd(), time.Now()) {
			if q.Op == opEndTracking && c.overdue == 1 && c.conn.Send(q) == nil {
				c.overdue++
			}
			return reply{}, nil, ErrNoAnswer
		}
		c.overdue--
		if _, _, err := c.receive(); err != nil {
			return reply{}, nil, err
		}
	}
	if err := c.conn.Send(q, files...); err != nil {
		return reply{}, nil, err
	}
	c.conn.Expect()
	if mayGiveUp && !ipc.AwaitFor(c.conn.Fd(), replyTimeout) {
		c.overdue++
		return reply{}, nil, ErrNoAnswer
	}
	return c.receive()
}

// receive takes the news of a death for the hanging up that follows it.
func (c *Copy) receive() (r reply, passed []*os.File, err error) {
	passed, err = c.conn.Receive(&r)
	if r.Died != "" {
		c.died, err = r.Died, io.EOF
	}
	return r, passed, err
}
