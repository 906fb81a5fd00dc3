package keeper

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func (r *rig) wantOrphan(want fleet.Spec) Orphan {
	r.Helper()
	orphans := must.Get(Orphans(r.config.Dir))
	if len(orphans) != 1 || orphans[0].Spec != want {
		r.Fatalf("the orphans are %+v, want one with %+v", orphans, want)
	}
	return orphans[0]
}

func TestAStuckKeeperIsListedWithItsVM(t *testing.T) {
	r := start(t, small, false)
	r.stopKeeper()
	defer r.signalKeeper(unix.SIGCONT)
	r.wantOrphan(small)
}

func TestAPauseThatWasGivenUpEndsByItself(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	r.stopKeeper()
	defer r.signalKeeper(unix.SIGCONT)
	pausing := r.Pause(time.Millisecond)
	_, _, inspecting := r.State()
	for _, err := range []error{pausing, inspecting, r.Throttle(0.9, time.Hour)} {
		if !errors.Is(err, ErrNoAnswer) {
			t.Fatalf("a call to a stuck keeper gave %v", err)
		}
	}

	r.signalKeeper(unix.SIGCONT)
	must.Do(t, r.Relabel([]byte("awake"))) // must not take the pause's reply for its own
	r.wantRunning()
	r.wantStallsToEnd()
	r.wantGate(fleet.Running, "awake")
}
