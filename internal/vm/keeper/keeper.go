package keeper

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// A keeper is the process. One goroutine does everything in turn, which is what
// makes each change of the gate atomic.
type keeper struct {
	order    order
	machine  hypervisor.Machine // the order's, with its files
	driver   hypervisor.Driver
	self     *os.File // a pidfd, for agents to watch
	listener *os.File
	agent    *ipc.Conn // nil while there is none
	agents   int       // that the copy has had, so the latest has this number

	unattended bool // the supervisor has started this keeper, and no agent has made a request yet

	hostShutdown int // an eventfd

	gate          gate
	saved         saved
	throttle      throttle
	shutdown      shutdown
	resumePending bool      // the gate is open, and the hypervisor has yet to follow
	resumedAt     time.Time // when it last did
	hasRun        bool
	seenRunning   bool // by a probe, or else the copy was booted here
	destroyed     bool
	keepsMemory   bool // for the agent, although the copy is destroyed
}

// serve returns when the copy has been destroyed or its hypervisor has died.
func (k *keeper) serve() {
	for !k.destroyed {
		k.runTimers()
		events, nextTending := k.tendDisk()
		k.save()
		fds := []unix.PollFd{
			ipc.Readable(k.driver.ExitFd()),
			ipc.Readable(int(k.listener.Fd())),
			ipc.Readable(-1),
			ipc.Readable(k.hostShutdown),
			ipc.Readable(events),
		}
		if k.agent != nil {
			fds[2] = ipc.Readable(k.agent.Fd())
		}
		now := time.Now()
		wait := min(k.gate.wait(now), k.throttle.wait(now), k.shutdownWait(now), nextTending)
		if k.resumePending {
			wait = min(wait, resumeRetryInterval)
		}
		ipc.Poll(fds, wait)

		// A new agent goes before the old one's requests, so that what it is
		// told of the gate stays true.
		switch {
		case fds[0].Revents != 0:
			return
		case fds[1].Revents != 0:
			k.acceptAgent()
		case fds[2].Revents != 0:
			k.handleRequest()
		case fds[3].Revents != 0:
			k.hostShutsDown()
		}
	}
}

// runTimers does what falls due without being asked: the watchdog, a shutdown and stalls.
func (k *keeper) runTimers() {
	now := time.Now()
	if k.gate.overdue(now) {
		_ = k.resume(k.gate.label) // fails only for a staged copy, which has no watchdog
	} else if k.resumePending {
		_ = k.resumeHypervisor() // a failure sets resumePending, and is tried again
	}
	k.continueShutdown(now)
	k.continueThrottle(now)
}

func (k *keeper) continueThrottle(now time.Time) {
	if k.throttle.wait(now) > 0 {
		return
	}
	if !k.throttle.stalled && k.throttle.putOffStall(now, k.driver.FramesWait()) {
		return
	}
	k.throttle.flip(now)
	if k.throttle.stalled {
		k.driver.Stall()
	} else {
		k.unstall()
	}
}

// unstall does not tell the guest of more time than it has lost: the agent has ended a stall that seems longer.
func (k *keeper) unstall() { k.driver.Unstall(min(k.throttle.stall, longestStall)) }

func (k *keeper) acceptAgent() {
	if agent, err := ipc.Accept(k.listener); err == nil {
		k.greetNew(agent)
	}
}

// greetNew saves the new agent's number first, so that the last agent does not replace this keeper
// for hanging up. An unattended keeper's caller may be that last agent, and keeps the number:
// otherwise it would take its copy for gone if this keeper died before the greeting.
func (k *keeper) greetNew(agent *ipc.Conn) {
	if !k.unattended || k.agents == 0 {
		k.agents++
	}
	k.save()
	k.dropAgent()
	k.greet(agent)
}

