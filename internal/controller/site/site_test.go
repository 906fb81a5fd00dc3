package site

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
		want     string // for VMs of 1GiB in turn: the host, or the error's code
	}{
		{"the emptiest host, until all are exactly full", "", false, "a a b a b resource_exhausted"},
		{"a rack", "r1", false, "b b resource_exhausted"},
		{"a group that is to be spread", "", true, "a b resource_exhausted"},
		{"a named host overrides spread", "a", true, "a a"},
		{"a named host does not override a cordon", "c", false, "failed_precondition"},
		{"no such place", "r9", false, "not_found"},
	}
	for _, test := range tests {
		site := New(plan.Fleet{
			"a": {Host: fleet.Host{Name: "a", Rack: "r0", Memory: 3 * fleet.GiB}},
			"b": {Host: fleet.Host{Name: "b", Rack: "r1", Memory: 2 * fleet.GiB}},
			"c": {Host: fleet.Host{Name: "c", Rack: "r1", Memory: 9 * fleet.GiB, Cordoned: true}},
			"d": {Host: fleet.Host{Name: "d", Rack: "r1", Memory: 9 * fleet.GiB}, Silent: true},
		})
		var got []string
		for range strings.Fields(test.want) {
			host, err := site.Place(fleet.Spec{Group: "db", Memory: fleet.GiB, Policy: fleet.Policy{Spread: test.spread}}, test.at)
			if err != nil {
				host = connect.CodeOf(err).String()
			}
			got = append(got, host)
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

func TestNewGuestsAreSpreadAndLimitedByTheirVCPUs(t *testing.T) {
	site := New(plan.Fleet{
		"a": {Host: fleet.Host{Name: "a", Memory: 90 * fleet.GiB, VCPUs: 8}, UsedVCPUs: 4},
		"b": {Host: fleet.Host{Name: "b", Memory: 9 * fleet.GiB, VCPUs: 9}},
	})
	guest := fleet.Spec{Memory: fleet.GiB, Guest: fleet.Guest{CPUs: 4}}
	for _, want := range []string{"b", "b", "a"} {
		if got, err := site.Place(guest, ""); got != want {
			t.Fatalf("the guest went to %q, want %s: %v", got, want, err)
		}
	}
	if _, err := site.Place(guest, ""); err == nil || !strings.Contains(err.Error(), "needs 4 vCPUs") {
		t.Errorf("a guest for which no host has the vCPUs: %v", err)
	}
}
