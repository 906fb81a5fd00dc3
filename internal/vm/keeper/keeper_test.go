package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

func TestACopyOfMemoryCarriesOn(t *testing.T) {
	source, destination := start(t, small, false), start(t, small, true)
	if allocated, err := destination.Memory().Allocated(); allocated != 0 {
		t.Errorf("a staged copy has touched %v of its memory, %v", allocated, err)
	}
	source.wantRunning()
	before := source.add(5)

	must.Do(t, source.Pause(time.Hour))
	devices, err := source.SaveDevices()
	must.Do(t, err)
	must.Do(t, destination.Memory().Fill(0, source.dump()))
	must.Do(t, source.Release([]byte("let go")))
	must.Do(t, destination.LoadDevices(devices))
	destination.wantStill()
	must.Do(t, destination.Resume([]byte("committed")))

	destination.wantGate(fleet.Running, "committed")
	destination.wantRunning()
	if after := destination.add(2); after.Value != 7 || after.Done < before.Done || after.Due < before.Due {
		t.Errorf("the guest said %+v before the move and %+v after adding 2", before, after)
	}
	source.wantGate(fleet.Released, "let go")
	source.wantStill()

	left, _ := witness.ReadDir(source.config.Witness)
	arrived, _ := witness.ReadDir(destination.config.Witness)
	if last, first := left[0].Runs[0], arrived[0].Runs[0]; !last.Paused || !last.To.Before(first.From) || first.Paused {
		t.Errorf("the witnesses saw %v and then %v", last, first)
	}
}

func TestNoSignalOpensTheGate(t *testing.T) {
	r := start(t, writer(8*fleet.MiB, 2500*fleet.MBps), false)
	r.wantRunning()
	must.Do(t, r.Pause(time.Hour))
	for _, signal := range []unix.Signal{unix.SIGCONT, unix.SIGSTOP, unix.SIGCONT, unix.SIGURG} {
		must.Do(t, unix.Kill(r.Memory().Pid, signal))
		r.signalKeeper(signal)
	}
	r.wantStill()
	must.Do(t, r.Resume(nil))
	if _, answered := r.await(testTimeout); !answered {
		t.Error("the request that waited through the pause was lost")
	}
}

func TestTheWatchdogResumesAVMThatIsNotReleased(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, r.Pause(time.Millisecond))
	r.wantRunning()
	if err := r.Release([]byte("too late")); !errors.Is(err, ErrNotPaused) {
		t.Errorf("a late release gave %v", err)
	}
	r.wantGate(fleet.Running, "launched")
}

// The watchdog is steered to where it races the release, whatever the machine.
func TestExactlyOneOfReleaseAndWatchdogWins(t *testing.T) {
	r := start(t, small, false)
	wins := map[fleet.Gate]int{}
	watchdog := 100 * time.Microsecond
	for wins[fleet.Released] < 100 || wins[fleet.Running] < 100 {
		must.Do(t, r.Pause(watchdog))
		err := r.Release(nil)
		r.send(1)
		_, answered := r.await(2 * time.Millisecond)
		gate, _, _ := r.State()
		switch wins[gate]++; {
		case err == nil && gate == fleet.Released && !answered:
			watchdog -= watchdog / 8
		case errors.Is(err, ErrNotPaused) && gate == fleet.Running:
			watchdog += watchdog / 8
		default:
			t.Fatalf("release gave %v, the gate is %s, and answered is %t", err, gate, answered)
		}
		must.Do(t, r.Resume(nil))
		r.add(0)
	}
	if got, want := r.add(0).Value, wins[fleet.Released]+wins[fleet.Running]; got != uint64(want) {
		t.Errorf("the register is %d after %d additions", got, want)
	}
}

func TestWhenTheAgentDies(t *testing.T) {
	tests := []struct {
		name   string
		staged bool
		before func(*Copy) error
		want   fleet.Gate
	}{
		{"a running VM runs on", false, func(*Copy) error { return nil }, fleet.Running},
		{"a paused VM runs again", false, func(c *Copy) error { return c.Pause(time.Hour) }, fleet.Running},
		{"a throttled VM runs freely", false, func(c *Copy) error { return c.Throttle(0.9, time.Hour) }, fleet.Running},
		{"a released VM stays shut", false, func(c *Copy) error {
			return errors.Join(c.Pause(time.Hour), c.Release([]byte("note")))
		}, fleet.Released},
		{"a staged copy stays shut", true, func(*Copy) error { return nil }, fleet.Staged},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			r := start(t, small, test.staged)
			must.Do(t, r.Relabel([]byte("note")))
			must.Do(t, test.before(r.Copy))
			r.Close()
			if test.want == fleet.Running {
				r.wantRunning()
				r.wantStallsToEnd()
			}
			r.restartAgent()
			r.wantGate(test.want, "note")
			if test.want != fleet.Running {
				r.wantStill()
			}
			if r.Spec() != small {
				t.Errorf("adopted %+v", r.Spec())
			}
		})
	}
}

func (r *rig) wantStallsToEnd() {
	r.Helper()
	r.eventually("the stalls end", func() bool {
		before := r.add(0)
		time.Sleep(aWhile)
		return r.add(0).Stalled == before.Stalled
	})
}

