package agent

import (
	"errors"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Each way of being late lasts until the VM runs on its source again.
var waysToBeLate = []struct {
	name string
	at   trace.Phase
	be   func(r *rig)
}{
	{"the source is slow to send the last pages", trace.Paused, (*rig).awaitSourceRunning},
	{"the destination is slow to check them", trace.Transferred, (*rig).awaitSourceRunning},
	{"the last pages are held up on the link", trace.Paused, func(r *rig) { r.stall(&r.b.inbound) }},
	{"the source does not hear that they arrived", trace.Transferred, func(r *rig) { r.stall(&r.b.outbound) }},
	{"the destination does not hear of the release", trace.Transferred, func(r *rig) { r.stall(&r.b.inbound) }},
	{"only the ledger can tell a source that has let go", trace.Transferred, func(r *rig) {
		r.stall(&r.b.inbound)
		go func() {
			r.awaitSourceGate(func(gate fleet.Gate) bool { return gate != fleet.Paused })
			r.stall(&r.b.outbound)
		}()
	}},
}

func TestALateHandoverCostsOnlyItsPause(t *testing.T) {
	for _, late := range waysToBeLate {
		t.Run(late.name, func(t *testing.T) {
			t.Parallel()
			const latePauses = 2
			r := newRig(t)
			r.ledger.edit(func() { r.ledger.entry.VM.Policy.MaxSilence = 400 * time.Millisecond })
			var mu sync.Mutex
			struck := map[string]int{} // by move
			r.atEachPhase(func(e trace.Event) {
				if e.Phase != late.at {
					return
				}
				mu.Lock()
				struck[e.Move.ID]++
				strikes := struck[e.Move.ID] <= latePauses
				mu.Unlock()
				if strikes {
					late.be(r)
				}
			})

			report := r.report(r.send())
			// As in moveUntilCommitted, a machine that stalls for seconds may cost an attempt.
			for strings.Contains(report.Reason, "no heartbeat") {
				report = r.report(r.send())
			}
			if report.Outcome != trace.Moved || report.Pauses <= latePauses || report.CalledOff.Total == 0 || report.Frozen != report.Digest {
				t.Errorf("the move reports %+v after %v", report, r.passed())
			}
			if owner := r.awaitRest(); owner != "B" {
				t.Errorf("the VM runs on %q", owner)
			}
		})
	}
}

func TestAMoveWhoseHandoverIsAlwaysLateIsGivenUp(t *testing.T) {
	r := newRig(t)
	r.ledger.edit(func() { r.ledger.entry.VM.Policy.MaxSilence = 50 * time.Millisecond })
	r.atEachPhase(func(e trace.Event) {
		if e.Phase == trace.Transferred {
			r.awaitSourceRunning()
		}
	})
	if report, owner := r.report(r.send()), r.awaitRest(); report.Outcome != trace.Aborted || owner != "A" {
		t.Errorf("the VM runs on %q, and the move reports %+v", owner, report)
	}
}

// The controller cancels a move only once.
func TestAMoveThatIsCancelledInALatePauseIsNotPausedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.ledger.edit(func() { r.ledger.entry.VM.Policy.MaxSilence = 400 * time.Millisecond })
	var first sync.Once
	r.atEachPhase(func(e trace.Event) {
		if e.Phase != trace.Transferred {
			return
		}
		first.Do(func() {
			move := r.latestMove()
			r.awaitSourceGate(func(gate fleet.Gate) bool {
				now, _ := move.Progress()
				return now.Stage == control.Paused || gate == fleet.Running
			})
			move.Cancel(errors.New("cancelled"))
			r.awaitSourceRunning()
		})
	})
	if report, owner := r.report(r.send()), r.awaitRest(); report.Outcome != trace.Aborted || owner != "A" {
		t.Errorf("the VM runs on %q, and the move reports %+v", owner, report)
	}
}

// stall stops one direction of B's connections until the VM runs on A again.
func (r *rig) stall(direction *sync.RWMutex) {
	direction.Lock()
	go func() {
		defer direction.Unlock()
		r.awaitSourceRunning()
	}()
}

func (r *rig) awaitSourceRunning() {
	r.awaitSourceGate(func(gate fleet.Gate) bool { return gate == fleet.Running })
}

// awaitSourceGate also returns if A's copy has gone.
func (r *rig) awaitSourceGate(wanted func(fleet.Gate) bool) {
	for source := r.a.copy(); source != nil; time.Sleep(time.Millisecond) {
		if gate, _, err := source.Keeper().State(); err != nil || wanted(gate) {
			return
		}
	}
}

// The destination's first words to the ledger are lost, and it can say nothing to the source.
func TestAPauseEndsOnceTheStoreIsBackThoughTheLinkIsNot(t *testing.T) {
	for name, strike := range map[string]func(*rig){
		"the staged copy dies": func(r *rig) { must.Do(r.t, r.b.copy().Keeper().Destroy()) },
		"the destination's agent restarts": func(r *rig) {
			r.b.killAgent()
			r.b.startAgent()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.moveAndStrike(trace.Transferred, func(r *rig) {
				r.ledger.edit(func() { r.ledger.failures = math.MaxInt })
				r.b.inbound.Lock()
			})
			r.awaitSourceGate(func(gate fleet.Gate) bool { return gate != fleet.Paused })
			r.b.outbound.Lock()
			strike(r)

			time.Sleep(500 * time.Millisecond) // the outage, whose length changes nothing
			r.ledger.edit(func() { r.ledger.failures = 0 })
			r.await("the VM to run on its source", func() bool { return r.a.copy().State().Gate == fleet.Running })
			r.b.inbound.Unlock()
			r.b.outbound.Unlock()
			if owner := r.awaitRest(); owner != "A" {
				t.Errorf("the VM runs on %q after %v", owner, r.passed())
			}
		})
	}
}

// Bug 563. The watchdog cannot end these pauses.
func TestAPauseThatIsCalledOffIsReportedWhole(t *testing.T) {
	for name, pidOf := range map[string]func(*host) int{"keeper": (*host).keeperPid, "hypervisor": (*host).hypervisorPid} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const frozen = 5 * time.Second
			r := newRig(t)
			r.ledger.edit(func() { r.ledger.entry.VM.Policy.MaxSilence = 4 * time.Second })
			pid := pidOf(r.a)
			struck := make(chan time.Time, 1)
			r.strikeOnce(trace.Paused, func() {
				r.freeze(pid)
				struck <- time.Now()
				time.AfterFunc(frozen, func() { syscall.Kill(pid, syscall.SIGCONT) })
				time.Sleep(frozen / 2) // past the watchdog, since a stand-in can be handed over without its hypervisor
			})
			if report := r.report(r.latestMove()); report.CalledOff.Total < min(frozen, report.Started.Add(report.Took).Sub(<-struck)) {
				t.Errorf("the move reports %+v", report)
			}
			r.awaitRest()
		})
	}
}

// The watchdog ends this one, long before the agent looks again.
func TestAPauseIsNotReportedToLastAsLongAsItsAgentSleeps(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.ledger.edit(func() { r.ledger.entry.VM.Policy.MaxSilence = 400 * time.Millisecond })
	ranAgain := make(chan time.Time, 1)
	r.strikeOnce(trace.Paused, func() {
		r.awaitSourceRunning()
		ranAgain <- time.Now()
		r.latestMove().Cancel(errors.New("cancelled"))
		time.Sleep(time.Second)
	})
	if report := r.report(r.latestMove()); report.CalledOff.Total == 0 || report.CalledOff.Total > (<-ranAgain).Sub(report.Started) {
		t.Errorf("the move reports %+v", report)
	}
}
