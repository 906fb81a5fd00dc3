package simulation

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The rollouts' seeds from lostCommandSeeds on stand for runs of loseTrackOfACommand.
const lostCommandSeeds = forgottenCommandSeeds + 500_000

// Bugs 2012 and 2013.
func TestARackStaysClosedUnderACommandThatItsRolloutHasGivenUp(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(lostCommandSeeds, 16), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// loseTrackOfACommand has a command outlast its terminal or its deadline, and then its rollout, or even the store's
// memory of that. An operator keeps trying to reopen the rack.
func (w *world) loseTrackOfACommand(d dice) {
	isKilled, aftermath := w.result.Seed%2 == 0, w.result.Seed/2%4
	c := w.giveRollout(d, time.Minute)
	c.flawless = true
	w.terminals[0].kill()
	_, rollout := w.liveRollout()
	own, claimed, mayEnd := &terminal{w: w}, "", false
	own.alive, own.kill = context.WithCancel(w.ctx)
	run := func(rack, _ string, hosts []string) error {
		w.checkCommandMayStart(c, rack, hosts)
		for claimed = rack; !mayEnd && wait.For(w.ctx, time.Second); {
		}
		return w.rebootRack(d, c, rack, hosts)
	}
	w.background.Go(func() { _, _ = client.Attendant{API: own, Run: run}.Attend(w.ctx, rollout) })
	w.eventually("a command runs", func() error { return failUnless(claimed != "") })
	if isKilled {
		own.kill()
	}

	undrain := func(commandEnded bool) (isLifted bool) {
		w.lifting(lift{place: claimed}, func() reply {
			answer, r := tell(w, ferryv1.FerryServiceClient.Undrain, &ferryv1.UndrainRequest{Place: claimed, CommandEnded: commandEnded})
			isLifted = len(answer.GetLifted()) > 0
			return r
		})
		return isLifted
	}
	tryToReopen := func(span time.Duration) {
		for began := time.Now(); time.Since(began) < span && w.broken == ""; w.pass(5 * time.Second) {
			back := &ferryv1.SubmitJobRequest{Order: &ferryv1.Order{ReturnTo: claimed, DryRun: true}}
			if _, r := ask(w, ferryv1.FerryServiceClient.SubmitJob, back); r.done() || undrain(false) {
				w.fail(ruleRollout, "%s can be reopened while its command runs", claimed)
			}
		}
	}
	tryToReopen(2 * time.Minute)
	switch aftermath {
	case 1:
		later := &ferryv1.RolloutOrder{Id: "later", All: true, At: inAnHour()}
		answer, _ := tell(w, ferryv1.FerryServiceClient.SubmitRollout, &ferryv1.SubmitRolloutRequest{Order: later})
		if _, r := tell(w, ferryv1.FerryServiceClient.SteerRollout, &ferryv1.SteerRolloutRequest{Id: later.Id, Action: ferryv1.SteerCancel}); !r.done() {
			w.fail(ruleRollout, "no later rollout has begun: %v", answer.GetRollout().GetBlockers())
		}
	case 2:
		w.takeBackup()
		fallthrough
	case 3:
		w.troubled = time.Now()
		w.beginAgain(w.backup)
	}
	tryToReopen(2 * time.Minute)
	if !isKilled && aftermath != 3 && undrain(true) {
		w.fail(ruleRollout, "%s has been reopened on a word that its terminal contradicts", claimed)
	}

	mayEnd = true
	w.pass(2 * time.Second)
	w.eventually("the command has ended", func() error { return failUnless(len(c.running) == 0) })
	w.eventually("the rack is reopened", func() error { return failUnless(undrain(aftermath == 3)) }) // only a record shows a reboot
}

func inAnHour() *timestamppb.Timestamp { return timestamppb.New(time.Now().Add(time.Hour)) }
