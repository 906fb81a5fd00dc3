package cli

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 170.
func TestADeadHostAndItsVMsAreInStatusAndInAnEvent(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	hasEvent := func(kind string) func() bool {
		return func() bool { return strings.Contains(r.run("events --json").stdout, kind) }
	}
	r.await("an event says that r0h0 is unreachable", hasEvent("host.unreachable"))
	if events := strings.ReplaceAll(r.run("events --json").stdout, " ", ""); !strings.Contains(events, `["r0h0","db"]`) {
		t.Errorf("no event names the host and its VM:\n%s", events)
	}
	r.expect(0, "status", "r0h0 is unreachable, and was running db")
	r.expect(0, "status", "ferry host evacuate r0h0 --fenced")
	r.setDead("r0h0", false)
	r.await("an event says that r0h0 is back", hasEvent("host.reachable"))
	r.expectNot(0, "status", "unreachable")
	r.expect(0, "host down r1h0")
	r.expect(0, "status", "r1h0 answers, but is declared down")
}

// Bugs 171 and 175.
func TestADrainPassesOverTheVMsOfAFencedHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0 --fenced")
	r.expectNot(1, "recover db", "host down", "ferry vm start db --fenced")
	r.expect(0, "drain r0 --dry-run", "0 VMs", "not moved: db: r0h0 is fenced")
	r.expect(0, "drain r0 --deadline 1m", "drained", "not moved: db: r0h0 is fenced", "is safe to power off")
}

// Bug 565.
func TestADeadGatewayIsReportedUnlessItIsInMaintenance(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create router --at r0h0 --interface eth1 --mac 02:77:00:00:00:09")
	r.expect(0, "vm create patched --at r1h0 --interface eth1 --mac 02:77:00:00:00:0a")
	r.expect(0, "cordon r0h0")
	r.run("drain r1h0 --deadline 5s --detach")
	r.await("a maintenance holds r1h0", func() bool {
		return must.Get(r.ledger.Host(t.Context(), "r1h0")).Cordoned
	})
	r.setDead("r1h0", true)
	r.setDead("r0h0", true)
	r.await("an event names the gateway and its router", func() bool {
		return strings.Contains(strings.ReplaceAll(r.run("events --json").stdout, " ", ""), `["r0h0","router"]`)
	})
	r.expectNot(0, "status", "r1h0 is unreachable", "r0h0 is unreachable, and was running router")
}
