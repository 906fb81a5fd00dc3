package job

import (
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// emergencyOf is how far a drain may go beyond its VMs' policies.
func emergencyOf(order *ferryv1.Order) plan.Emergency {
	if order.GetDrain() == "" {
		return plan.Emergency{}
	}
	return plan.Emergency{MaxSilence: order.Policy.GetMaxSilence().AsDuration(), MaxSlowdown: order.Policy.GetMaxSlowdown(), IgnoreSpread: order.IgnoreSpread}
}

// overridesByName has the task's overrides under the API's names.
func (t *Task) overridesByName() map[string]*bool {
	o := &t.Overrides
	return map[string]*bool{ferryv1.MaxSilence: &o.Silence, ferryv1.MaxSlowdown: &o.Slowdown, ferryv1.Spread: &o.SharesHost, ferryv1.SpreadRacks: &o.SharesRack}
}

// Overridden names the parts of its VM's policy that the task may go beyond.
func (t *Task) Overridden() (names []string) {
	if t.Overrides == (plan.Overrides{}) {
		return nil
	}
	for name, isSet := range fleet.InOrder(t.overridesByName()) {
		if *isSet {
			names = append(names, name)
		}
	}
	return names
}

func (t *Task) restoreOverrides(names []string) {
	for name, isSet := range t.overridesByName() { // any order
		*isSet = slices.Contains(names, name)
	}
}
