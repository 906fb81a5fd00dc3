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

func TestTheNextMoveBeginsJustBeforeAFirstPassEnds(t *testing.T) {
	for left, begins := range map[fleet.Bytes]bool{100 * fleet.MiB: false, 10 * fleet.MiB: true} {
		w := newWorld(2, 4, 16*fleet.GiB, 13*fleet.Gbit)
		moves := w.run(quiet("web", fleet.GiB), 2, "r0h0")
		w.drain(moves)
		first, next := moves[0], moves[1]
		first.To, first.Stage, first.Share, first.Sent, first.Left = "r1h0", Copying, Share{Rate: 9 * fleet.Gbit, Finish: true}, fleet.GiB-left, left
		next.To, next.Stage = "r1h1", Staged
		for _, g := range Schedule(w.Fleet, moves) {
			g.Transfer.Share = g.Share
		}
		if (next.Share.Rate > 5*fleet.Gbit) != begins {
			t.Errorf("with %v left of one move, the next gets %v", left, next.Share.Rate.Bits())
		}
	}
}
