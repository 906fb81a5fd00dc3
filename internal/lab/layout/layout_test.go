package layout

import (
	"testing"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestTheControlIsWhereMovesArriveAndNothingStrikes(t *testing.T) {
	tests := []struct{ story, want string }{
		{"steps: [{drain: r0}]", "r1h0"},
		{"steps: [{move: db, to: r1h1}]", "r1h1"},
		{"steps: [{bounce: db-0, via: [r1h1, r0h0], moves: 2}, {power_off: r1}]", "r0h0"},
		{"steps: [{drain: r0}, {undrain: r0}, {drain: r1}]", ControlHost},
		{"steps: [{drain: r0}]\nfaults: [{when: {at: 1s}, do: crash, target: r1h0}]", "r1h1"},
		{"steps: [{drain: r0}]\nfaults: [{when: {phase: paused}, do: kill, target: destination}]", "r1h0"},
		{"steps: [{drain: r0}]\nfaults: [{when: {phase: paused}, do: cut, target: destination}]", ControlHost},
	}
	for _, tt := range tests {
		s, err := scenario.Parse([]byte("fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}\nvms: [{group: db, at: r0, memory: 1GiB}]\n" + tt.story))
		if err != nil {
			t.Fatal(err)
		}
		if got := placeControl(s); got != tt.want {
			t.Errorf("%s: got %s, want %s", tt.story, got, tt.want)
		}
	}
}
