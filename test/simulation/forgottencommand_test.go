package simulation

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The rollouts' seeds from forgottenCommandSeeds on stand for runs of forgetACommand.
const forgottenCommandSeeds = rolloutSeeds + 999_000_000

// Bug 520.
func TestARackStaysClosedUnderACommandThatTheStoreForgets(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(forgottenCommandSeeds, 12), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// forgetACommand restores or wipes the store while a long command runs. An operator keeps trying to
// undrain the rack, and reaches the new leader before the command's terminal does.
func (w *world) forgetACommand(d dice) {
	var from backup
	if d.oneIn(2) {
		w.takeBackup()
		from = w.backup
	}
	c := w.giveRollout(d, 10*time.Minute)
	c.flawless = true
	w.terminals[0].kill()
	_, rollout := w.liveRollout()
	slow, claimed := &terminal{w: w, alive: w.ctx}, ""
	run := func(rack, _ string, hosts []string) error {
		w.checkCommandMayStart(c, rack, hosts)
		if claimed == "" {
			claimed = rack
			wait.For(w.ctx, 3*ferryv1.ClaimLease)
		}
		return w.rebootRack(d, c, rack, hosts)
	}
	w.background.Go(func() { _, _ = client.Attendant{API: slow, Run: run}.Attend(w.ctx, rollout) })
	w.eventually("a command runs", func() error { return failUnless(claimed != "") })

	slow.alive = w.terminals[0].alive
	w.troubled = time.Now()
	w.beginAgain(from)
	for began := time.Now(); time.Since(began) < 2*ferryv1.ClaimLease && w.broken == ""; w.pass(time.Second) {
		if time.Since(began) > ferryv1.ClaimLease/2 {
			slow.alive = w.ctx
		}
		w.lifting(lift{place: claimed}, func() reply {
			answer, r := tell(w, ferryv1.FerryServiceClient.Undrain, &ferryv1.UndrainRequest{Place: claimed})
			if len(answer.GetLifted()) > 0 {
				w.fail(ruleRollout, "%s has been reopened while its command runs", claimed)
			}
			return r
		})
	}
}
