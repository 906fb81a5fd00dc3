package capacity

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestARackOfRealSizeIsPlannedNearItsBound(t *testing.T) {
	d := Plan(Rack{MeanSize: 16e9, Uplink: 200 * fleet.Gbit})
	if want := (200 * fleet.Gbit).Time(1200 * 16e9); d.WireBound < want || d.WireBound > want*101/100 {
		t.Errorf("the wire bound is %v, want %v", d.WireBound, want)
	}
	if d.Blockers > 0 || d.Estimate < d.WireBound || d.Estimate > d.WireBound*115/100 {
		t.Errorf("%+v: want no blockers, and up to 1.15 times the wire bound", d)
	}
}

// Replaying the workloads' traces left a third of their memory stale after half an hour, which
// is an eighth on the wire.
func TestAPreparedRackDrainsInTheTimeOfWhatHasChanged(t *testing.T) {
	d := Plan(Rack{MeanSize: 16e9, Uplink: 100 * fleet.Gbit, Cores: 4, CopyAge: 30 * time.Minute})
	if d.Blockers > 0 || d.Estimate < d.WireBound/10 || d.Estimate > d.WireBound/5 || d.Preparation < d.WireBound*4/10 || d.Preparation > d.WireBound*6/10 {
		t.Errorf("%+v: want a drain of about an eighth of the wire bound, after a preparation of about half of it", d)
	}
}
