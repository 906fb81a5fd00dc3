package plan

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 1022. Two VMs of a spread group must share the only other host, and either may be the one with the override.
func TestAPreparationThatIgnoresSpreadCopiesEveryVM(t *testing.T) {
	for overridden := range 2 {
		w := newWorld(2, 2, 8*gib, 10*fleet.Gbit)
		w.job.Ahead = true
		w.drain(w.run(quiet("db", gib), 2, "r0h0", "r0h1"))
		for _, m := range w.moves {
			m.To, m.VM.Policy.Spread = "r1h0", true
		}
		w.moves[overridden].Overrides.SharesHost = true
		if ends := Simulate(w.Fleet, w.moves); slices.Contains(ends, fleet.Forever) {
			t.Errorf("with the override on VM %d, the copies end after %v", overridden, ends)
		}
	}
}
