package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func (r *rig) isCordoned(host string) bool {
	return must.Get(r.ledger.Host(r.Context(), host)).Cordoned
}

// joinUnseen has a host join r0 while no controller runs, and waits for it to get the rack's cordon.
func (r *rig) joinUnseen(host string, n byte) {
	r.Helper()
	r.stopController()
	r.register(rigHost(host, n))
	r.startController()
	r.await(host+" is cordoned", func() bool { return r.isCordoned(host) })
}

// Bugs 997 and 1082.
func TestARacksCordonHoldsEveryHostButThoseUncordonedByName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "cordon r0 --reason pdu")
	r.expect(0, "uncordon r0h1")
	r.joinUnseen("r0h2", 7)
	r.expect(0, "uncordon r0h2")
	r.joinUnseen("r0h3", 8)
	if r.isCordoned("r0h1") || r.isCordoned("r0h2") {
		t.Errorf("an uncordon has been undone:\n%s", r.expect(0, "host list"))
	}

	r.setDead("r0h2", true)
	r.expect(0, "host down r0h2")
	r.expect(0, "host remove r0h2")
	r.setDead("r0h2", false)
	r.joinUnseen("r0h2", 7)

	r.expect(0, "uncordon r0")
	r.register(rigHost("r0h4", 9))
	r.afterLeaderRestarts()
	r.expect(0, "status", "no host is held")
}

func TestACordonThatOnlyItsHostsHaveGetsARecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.stopController()
	must.Do(t, r.ledger.UpdateHosts(t.Context(), []string{"r0h0"}, func(h *fleet.Host) { h.Cordon(fleet.Hold{Place: "r0", Owner: "ann"}) }))
	r.startController()
	r.await("a controller leads", func() bool { return r.run("host list").code == 0 })
	if r.joinUnseen("r0h2", 7); r.isCordoned("r0h1") {
		t.Error("r0h1 had been uncordoned by name, and is cordoned again")
	}
}