func TestANewAgentCancelsWhatTheOldOneLeftUnread(t *testing.T) {
	r := start(t, small, true)
	old := r.Copy
	defer old.Close()
	r.stopKeeper()
	must.Do(t, old.conn.Send(request{Op: opResume}))
	conn, err := ipc.Dial(r.socket())
	must.Do(t, err)
	r.signalKeeper(unix.SIGCONT)

	next, greeting, shared, err := receiveGreeting(conn)
	must.Do(t, err)
	r.Copy = newCopy(next, greeting, shared)
	r.wantGate(fleet.Staged, "launched")
	if err := old.Resume(nil); !errors.Is(err, ErrGone) {
		t.Errorf("the old agent's resume gave %v", err)
	}
}

func TestAThrottleCostsWritesUntilItEnds(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, r.Throttle(0.5, time.Hour))
	r.eventually("stalls add up", func() bool { return r.add(0).Stalled > aWhile })
	must.Do(t, r.Throttle(0.5, time.Millisecond))
	r.wantStallsToEnd()
	reply := r.add(0)
	forfeit := uint64(small.Workload.Dirty.Rate.In(reply.Stalled) / fleet.PageSize)
	if lost := reply.Due - reply.Done; lost+1 < forfeit {
		t.Errorf("stalls of %v cost %d writes, want at least %d", reply.Stalled, lost, forfeit)
	}

	must.Do(t, r.Throttle(0.9, time.Hour))
	must.Do(t, r.Pause(time.Hour))
	must.Do(t, r.Resume(nil))
	r.wantStallsToEnd()
}

// A machine that stands still in mid-stall can spoil one measurement, so the test waits for a
// good one. A keeper that stalled its VM for three times the share would never give it.
func TestAThrottleTakesNoMoreThanItsShare(t *testing.T) {
	const share = 0.25
	r := start(t, small, false)
	must.Do(t, r.Throttle(share, time.Hour))
	r.eventually("the stalls keep to their share", func() bool {
		began, before := time.Now(), r.add(0).Stalled
		var stalled time.Duration
		r.eventually("stalls add up", func() bool {
			stalled = r.add(0).Stalled - before
			return stalled > 100*time.Millisecond
		})
		return stalled.Seconds() < 1.2*share*time.Since(began).Seconds()
	})
}

func TestAPauseThatFailsLeavesTheVMRunning(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGSTOP))
	r.eventually("the stand-in has stopped", func() bool { return strings.Contains(r.status(), "T (stopped)") })
	if err := r.Pause(time.Hour); err == nil {
		t.Error("paused a stand-in that cannot answer")
	}
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGCONT))
	r.wantGate(fleet.Running, "launched")
	r.wantRunning()
	must.Do(t, r.Pause(time.Hour))
	r.wantStill()
}

func (r *rig) status() string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.Memory().Pid))
	return string(status)
}

func TestTheEndOfACopy(t *testing.T) {
	tests := map[string]func(*rig){
		"destroyed while running": func(r *rig) { must.Do(r, r.Destroy()) },
		"destroyed while paused":  func(r *rig) { must.Do(r, errors.Join(r.Pause(time.Hour), r.Destroy())) },
		"the hypervisor dies":     func(r *rig) { must.Do(r, unix.Kill(r.Memory().Pid, unix.SIGKILL)) },
		"the keeper dies with an empty store, under a stopped hypervisor": func(r *rig) {
			r.stopKeeper()
			must.Get(r.hypervisorsStore().Read(make([]byte, 1))) // which empties it
			must.Do(r, unix.Kill(r.Memory().Pid, unix.SIGSTOP))
			r.signalKeeper(unix.SIGKILL)
		},
	}
	for name, end := range tests {
		t.Run(name, func(t *testing.T) {
			r := start(t, small, false)
			end(r)
			r.wantGone()
			r.eventually("the hypervisor has ended", func() bool { return !strings.Contains(r.status(), "VmSize") })
			if err := r.Resume(nil); !errors.Is(err, ErrGone) {
				t.Errorf("resume gave %v", err)
			}
			must.Do(t, r.Destroy())
			if left := adoptAll(t, r.config.Dir); len(left) != 0 || r.socket()+r.files(specSuffix)+r.files(stateSuffix) != "" {
				t.Errorf("adopted %d copies, and found the files %q", len(left), r.files(""))
			}
			if allocated, _ := r.Memory().Allocated(); allocated != 0 && strings.HasPrefix(name, "destroyed") {
				t.Errorf("%v of memory was not freed", allocated)
			}
		})
	}
}

func TestGuestsDoNotRunAsRoot(t *testing.T) {
	root := regexp.MustCompile(`(?m)^(Uid|Gid|Groups):.*\b0\b`)
	for _, spec := range []fleet.Spec{small, counting(t)} {
		if status := start(t, spec, false).status(); root.MatchString(status) || !strings.Contains(status, "CapPrm:\t0000000000000000") {
			t.Errorf("%s has privileges:\n%s", spec.Hypervisor, status)
		}
	}
}

func TestALaunchThatFailsLeavesNothing(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	tests := []struct {
		ctx  context.Context
		spec fleet.Spec
		want string
	}{
		{t.Context(), writer(fleet.PageSize, 0), "at least two pages"},
		{cancelled, writer(fleet.GiB, 0), "canceled"},
	}
	for _, test := range tests {
		dir := t.TempDir()
		_, err := Launch(test.ctx, Config{Dir: dir}, test.spec, nil, os.Stdin, false)
		if left, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), test.want) || len(left) > 0 {
			t.Errorf("got %v and left %v; want %q", err, left, test.want)
		}
	}
}
