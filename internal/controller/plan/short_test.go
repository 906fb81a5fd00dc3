package plan

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// scheduleOnceStaged stages what the schedule starts, and returns how many moves that is, and
// the shares that they then get.
func (w *world) scheduleOnceStaged() (staged int, shares []Share) {
	Place(w.Fleet, w.moves)
	for _, grant := range Schedule(w.Fleet, w.moves) {
		grant.Move.Stage, staged = Staged, staged+1
	}
	for _, grant := range Schedule(w.Fleet, w.moves) {
		if grant.Share.Rate > 0 {
			shares = append(shares, grant.Share)
		}
	}
	return staged, shares
}

func TestShortMovesAreGrantedAheadAndStagedByTheBottleneck(t *testing.T) {
	tests := []struct {
		name            string
		memory          fleet.Bytes
		limit           fleet.Rate
		staged, granted int
	}{
		{"moves of 55 ms", 64 * fleet.MiB, 0, 11, 3},
		{"moves of a second", fleet.GiB, 0, 80, 2},
		{"a cap is never overbooked", 64 * fleet.MiB, 5 * fleet.Gbit, 6, 1},
	}
	for _, test := range tests {
		w := newWorld(2, 40, 256*fleet.GiB, 100*fleet.Gbit)
		w.job.Limit = test.limit
		w.move(w.run(quiet("web", test.memory), 200, hostsOf("r0", 40)...), "r1h0")
		if staged, shares := w.scheduleOnceStaged(); staged != test.staged || len(shares) != test.granted {
			t.Errorf("%s: %d moves are staged, and the shares are %v", test.name, staged, shares)
		}
	}
}