func (k *keeper) greet(agent *ipc.Conn) {
	k.agent = agent
	memory := k.driver.Memory()
	hello := greeting{Spec: k.machine.Spec, Pid: memory.Pid, Base: memory.Base, HugePages: memory.HugePages, Agent: k.agents}
	if err := agent.Send(hello, memory.File, memory.Faults, k.machine.TAP, k.self, k.saved.file.File); err != nil {
		k.dropAgent()
	}
}

// dropAgent hangs up on the agent, and ends any pause or throttle that it had imposed.
func (k *keeper) dropAgent() {
	if k.agent != nil {
		k.agent.Close()
		k.agent = nil
	}
	k.gate.abandon()
	if !k.unattended { // or else the last keeper's agent may come back, and go on with its move
		k.driver.EndTracking()
	}
	k.throttle.end()
}

func (k *keeper) handleRequest() {
	var q request
	given, err := k.agent.Receive(&q)
	if err != nil {
		k.dropAgent()
		return
	}
	k.unattended = false
	defer ipc.CloseAll(given)
	result, err := k.do(q, given)
	defer ipc.CloseAll(result)
	k.save()

	r := reply{Gate: k.gate.state, Starting: k.resumePending && !k.hasRun, Resuming: k.resumePending}
	if !k.resumedAt.IsZero() {
		r.RunningFor = time.Since(k.resumedAt)
	}
	if q.Op == opState {
		r.Label = k.gate.label
		r.WarmUp = k.driver.WarmUp()
	} else if q.Op == opConsole {
		r.Console, err = k.console(q)
	}
	if q.Op == opPrepare {
		r.Held = k.driver.Held()
	}
	if q.Op == opDiskStatus && q.TakeWrites {
		r.DiskWrites = k.driver.TakeDiskWrites()
	} else if q.Op == opDiskStatus {
		r.Disk = k.driver.DiskStatus()
	}
	passed := result
	if err != nil {
		r.Error = err.Error()
	} else if q.Op == opUnload {
		memory := k.driver.Memory()
		r.Pid, r.Base, passed = memory.Pid, memory.Base, []*os.File{memory.Faults}
	}
	if err := k.agent.Send(r, passed...); err != nil {
		k.dropAgent()
	}
}

func (k *keeper) do(q request, given []*os.File) (result []*os.File, err error) {
	switch q.Op {
	case opConsole, opDiskStatus: // handleRequest adds what these ask for
	case opState:
		if q.Probe {
			err = k.confirmRan()
		}
	case opShutDown:
		err = k.shutDown(q.For)
	case opPrepareTracking:
		err = k.prepareTracking(q.For)
	case opEndTracking:
		k.driver.EndTracking()
	case opVerifyDisk:
		err = k.verifyDisk(q.Identity, q.For)
	case opThrottle:
		if k.gate.state == fleet.Running {
			k.throttle.set(q.Share, time.Now().Add(q.For))
		}
	case opPrepare:
		err = k.preparePause(q.For)
	case opPause:
		err = k.pause(q.For, q.Prepared)
	case opSave:
		return k.saveDevices()
	case opRelease:
		err = k.release(q.Label)
	case opLoad:
		err = k.load(given)
	case opUnload:
		err = k.unload()
	case opResume:
		err = k.resume(q.Label)
	case opRelabel:
		err = k.relabel(q.Label, q.Probe)
	case opDestroy:
		k.keepsMemory = q.KeepMemory && k.gate.state == fleet.Staged
		k.destroy()
	default:
		err = errTooOld
	}
	return result, err
}

// confirmRan fails until the hypervisor has been seen running the guest.
func (k *keeper) confirmRan() error {
	if !k.seenRunning && k.guestMayRun() {
		running, err := k.driver.Probe()
		if err != nil {
			return err
		}
		k.seenRunning = running
	}
	if !k.seenRunning {
		return errNotRun
	}
	return nil
}

func (k *keeper) relabel(label []byte, probe bool) error {
	if probe {
		if _, err := k.driver.Probe(); err != nil {
			return err
		}
	}
	k.gate.label = label
	return nil
}

