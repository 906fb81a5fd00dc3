package keeper

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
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

func TestTheKeeperOfAnOlderAgentGetsItsSpecWhenItIsAdopted(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, os.Remove(r.files(specSuffix)))
	orphan := r.wantOrphan(fleet.Spec{})
	r.Close()
	r.restartAgent()
	must.Do(t, orphan.Upgrade(t.Context(), r.Copy))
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

// Moving its VM is the only way to be rid of an old keeper, so that must always work.
func TestAKeeperThatIsTooOldToPrepareIsReadyToPause(t *testing.T) {
	for _, refusal := range []string{errTooOld.Error(), tooOldInFirstVersion} {
		ours, theirs, err := ipc.Pair()
		must.Do(t, err)
		defer ours.Close()
		old := ipc.New(theirs)
		defer old.Close()
		must.Do(t, old.Send(reply{Gate: fleet.Running, Error: refusal}))
		if ready, err := (&Copy{tie: tie{conn: ours}}).PreparePause(time.Second); !ready || err != nil {
			t.Errorf("after %q, ready is %t, %v", refusal, ready, err)
		}
	}
}
