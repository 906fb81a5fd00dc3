package leader

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestWhereNewVMsGo(t *testing.T) {
	tests := []struct {
		name, at string
		spread   bool
		want     string // for VMs of 1GiB in turn: the host, or the blocker's kind and the API's code
	}{
		{"the emptiest host, until all are exactly full", "", false, "a a b a b room:resource_exhausted"},
		{"a rack", "r1", false, "b b room:resource_exhausted"},
		{"a group that is to be spread", "", true, "a b spread:resource_exhausted"},
		{"a named host overrides spread", "a", true, "a a"},
		{"a named host does not override a cordon", "c", false, "host:failed_precondition"},
		{"no such place", "r9", false, "host:not_found"},
	}
	for _, test := range tests {
		room := plan.Fleet{
			"a": {Host: fleet.Host{Name: "a", Rack: "r0", Memory: 3 * fleet.GiB}},
			"b": {Host: fleet.Host{Name: "b", Rack: "r1", Memory: 2 * fleet.GiB}},
			"c": {Host: fleet.Host{Name: "c", Rack: "r1", Memory: 9 * fleet.GiB, Cordoned: true}},
			"d": {Host: fleet.Host{Name: "d", Rack: "r1", Memory: 9 * fleet.GiB}, Silent: true},
		}
		site := room.Site()
		var got []string
		for range strings.Fields(test.want) {
			host, blocker := site.Place(plan.Boot{VM: fleet.Spec{Group: "db", Memory: fleet.GiB, Policy: fleet.Policy{Spread: test.spread}}, Within: test.at})
			if blocker != nil {
				host = string(blocker.Kind) + ":" + connect.CodeOf(refusalOf(room, test.at, blocker)).String()
			}
			got = append(got, host)
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}
