package admission

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

func TestWhichProfileIsPlannedBy(t *testing.T) {
	tests := []struct {
		name string
		seen []fleet.Bytes // MiB written in each sample
		want fleet.Bytes
	}{
		{"one sample", []fleet.Bytes{12}, 12},
		{"a burst has ended", []fleet.Bytes{60, 58, 2}, 2},
		{"the next has begun", []fleet.Bytes{60, 2, 58}, 2},
		{"it was short of CPU once", []fleet.Bytes{12, 13, 5}, 12},
		{"a mild burst has ended", []fleet.Bytes{12, 5, 6}, 6},
	}
	for _, test := range tests {
		var samples []precopy.Profile
		for _, written := range test.seen {
			samples = append(samples, precopy.Profile{Memory: fleet.GiB, Curve: []precopy.Point{{Within: 256 * time.Millisecond, Written: written * fleet.MiB}}})
		}
		if got := chooseProfile(samples).Curve[0].Written; got != test.want*fleet.MiB {
			t.Errorf("%s: got %v, want %dMiB", test.name, got, test.want)
		}
	}
}
