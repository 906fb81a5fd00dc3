package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// rigSwitches are power switches that a test holds.
type rigSwitches struct {
	unreadable atomic.Bool
	off        sync.Map                              // the hosts
	onCut      atomic.Pointer[func(context.Context)] // runs while the fence agent does
}

func (*rigSwitches) CheckKnows(string) error { return nil }

func (s *rigSwitches) ReadStatus(_ context.Context, host string) error {
	if _, isOff := s.off.Load(host); s.unreadable.Load() {
		return errors.New("the BMC does not answer")
	} else if !isOff {
		return fencing.ErrPoweredOn
	}
	return nil
}

func (s *rigSwitches) CheckOff(ctx context.Context, host string) error {
	return s.ReadStatus(ctx, host)
}

func (s *rigSwitches) PowerOff(ctx context.Context, host string) error {
	if meanwhile := s.onCut.Load(); meanwhile != nil {
		(*meanwhile)(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !s.unreadable.Load() {
		s.off.Store(host, true)
	}
	return s.ReadStatus(ctx, host)
}

func newRigWithSwitches(t *testing.T) (*rig, *rigSwitches) {
	switches := new(rigSwitches)
	return newRigWith(t, func(r *rig) *ledger.Client {
		r.switches = switches
		return r.ledger
	}), switches
}

// Bug 2009.
func TestAProbeThatDoesNotFinishProvesNothing(t *testing.T) {
	t.Parallel()
	r, _ := newRigWithSwitches(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.onProbe.Store("r1h0", func() (bool, error) { return false, nil })
	for _, command := range []string{"host evacuate r0h0 --fenced", "vm start db --fenced", "host fence r0h0", "host fence r0h0 --manual"} {
		var probes atomic.Int32
		r.onProbe.Store("r0h1", func() (bool, error) {
			if probes.Add(1) == 1 {
				return false, context.DeadlineExceeded
			}
			return true, nil
		})
		r.expect(exitRefused, command, "kernel", "answers")
		r.onProbe.Store("r0h1", func() (bool, error) { return false, context.DeadlineExceeded })
		r.expect(exitRefused, command, "r0h1 has not finished its probe")
	}
	r.wantBoots("db@r0h0")

	r.onProbe.Store("r0h1", func() (bool, error) { // a prober that dies holds nothing up
		r.setDead("r0h1", true)
		return false, context.DeadlineExceeded
	})
	r.expect(0, "host fence r0h0")
}

// Bug 2010. Each host has had its power back since the fence, and has not been heard.
func TestAFenceEndsWithItsDownMarkAndWithARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		since func(*rig)
		code  int
	}{
		"a restart of the store": {func(r *rig) { r.store.Restart() }, 0},
		"a new leader":           {(*rig).afterLeaderRestarts, 0},
		"a restore":              {(*rig).restoreInPlace, exitRefused},
		"host up":                {func(r *rig) { r.expect(0, "host up r0h0") }, exitRefused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, switches := newRigWithSwitches(t)
			r.expect(0, "vm create db --at r0h0")
			r.setDead("r0h0", true)
			r.expect(0, "host fence r0h0")
			switches.unreadable.Store(true)
			c.since(r)
			r.expect(0, "host down r0h0")
			if c.code == 0 {
				r.await("the fence counts", func() bool { return r.run("host evacuate r0h0 --fenced").code == 0 })
				return
			}
			r.expect(c.code, "host evacuate r0h0 --fenced", "r0h0 may have power")
			r.afterLeaderRestarts()
			r.expect(c.code, "vm start db --fenced", "r0h0 may have power")
			r.wantBoots("db@r0h0")
			r.expect(0, "host fence r0h0 --manual")
		})
	}
}

