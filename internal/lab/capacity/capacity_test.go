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
