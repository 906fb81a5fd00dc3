package plan

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestCopiesThatLackLittleStillTakeTimeToCatchUp(t *testing.T) {
	const count = 60
	w := newWorld(4, 4, 64*fleet.GiB, 13*fleet.Gbit)
	moves := w.run(quiet("web", 256*fleet.MiB), count, "r0h0")
	w.prepare(t, moves)
	setPrepared(moves, fleet.MiB)
	least := count / maxCopiesPerHost * moves[0].profile.CatchUpTime(fleet.MiB)
	if now := DrainNow(w.Fleet, moves); now.Time < least {
		t.Errorf("the drain takes %v, and its host needs %v to catch up", now.Time, least)
	}
}
