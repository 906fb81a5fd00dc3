package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// newUnattendedRig has db on r0h0. Every probe misses that host, and reaches the others.
func newUnattendedRig(t *testing.T, agentsAreOld bool) (*rig, *rigSwitches) {
	switches := new(rigSwitches)
	r := newRigWith(t, func(r *rig) *ledger.Client {
		r.switches, r.fenceAfter = switches, time.Second
		r.register(rigHost("r1h1", 4))
		r.register(rigHost("r2h0", 5))
		return r.ledger
	})
	r.probeAnswer.Store(new(func(request *agentv1.ProbeRequest) *agentv1.ProbeResponse {
		response := &agentv1.ProbeResponse{BeneathTcp: request.BeneathTcp && !agentsAreOld}
		for _, addr := range request.Addrs {
			response.Answered = append(response.Answered, addr != "10.0.0.1")
		}
		return response
	}))
	r.expect(0, "vm create db --at r0h0")
	return r, switches
}

// dieInDrain has r0h0 fall silent after a fresh answer, and orders r0h0's drain.
func (r *rig) dieInDrain() {
	r.run("host check r0h0 --wait 0s") // which polls it
	r.setDead("r0h0", true)
	r.expect(0, "drain r0h0 --partial --detach --deadline 1h")
}

// Bugs 2170 to 2174.
func TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		story func(*rig)
		said  string
	}{
		"nothing is in doubt": {func(r *rig) { r.dieInDrain() }, "so its power was cut"},
		"an old agent":        {func(r *rig) { r.dieInDrain() }, "could probe for it in every way"},
		"a router": {func(r *rig) {
			r.expect(0, "vm create router --at r0h0 --interface eth1 --mac 02:77:00:00:00:0a")
			r.dieInDrain()
		}, "router may be serving"},
		"a domain": {func(r *rig) {
			r.editRecord("db", func(vm *fleet.VM) { vm.Hypervisor = fleet.Libvirt })
			r.dieInDrain()
		}, "db may be serving"},
		"a companion that is declared down": {func(r *rig) {
			r.setDead("r2h0", true)
			r.expect(0, "host down r2h0")
			r.dieInDrain()
		}, "fell silent together with r2h0"},
		"its VM had crashed": {func(r *rig) {
			r.hold("r0h0", "db", nil)
			r.dieInDrain()
		}, "not known to have been running VMs"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, switches := newUnattendedRig(t, name == "an old agent")
			c.story(r)
			var said string
			r.await("Ferry has decided", func() bool {
				said = r.run("events host.fence").stdout
				return strings.Contains(said, c.said) || strings.Contains(said, "power was cut")
			})
			if _, isOff := switches.off.Load("r0h0"); isOff != (name == "nothing is in doubt") {
				t.Errorf("the host is off: %t\n%s", isOff, said)
			}
		})
	}
}

// Bug 2176.
func TestAnUnfinishedFenceEndsWhenItsHostReturns(t *testing.T) {
	t.Parallel()
	r, switches := newUnattendedRig(t, false)
	for _, host := range []string{"r0h1", "r1h0", "r1h1", "r2h0"} {
		r.unfitHosts.Store(host, "the disk is locked")
	}
	switches.off.Store("r0h0", true)
	r.dieInDrain()
	isDone := func(want bool) func() bool {
		return func() bool {
			document, _ := r.ledger.Document(t.Context(), "fences")
			return strings.Contains(string(document), `"off":true`) && strings.Contains(string(document), `"done":true`) == want
		}
	}
	r.await("the host is fenced, and db has not booted", isDone(false))
	r.setDead("r0h0", false)
	r.await("the fence has ended", isDone(true))
}
