package capacity

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestARackOfRealSizeIsPlannedNearItsBound(t *testing.T) {
	d := Plan(16e9, 200*fleet.Gbit)
	if want := (200 * fleet.Gbit).Time(1200 * 16e9); d.WireBound < want || d.WireBound > want*101/100 {
		t.Errorf("the wire bound is %v, want %v", d.WireBound, want)
	}
	if d.Blockers > 0 || d.Estimate < d.WireBound || d.Estimate > d.WireBound*115/100 {
		t.Errorf("%+v: want no blockers, and up to 1.15 times the wire bound", d)
	}
}

// A prepared drain sends the pages that never stay clean, and little else.
func TestAPreparedRackDrainsInTheTimeOfItsWorkingSets(t *testing.T) {
	d := PlanPrepared(16e9, 100*fleet.Gbit, WorkingSet{Even: 0.1})
	if d.Blockers > 0 || d.Estimate < d.WireBound/20 || d.Estimate > d.WireBound/5 || d.Preparation < d.WireBound*9/10 {
		t.Errorf("%+v: want a drain of about a tenth of the wire bound, after a preparation of about all of it", d)
	}
}
