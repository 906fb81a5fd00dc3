package plan

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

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
