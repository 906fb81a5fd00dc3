package scenario

import (
	"strings"
	"testing"
)

func TestOnlyABusyVMsLightTrafficHasLanes(t *testing.T) {
	const busy = "traffic: [{to: db-0, rate: 45000}]\n"
	tests := []struct {
		name, fleet, rest string
		want              bool
	}{
		{"a busy VM", "", busy, true},
		{"as much for three", "", "traffic: [{to: db, rate: 45000}]", false},
		{"large requests", "", "traffic: [{to: db-0, rate: 45000, size: 1000}]", false},
		{"a thin link", "host_link: 1Gbit, ", busy, false},
		{"a thin uplink", "rack_uplink: 1Gbit, ", busy, false},
		{"switches without priorities", "priorities: false, ", busy, false},
		{"a link that is slowed", "", busy + "faults: [{when: {at: 1s}, do: slow, target: r0h0, rate: 1Mbit}]", false},
	}
	for _, tt := range tests {
		text := strings.Replace(small, "fleet: {", "fleet: {"+tt.fleet, 1) + tt.rest
		if got := mustParse(t, text).NeedsLanes(); got != tt.want {
			t.Errorf("%s: lanes are %t", tt.name, got)
		}
	}
	for _, file := range shipped(t) {
		if s := mustParse(t, string(file)); s.NeedsLanes() {
			t.Errorf("%s has lanes, so its published figures were measured on other links", s.Name)
		}
	}
}