func (k *keeper) preparePause(lease time.Duration) error {
	if k.gate.state != fleet.Running {
		return fmt.Errorf("the copy is already %s", k.gate.state)
	}
	k.cutStallShort()
	return unlessReady(k.driver.PreparePause(lease))
}

// cutStallShort comes before a command to the hypervisor, which cannot answer while it is stalled.
func (k *keeper) cutStallShort() {
	if k.throttle.stalled {
		k.throttle.flip(time.Now())
		k.unstall()
	}
}

func unlessReady(ready bool, err error) error {
	if err == nil && !ready {
		return errNotReady
	}
	return err
}

func (k *keeper) pause(watchdog time.Duration, prepared bool) error {
	if k.gate.state != fleet.Running {
		return fmt.Errorf("the copy is already %s", k.gate.state)
	}
	if k.shutdown.begun() {
		return errShuttingDown // only this keeper knows when to cut the power
	}
	k.throttle.end()
	k.runTimers()
	if prepared && !k.driver.KeepHold() {
		return ErrHoldLapsed
	}
	if err := k.driver.Pause(); err != nil {
		// The hypervisor may yet obey, and then it must find the opposite order next.
		_ = k.resumeHypervisor() // a failure sets resumePending, and is tried again
		return err
	}
	k.resumePending = false
	k.gate.pause(time.Now().Add(watchdog))
	return nil
}

func (k *keeper) release(label []byte) error {
	if k.gate.state == fleet.Released && bytes.Equal(label, k.gate.label) {
		return nil // the last keeper died before it could answer
	}
	now := time.Now()
	if !k.gate.release(now, label) {
		return ErrNotPaused
	}
	k.driver.ReleaseDisk()
	// Without the record, a lab's judge only excuses less.
	_ = witness.NoteRelease(k.machine.Witness, witness.Release{VM: k.machine.Spec.Name, At: now})
	return nil
}

func (k *keeper) saveDevices() ([]*os.File, error) {
	if k.gate.state != fleet.Paused && k.gate.state != fleet.Released {
		return nil, ErrNotPaused
	}
	file, err := k.driver.SaveDevices()
	if err != nil {
		return nil, err
	}
	return []*os.File{file}, nil
}

func (k *keeper) load(given []*os.File) error {
	if k.gate.state != fleet.Staged || len(given) != 1 {
		return fmt.Errorf("the copy is %s, and only a staged copy takes device state", k.gate.state)
	}
	return k.driver.LoadDevices(given[0])
}

func (k *keeper) unload() error {
	if k.gate.state != fleet.Staged {
		return fmt.Errorf("the copy is %s, and only a staged copy gives up its device state", k.gate.state)
	}
	// Starting a hypervisor and mapping its memory take too long for real-time priority.
	priority.ResetThread()
	defer priority.SetRealtime()
	if err := k.driver.UnloadDevices(); err != nil {
		return err
	}
	k.steerOOMKiller()
	return nil
}

// resume opens the gate first: if the hypervisor's answer is lost, the VM may
// be running, and the gate must never say less than that.
func (k *keeper) resume(label []byte) error {
	if !k.gate.resume(label) {
		return nil
	}
	k.save()
	// This is now the only copy that may run, so it is not given up for being
	// slow: runTimers tells it again. If it has died, the agent hears of that anyway.
	if err := k.resumeHypervisor(); errors.Is(err, hypervisor.ErrNoDevices) {
		return err
	}
	return nil
}

func (k *keeper) resumeHypervisor() error {
	err := k.driver.Resume()
	k.resumePending, k.resumedAt = err != nil, time.Now()
	if err == nil && !k.hasRun {
		k.hasRun = true
		k.steerOOMKiller()
	}
	return err
}

// destroy returns once the guest can never run. Behind a shut gate that is at
// once, long before the kernel has taken a large process apart.
func (k *keeper) destroy() {
	k.destroyed = true
	k.driver.Kill()
	if k.gate.state == fleet.Running {
		k.driver.Wait()
	}
}