// Bug 2011.
func TestAHostIsClosedWhileItsPowerMayGo(t *testing.T) {
	t.Parallel()
	t.Run("it returns empty", func(t *testing.T) {
		t.Parallel()
		r, switches := newRigWithSwitches(t)
		r.setDead("r1h0", true)
		switches.onCut.Store(new(func(context.Context) {
			r.setDead("r1h0", false)
			defer r.setDead("r1h0", true)
			created, checked := r.run("vm create db --at r1h0"), r.run("host check r1h0 --wait 0s")
			if created.code != exitRefused || checked.code != exitRefused {
				t.Errorf("while the fence agent ran, vm create exited %d, and host check %d", created.code, checked.code)
			}
		}))
		r.expect(0, "host fence r1h0")
		r.setDead("r1h0", false)
		r.expect(0, "host up r1h0")
		r.expect(0, "vm create web --at r1h0")
	})
	t.Run("it returns with a VM", func(t *testing.T) {
		t.Parallel()
		r, switches := newRigWithSwitches(t)
		r.expect(0, "vm create db --at r1h0")
		r.setDead("r1h0", true)
		switches.onCut.Store(new(func(ctx context.Context) {
			r.setDead("r1h0", false)
			eventually(time.Minute, func() bool { return ctx.Err() != nil })
		}))
		r.expect(exitFailed, "host fence r1h0", "the fence agent was stopped")
		r.afterLeaderRestarts()
		r.expect(exitRefused, "vm create web --at r1h0")
		r.expect(0, "uncordon r1h0")
		r.expect(0, "vm create web --at r1h0 --memory 8MiB")
	})
	t.Run("a move to it is open", func(t *testing.T) {
		t.Parallel()
		r, switches := newRigWithSwitches(t)
		r.expect(0, "vm create db --at r0h0")
		r.setDead("r1h0", true)
		r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open} })
		switches.onCut.Store(new(func(context.Context) {
			if must.Get(r.ledger.VM(t.Context(), "db")).VM.Move.UnderWay() {
				t.Error("the power was cut under an open move")
			}
		}))
		fenced := make(chan result, 1)
		go func() { fenced <- r.run("host fence r1h0") }()
		r.await("the fence has begun", func() bool { return len(fenced) > 0 || r.isCordoned("r1h0") })
		r.editRecord("db", func(vm *fleet.VM) { vm.Move.State = fleet.Aborted })
		if ended := <-fenced; ended.code != 0 {
			t.Error(ended)
		}
	})
	t.Run("it returns as it is closed", func(t *testing.T) {
		t.Parallel()
		r, _ := newRigWithSwitches(t)
		r.setDead("r1h0", true)
		r.onProbe.Store("r0h0", func() (bool, error) {
			h, _ := r.ledger.Host(t.Context(), "r1h0")
			return h.Cordoned, nil
		})
		r.expect(exitRefused, "host fence r1h0", "the kernel of r1h0 answers")
		if r.isCordoned("r1h0") {
			t.Error("a refused fence has left its host closed")
		}
	})
}

// Bug 2130. The agent of r0h0 dies after the command's own probes, while db awaits its turn.
func TestAFenceCoversNoHostThatNobodyHasProbed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --memory 8MiB")
	r.expect(0, fmt.Sprintf("vm create app --count %d --at r0h1 --memory 8MiB", leader.MaxParallelVMs))
	r.setDead("r0h1", true)
	r.expect(0, "host down r0h1")
	killAgent := sync.OnceFunc(func() {
		r.onProbe.Store("r1h0", func() (bool, error) { return true, nil })
		r.setDead("r0h0", true)
		r.run("host down r0h0")
	})
	for i := range leader.MaxParallelVMs {
		r.refuseBootAfter.Store(fmt.Sprint("app-", i), killAgent)
	}
	if got := r.run("vm start app db --fenced"); got.code == 0 || r.record("db").Host != "r0h0" || r.record("db").Stopped {
		t.Errorf("db has been taken from a host whose kernel answers: %v", got)
	}
}

// Bug 2018. The agent has its password from a file of its own.
func TestAViewerReadsNothingThatAFenceAgentHasSaid(t *testing.T) {
	t.Parallel()
	agent := filepath.Join(t.TempDir(), "agent")
	must.Do(t, os.WriteFile(agent, []byte("#!/bin/sh\necho 'cannot log in with \"hunter2\"'\nexit 1\n"), 0o700))
	r := newRigWith(t, func(r *rig) *ledger.Client {
		r.switches = must.Get(fencing.New(agent, ""))
		return r.ledger
	})
	r.setDead("r0h0", true)
	r.expect(exitFailed, "host fence r0h0", "hunter2")
	viewer := r.api(pki.Viewer)
	var shown string
	r.await("the viewer sees the failure", func() bool {
		events, _ := viewer.ListEvents(t.Context(), &ferryv1.ListEventsRequest{})
		shown = events.String()
		return strings.Contains(shown, "the fence agent exited")
	})
	if strings.Contains(shown, "hunter2") {
		t.Error(shown)
	}
}

// Bug 2193.
func TestAHostThatCannotProbeBlocksNoFenceThatHasOtherProof(t *testing.T) {
	t.Parallel()
	cannotProbe := func() (bool, error) {
		return false, connect.NewWireError(connect.CodeUnknown, errors.New("permission denied"))
	}
	t.Run("another rack has probed", func(t *testing.T) {
		t.Parallel()
		r := newRig(t)
		r.register(rigHost("r2h0", 5))
		r.expect(0, "vm create db --at r2h0")
		r.setDead("r0h0", true)
		r.onProbe.Store("r0h1", cannotProbe)
		r.onProbe.Store("r2h0", cannotProbe)
		r.expect(exitRefused, "host down r0h0 --fenced", "cannot tell")
		r.onProbe.Delete("r0h1")
		r.expect(0, "host down r0h0 --fenced")
	})
	t.Run("the status is off", func(t *testing.T) {
		t.Parallel()
		r, _ := newRigWithSwitches(t)
		r.setDead("r0h0", true)
		r.onProbe.Store("r0h1", cannotProbe)
		r.expect(exitRefused, "host fence r0h0", "cannot tell", "--force")
		r.expect(0, "host fence r0h0 --force")
		r.expect(0, "host evacuate r0h0 --fenced")
	})
}
