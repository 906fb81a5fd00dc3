package recorder

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

func TestIdleLinksStayOutOfTheRecord(t *testing.T) {
	tests := []struct {
		name     string
		counters []fleet.Bytes // a second apart, on a link of a million bytes a second
		whole    int           // the reading at which every link is asked for
		want     []int
	}{
		{"an idle link is logged once", []fleet.Bytes{0, 10, 20, 30}, 0, []int{0}},
		{"a busy interval keeps both its ends", []fleet.Bytes{0, 0, 0, 9e5, 9e5, 9e5}, 0, []int{0, 2, 3}},
		{"a busy link keeps every reading", []fleet.Bytes{0, 1e6, 2e6}, 0, []int{0, 1, 2}},
		{"a step's end is logged, with the reading before it", []fleet.Bytes{0, 0, 0, 0, 0}, 3, []int{0, 2, 3}},
		{"so is a counter that starts again", []fleet.Bytes{50, 50, 50, 0}, 0, []int{0, 2, 3}},
	}
	for _, tt := range tests {
		var filter linkFilter
		var got []int
		for i, counter := range tt.counters {
			at := time.Unix(int64(i), 0)
			for _, kept := range filter.keep([]record.Link{{Name: "r0h0", Rate: 1e6, Bytes: counter, Before: at, After: at}}, i == tt.whole) {
				got = append(got, int(kept.Before.Unix()))
			}
		}
		if !slices.Equal(got, tt.want) {
			t.Errorf("%s: readings %v were kept, want %v", tt.name, got, tt.want)
		}
	}
}
