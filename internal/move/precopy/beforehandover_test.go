package precopy

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A domain's check cannot overlap its handover, so the domain would otherwise never move.
func TestACheckBeforeTheHandoverGivesWayAfterSixLatePauses(t *testing.T) {
	rule := NewCheckRule(fleet.GiB, fleet.GiB).BeforeHandover()
	for late := range 7 {
		if rule.Dropped() != (late == 6) {
			t.Errorf("after %d late pauses, whether the check is dropped is %v", late, rule.Dropped())
		}
		rule.suspected++
	}
}
