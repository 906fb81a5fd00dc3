package record

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTimeline(t *testing.T) {
	tests := []struct {
		name     string
		measured []Clock // ahead, error, at
		at, want int64
		error    time.Duration
	}{
		{"one measurement serves for all time", []Clock{{100, 5, 1000}}, 9000, 8900, 5},
		{"drift is followed, not added up", []Clock{{100, 5, 1000}, {102, 5, 2000}, {104, 5, 3000}}, 2500, 2397, 7},
		{"before the first measurement", []Clock{{100, 5, 1000}, {102, 5, 2000}}, 500, 400, 7},
		{"a vague measurement that agrees is left out", []Clock{{100, 5, 1000}, {150, 60, 2000}, {100, 5, 3000}}, 2000, 1900, 5},
		{"one that disagrees is not", []Clock{{100, 5, 1000}, {200, 60, 2000}}, 2000, 1800, 160},
		{"a request with no reply stays so", []Clock{{100, 5, 1000}}, 0, 0, 5},
	}
	for _, tt := range tests {
		var entries []Entry
		for _, c := range tt.measured {
			entries = append(entries, Entry{Clock: &c})
		}
		line := must.Get(timelineOf(entries))
		if got := line.corrected(tt.at); got != tt.want || line.error != tt.error {
			t.Errorf("%s: %d became %d ± %d, want %d ± %d", tt.name, tt.at, got, line.error, tt.want, tt.error)
		}
	}
}
