package multimachine

import (
	"testing"

	"github.com/tallowmere/ferry/internal/lab/record"
)

func TestOffset(t *testing.T) {
	tests := []struct {
		name     string
		readings []reading
		want     record.Clock
	}{
		{"one round trip bounds it", []reading{{0, 1005, 10}}, record.Clock{Ahead: 1000, Error: 5}},
		{"a clock that is behind", []reading{{1000, 5, 1010}}, record.Clock{Ahead: -1000, Error: 5}},
		{"a slow reading changes nothing", []reading{{0, 1005, 10}, {10, 1110, 210}}, record.Clock{Ahead: 1000, Error: 5}},
		{"each direction was quick once", []reading{{0, 1001, 100}, {100, 1199, 200}}, record.Clock{Ahead: 1000, Error: 1}},
		{"a clock was set meanwhile", []reading{{0, 0, 0}, {10, 610, 10}}, record.Clock{Ahead: 300, Error: 300}},
	}
	for _, tt := range tests {
		if got := offset(tt.readings); got != tt.want {
			t.Errorf("%s: got %+v, want %+v", tt.name, got, tt.want)
		}
	}
}
