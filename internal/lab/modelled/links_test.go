package modelled

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestPagesWaitForEveryLinkOnTheirPath(t *testing.T) {
	f := scenario.Fleet{Racks: 3, HostsPerRack: 4, HostLink: 2 * fleet.Gbit, RackUplink: fleet.Gbit}
	pages := (f.HostLink * precopy.Goodput).In(time.Hour)
	for _, tt := range []struct {
		name, moves string // source>destination, in order
		lastClass   class
		slowed      string // to a quarter of a host's link
		hours       float64
	}{
		{"inside a rack", "r0h0>r0h1", bulk, "", 1},
		{"on paths that share nothing", "r0h0>r0h1 r0h2>r0h3 r0h1>r0h0", bulk, "", 1},
		{"to one destination", "r0h0>r0h1 r0h2>r0h1", bulk, "", 2},
		{"out of one rack", "r0h0>r1h0 r0h1>r2h0", bulk, "", 4},
		{"into one rack", "r1h0>r0h0 r2h0>r0h1", bulk, "", 4},
		{"hot pages pass the others", "r0h0>r1h0 r0h1>r2h0", hot, "", 2},
		{"over a slowed link", "r0h0>r0h1", bulk, "r0h1", 4},
	} {
		file, sent := filepath.Join(t.TempDir(), "links"), time.Now()
		must.Get(OpenLinks(file, f)).Slow(tt.slowed, f.HostLink/4)
		var carried time.Time
		moves := strings.Fields(tt.moves)
		for i, move := range moves {
			from, to, _ := strings.Cut(move, ">")
			class := bulk
			if i == len(moves)-1 {
				class = tt.lastClass
			}
			carried = must.Get(OpenLinks(file, f)).path(from, to).carry(sent, pages, class) // as another process would
		}
		if took := carried.Sub(sent).Hours(); math.Abs(took-tt.hours) > 0.05 {
			t.Errorf("%s: the last move took %.2f hours, want %v", tt.name, took, tt.hours)
		}
	}
}
