package plan

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestWhereNewVMsGo(t *testing.T) {
	tests := []struct {
		name, at string
		spread   bool
		want     string // for VMs of 1GiB in turn: the host, or the blocker's kind
	}{
		{"the emptiest host, until all are exactly full", "", false, "a a b a b room"},
		{"a rack", "r1", false, "b b room"},
		{"a group that is to be spread", "", true, "a b spread"},
		{"a named host ovblockerides spread", "a", true, "a a"},
		{"a named host does not ovblockeride a cordon", "c", false, "host"},
		{"no such place", "r9", false, "host"},
	}
	for _, test := range tests {
		site := Fleet{
			"a": {Host: fleet.Host{Name: "a", Rack: "r0", Memory: 3 * fleet.GiB}},
			"b": {Host: fleet.Host{Name: "b", Rack: "r1", Memory: 2 * fleet.GiB}},
			"c": {Host: fleet.Host{Name: "c", Rack: "r1", Memory: 9 * fleet.GiB, Cordoned: true}},
			"d": {Host: fleet.Host{Name: "d", Rack: "r1", Memory: 9 * fleet.GiB}, Silent: true},
		}.Site()
		var got []string
		for range strings.Fields(test.want) {
			host, blocker := site.Place(Boot{VM: fleet.Spec{Group: "db", Memory: fleet.GiB, Policy: fleet.Policy{Spread: test.spread}}, Within: test.at})
			if blocker != nil {
				host = string(blocker.Kind)
			}
			got = append(got, host)
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

func TestNewGuestsAreSpreadAndLimitedByTheirVCPUs(t *testing.T) {
	site := Fleet{
		"a": {Host: fleet.Host{Name: "a", Memory: 90 * fleet.GiB, VCPUs: 8}, UsedVCPUs: 4},
		"b": {Host: fleet.Host{Name: "b", Memory: 9 * fleet.GiB, VCPUs: 9}},
	}.Site()
	guest := fleet.Spec{Memory: fleet.GiB, Guest: fleet.Guest{CPUs: 4}}
	for _, want := range []string{"b", "b", "a"} {
		if got, blocker := site.Place(Boot{VM: guest}); got != want {
			t.Fatalf("the guest went to %q, want %s: %v", got, want, blocker)
		}
	}
	if _, blocker := site.Place(Boot{VM: guest}); blocker == nil || !strings.Contains(blocker.Reason, "needs 4 vCPUs") {
		t.Errorf("a guest for which no host has the vCPUs: %v", blocker)
	}
}
