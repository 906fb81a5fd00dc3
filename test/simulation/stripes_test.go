package simulation

import (
	"slices"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// The rollouts' seeds from stripeSeeds until windowSeeds stand for runs whose rollouts are in stripes.
const stripeSeeds = windowSeeds - 1_000_000

func TestStripesKeepTheirRulesUnderFaults(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(stripeSeeds, 30), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// giveStripe gives a new campaign its stripe, in a run that has them.
func (w *world) giveStripe(c *campaign, d dice) {
	if seed := w.result.Seed; seed >= stripeSeeds && seed < windowSeeds || isOverThreeWindows(seed) && seed%2 == 1 {
		c.Stripe, c.AtOnce = int32(1+d.IntN(hostsPerRack)), int32(2+d.IntN(3))
		c.MaxFill = pick(d, 0, 0, 0.95)
	}
}

// exceedsBudget reports whether a command for these hosts would be one too many beside those that are running.
func (c *campaign) exceedsBudget(place string, hosts []string) bool {
	if c.Stripe == 0 {
		return len(c.running) >= int(c.AtOnce)
	}
	off := map[string]int{c.rackOf[place]: len(hosts)}
	for other := range c.running {
		off[c.rackOf[other]] += c.sizeOf[other]
	}
	return len(off) > int(c.AtOnce) || off[c.rackOf[place]] > int(c.Stripe)
}

// The seeds from threeWindowSeeds until forgottenCommandSeeds stand for runs of rollOutOverThreeWindows.
const threeWindowSeeds = forgottenCommandSeeds - 1000

func isOverThreeWindows(seed int) bool {
	return seed >= threeWindowSeeds && seed < forgottenCommandSeeds
}

func TestARolloutFinishesOverThreeShortWindowsWithNothingClosedBetweenThem(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(threeWindowSeeds, 8), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// rollOutOverThreeWindows has a command which is so slow that a window has room for at most two, one after the other.
func (w *world) rollOutOverThreeWindows(d dice) {
	c := w.giveRollout(d, time.Hour)
	c.flawless = true
	var used []time.Time
	for w.broken == "" {
		w.pass(time.Second)
		i := slices.IndexFunc(c.opens, func(opens time.Time) bool { return w.trueClock().Before(opens.Add(windowLength)) })
		if i < 0 {
			w.fail(ruleWindow, "%s is not done after all its windows", c.Id)
			return
		}
		closed := slices.IndexFunc(w.hosts, func(h *host) bool { return w.store.hosts[h.Name].Cordoned })
		if closed >= 0 && w.leavesWindow(c, 0) {
			w.fail(ruleWindow, "%s has %s closed between two windows", c.Id, w.hosts[closed].Name)
		} else if closed >= 0 {
			used = slices.Compact(append(used, c.opens[i]))
		}
		if found, _ := ask(w, ferryv1.FerryServiceClient.GetRollout, &ferryv1.GetRolloutRequest{Id: c.Id}); found.GetRollout().Over() {
			if found.Rollout.Stage != ferryv1.RolloutDone || len(used) < 3 || c.hostsDone() != len(w.hosts) {
				w.fail(ruleWindow, "%s has ended %s after %d windows, with %d hosts done", c.Id, found.Rollout.Stage, len(used), c.hostsDone())
			}
			return
		}
	}
}

func (c *campaign) hostsDone() (n int) {
	for _, size := range c.sizeOf {
		n += size
	}
	return n
}
