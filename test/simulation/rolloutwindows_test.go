package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/internal/controller/rollouts/window"
)

// The rollouts' seeds from windowSeeds on stand for runs whose rollouts work for windowLength of each windowPeriod.
const (
	windowSeeds  = forgottenCommandSeeds - 1_000_000
	windowPeriod = 70 * time.Second
	windowLength = 50 * time.Second
)

func TestARolloutKeepsItsWindowsUnderFaults(t *testing.T) {
	for _, r := range playAll(t, build(t), seedsFrom(windowSeeds, 20), func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// giveWindows gives a new campaign its windows, in a run that has them.
func (w *world) giveWindows(c *campaign) {
	if w.result.Seed < windowSeeds || w.result.Seed >= forgottenCommandSeeds {
		return
	}
	c.TimeZone, c.ReturnWithin = "UTC", durationpb.New(windowLength/2)
	for i := range window.MostWindows {
		opens := w.trueClock().Truncate(time.Second).Add(5*time.Second + time.Duration(i)*windowPeriod)
		c.opens = append(c.opens, opens)
		c.Windows = append(c.Windows, opens.Format(time.TimeOnly)+"-"+opens.Add(windowLength).Format(time.TimeOnly))
	}
}

func (w *world) trueClock() time.Time { return w.began.Round(0).Add(time.Since(w.began)).UTC() }

// leavesWindow reports whether something that begins now, and lasts so long, breaks the campaign's
// windows. Those are promised only by clocks that are right.
func (w *world) leavesWindow(c *campaign, lasts time.Duration) bool {
	now := w.trueClock()
	covers := func(opens time.Time) bool {
		return !now.Before(opens) && !now.Add(lasts).After(opens.Add(windowLength))
	}
	return len(c.opens) > 0 && w.clockSkew == 0 && !slices.ContainsFunc(c.opens, covers)
}

// isOutsideRolloutsWindow is leavesWindow for a grant under an order, which need not be a rollout.
func (w *world) isOutsideRolloutsWindow(o *order, lasts time.Duration) bool {
	return slices.ContainsFunc(w.campaigns, func(c *campaign) bool { return c.Id == o.Id && w.leavesWindow(c, lasts) })
}
