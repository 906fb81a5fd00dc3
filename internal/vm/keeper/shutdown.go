package keeper

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// hostShutdownSignal tells a keeper that its host is shutting down. systemd sends it to the
// hypervisor as well, so it is one that a process ignores unless it has asked for it.
const hostShutdownSignal = unix.SIGWINCH

var errShuttingDown = errors.New("the VM is shutting down")

// ShutDown presses a running VM's power button, and cuts its power if it still runs after
// grace. The keeper sees to that even if the agent goes, and then leaves a StopNote. The VM
// cannot be paused any more. A second call can only bring the end forward.
func (c *Copy) ShutDown(grace time.Duration) error {
	return c.do(request{Op: opShutDown, For: grace})
}

// A shutdown decides when a guest that has been asked to shut down is asked again, and when
// its power is cut. It does no I/O and reads no clock.
type shutdown struct {
	cutAt   time.Time // zero unless the guest is to shut down
	pressAt time.Time
	cut     bool
}

func (s *shutdown) begun() bool { return !s.cutAt.IsZero() }

func (s *shutdown) begin(cutAt time.Time) {
	if !s.begun() || cutAt.Before(s.cutAt) {
		s.cutAt = cutAt
	}
}

// wait is how long from now the guest can be left alone.
func (s *shutdown) wait(now time.Time) time.Duration {
	if !s.begun() || s.cut {
		return fleet.Forever
	}
	return max(min(s.pressAt.Sub(now), s.cutAt.Sub(now)), 0)
}

// shutdownWait leaves a copy alone while its gate is shut: its handover must end first.
func (k *keeper) shutdownWait(now time.Time) time.Duration {
	if k.gate.state != fleet.Running {
		return fleet.Forever
	}
	return k.shutdown.wait(now)
}

// continueShutdown does what is due of a shutdown.
func (k *keeper) continueShutdown(now time.Time) {
	switch {
	case k.shutdownWait(now) > 0:
	case now.Before(k.shutdown.cutAt):
		k.shutdown.pressAt = now.Add(pressAgainAfter)
		k.cutStallShort()
		_ = k.driver.PressPowerButton() // the button is pressed again, and in the end the power is cut
	default:
		k.shutdown.cut = true
		k.driver.Kill()
	}
}

func (k *keeper) shutDown(grace time.Duration) error {
	if k.gate.state != fleet.Running {
		return fmt.Errorf("the copy is %s, and only a running copy can be shut down", k.gate.state)
	}
	k.throttle.end()
	k.shutdown.begin(time.Now().Add(grace))
	return nil
}

// hostShutsDown gives the guest time to shut down before its host. A staged copy has never run.
func (k *keeper) hostShutsDown() {
	_, _ = unix.Read(k.hostShutdown, make([]byte, 8)) // only resets the eventfd
	if k.gate.state == fleet.Staged {
		k.destroy()
		return
	}
	k.shutdown.begin(time.Now().Add(hostShutdownGrace))
}

// watchForHostShutdown returns an eventfd that becomes readable at each hostShutdownSignal.
func watchForHostShutdown() (fd int, err error) {
	if fd, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return -1, os.NewSyscallError("eventfd", err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, hostShutdownSignal)
	go func() {
		for range signals {
			_, _ = unix.Write(fd, binary.NativeEndian.AppendUint64(nil, 1)) // fails only if it is readable already
		}
	}()
	return fd, nil
}

// wasShutDown reports whether a copy that has ended by itself was meant to, and did not die.
func (k *keeper) wasShutDown() bool {
	return k.mayHaveRun() && (k.shutdown.cut || k.driver.PoweredOff())
}

func (k *keeper) mayHaveRun() bool {
	return k.gate.state == fleet.Running || k.gate.state == fleet.Paused
}

// notePowerOff leaves the StopNote while the hypervisor still shows that its guest has shut down.
func (k *keeper) notePowerOff() {
	if k.mayHaveRun() {
		_ = k.noteStop() // the keeper tries again as it exits, and reports that failure
	}
}
