package keeper

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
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
	mayHaveRun := k.gate.state == fleet.Running || k.gate.state == fleet.Paused
	return mayHaveRun && (k.shutdown.cut || k.driver.PoweredOff())
}

// A StopNote is what a keeper leaves of a VM that was shut down, for an agent to tell the
// ledger. It is on the host's disk, because the host may be about to lose power.
type StopNote struct {
	Spec  fleet.Spec `json:"spec"`
	Label []byte     `json:"label"`
}

// StopNotes is a directory of StopNotes, one at most for each VM. If it is empty, none are kept.
type StopNotes string

const stopNoteSuffix = ".stopped"

func (dir StopNotes) path(vm string) string { return filepath.Join(string(dir), vm+stopNoteSuffix) }

// Write replaces the note of a VM.
func (dir StopNotes) Write(note StopNote) error {
	text, err := json.Marshal(note)
	if err != nil || dir == "" {
		return err
	}
	if err := durable.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(dir.path(note.Spec.Name), text)
}

// VMs names the VMs that have a note.
func (dir StopNotes) VMs() (names []string) {
	files, _ := os.ReadDir(string(dir)) // which does not exist until the first note
	for _, file := range files {
		if name, isNote := strings.CutSuffix(file.Name(), stopNoteSuffix); isNote {
			names = append(names, name)
		}
	}
	return names
}

// Read returns a VM's note, and reports whether there is one that can be read.
func (dir StopNotes) Read(vm string) (note StopNote, found bool) {
	text, err := os.ReadFile(dir.path(vm))
	return note, dir != "" && err == nil && json.Unmarshal(text, &note) == nil
}

// Remove removes a VM's note, if it has one.
func (dir StopNotes) Remove(vm string) error {
	if _, err := os.Lstat(dir.path(vm)); err != nil || dir == "" {
		return nil
	}
	return durable.Remove(dir.path(vm))
}
