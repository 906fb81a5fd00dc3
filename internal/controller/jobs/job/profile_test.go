package job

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
		{"a mild burst has ended", []fleet.Bytes{12, 5, 6}, 5},
	}
	for _, test := range tests {
		draft := New(nil, "ann", time.Time{})
		task, a := draft.Add(fleet.Spec{Name: "a"}, "r0h0"), NewAdmission(draft)
		for _, written := range test.seen {
			p := precopy.Profile{Memory: fleet.GiB, Curve: []precopy.Point{{Within: 256 * time.Millisecond, Written: written * fleet.MiB}}}
			a.AddProfiles(draft.Tasks, map[string]precopy.Profile{"a": p}, true)
		}
		if got := task.Profile().Curve[0].Written; got != test.want*fleet.MiB {
			t.Errorf("%s: got %v, want %dMiB", test.name, got, test.want)
		}
	}
}
