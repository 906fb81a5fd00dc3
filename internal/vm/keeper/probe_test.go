package keeper

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

func TestAnOpenGateIsNoProofThatTheGuestHasRun(t *testing.T) {
	t.Parallel()
	r := start(t, small, true)
	must.Do(t, r.Memory().Fill(0, start(t, small, false).dump()))
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGSTOP))
	r.eventually("the stand-in has stopped", func() bool { return strings.Contains(r.status(), "T (stopped)") })
	must.Do(t, r.do(request{Op: opResume}))
	if r.ConfirmRan() == nil {
		t.Error("the keeper vouches for a guest that has never run")
	}
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGCONT))
	r.eventually("the keeper vouches for the guest", func() bool { return r.ConfirmRan() == nil })
}

// A halted is a hypervisor that has said yes to the resume, and has then stopped its guest.
type halted struct{ hypervisor.Driver }

func (halted) Probe() (bool, error) { return false, nil }

func TestAKeeperDoesNotVouchForAGuestThatWasHaltedAsItResumed(t *testing.T) {
	k := &keeper{driver: halted{}, gate: gate{state: fleet.Running}, hasRun: true}
	if _, err := k.do(request{Op: opState, Probe: true}, nil); !errors.Is(err, errNotRun) {
		t.Errorf("the probe gave %v", err)
	}
}

func TestQEMUIsProbedAtItsCommitAndAfterItsResume(t *testing.T) {
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	must.Do(t, destination.Commit(nil))
	source.wantCounting()
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	must.Do(t, destination.Commit([]byte("committed")))
	destination.wantGate(fleet.Staged, "committed")
	if destination.ConfirmRan() == nil {
		t.Error("the keeper vouches for a staged copy")
	}
	must.Do(t, destination.Resume(nil))
	destination.eventually("the keeper vouches for the guest", func() bool { return destination.ConfirmRan() == nil })
	destination.wantCounting()
}

// As from an older source, whose agent had no descriptor left to fetch it with.
func TestAStagedQEMUDoesNotPassWithoutDeviceState(t *testing.T) {
	if start(t, counting(t), true).LoadDevices(nil) == nil {
		t.Error("the copy has loaded no state at all")
	}
}
