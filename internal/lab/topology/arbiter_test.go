package topology

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// want is what a piece would send if it could, in Mbit: urgent, hot and bulk.
type want [len(priorities)]fleet.Rate

func TestArbiter(t *testing.T) {
	const rate = 600 * fleet.Mbit
	tests := []struct {
		name          string
		before, after []want // for five seconds each
		get           []want // at the end
	}{
		{"equals share equally", nil, []want{{0, 0, 400}, {0, 0, 400}, {0, 0, 400}}, []want{{0, 0, 200}, {0, 0, 200}, {0, 0, 200}}},
		{"one alone has all that it can use", nil, []want{{0, 0, 400}, {}, {}, {}, {}, {}}, []want{{0, 0, 400}}},
		{"a modest one leaves the rest to others", nil, []want{{0, 0, 50}, {0, 0, 400}, {0, 0, 400}}, []want{{0, 0, 50}, {0, 0, 275}, {0, 0, 275}}},
		{"tenants come first, then hot pages", nil, []want{{100, 0, 400}, {0, 400, 0}, {0, 0, 400}}, []want{{100, 0, 50}, {0, 400, 0}, {0, 0, 50}}},
		{"another takes over", []want{{0, 400, 0}, {0, 0, 400}, {}}, []want{{}, {0, 0, 400}, {0, 0, 400}}, []want{{}, {0, 0, 300}, {0, 0, 300}}},
		{"forty start at once", make([]want, 40), slices.Repeat([]want{{0, 0, 400}}, 40), []want{{0, 0, 15}}},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			var arbiter Arbiter
			pieces := make([]Usage, len(tt.after))
			got := make([]want, len(pieces))
			var inForce Ceilings
			var ahead fleet.Bytes
			for round := range 200 {
				wants := tt.after
				if round < 100 && tt.before != nil {
					wants = tt.before
				}
				for i, w := range wants {
					got[i] = want{w[urgent], min(w[hot], inForce.Hot/fleet.Mbit), min(w[bulk], inForce.Bulk/fleet.Mbit)}
					pieces[i].Part, pieces[i].At = i, time.Unix(0, 0).Add(time.Duration(round)*ShareEvery)
					for priority, mbit := range got[i] {
						pieces[i].Sent[priority] += (mbit * fleet.Mbit).In(ShareEvery)
						ahead += (mbit * fleet.Mbit).In(ShareEvery)
					}
				}
				if ahead = max(ahead-rate.In(ShareEvery), 0); ahead > SharedBurst(rate) {
					t.Fatalf("in round %d the uplink is %s ahead of its rate", round, ahead)
				}
				inForce = arbiter.Decide(rate, ShareEvery, pieces)
			}
			for i, w := range tt.get {
				for priority := range w {
					if math.Abs(float64(got[i][priority]-w[priority])) > 3 {
						t.Errorf("piece %d gets %.0f, want %v", i, got[i], w)
					}
				}
			}
		})
	}
}
