package rollout

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 2191.
func TestAFencesCordonKeepsNoHostClosedForAnOperator(t *testing.T) {
	for owner, lasts := range map[string]bool{"dana": true, fleet.ClosureOwner: false} {
		h := &Host{Host: fleet.Host{Name: "r0h0", Holds: []fleet.Hold{{Place: "r0h0", Owner: owner}}}}
		if StaysClosedAfter("r0", h.Holds, nil) != lasts || (&State{Rollout: new(ferryv1.Rollout)}).isCordonedByName(h) != lasts {
			t.Errorf("the cordon of %s counts as lasting: %t", owner, !lasts)
		}
	}
}
