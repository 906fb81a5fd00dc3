package cli

import (
	"context"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// killAgentDuringProbes has a host's agent die, under a kernel that goes on answering, while other hosts are probed.
func (r *rig) killAgentDuringProbes(host, addr string) {
	r.controller.Probes = func(_ context.Context, probed []netip.Addr) (answered []bool, _ error) {
		r.setDead(host, true)
		r.run("host down " + host) // which polls it
		for _, other := range probed {
			answered = append(answered, other.String() == addr)
		}
		return answered, nil
	}
}

// Bug 900.
func TestNoHostIsFencedThatHasJustAnswered(t *testing.T) {
	t.Parallel()
	t.Run("start", func(t *testing.T) {
		r := newRig(t)
		r.expect(0, "vm create db --at r0h0 --memory 8MiB")
		r.expect(0, "vm create web --at r0h1 --memory 8MiB")
		r.setDead("r0h0", true)
		r.setDead("r0h1", true)
		r.expect(0, "host down r0h0 r0h1")
		r.setDead("r0h0", false)
		r.killAgentDuringProbes("r0h0", "10.0.0.1")
		r.expect(3, "vm start db web --fenced", "r0h0 is not powered off")
		r.wantBoots("db@r0h0 web@r0h1")
		r.expect(0, "vm start web --fenced", "r1h0")
	})
	t.Run("recover", func(t *testing.T) {
		r := newRig(t)
		r.expect(0, createDB)
		r.register(fleet.Host{Name: contradictedHost, Rack: "r2", Addr: netip.MustParseAddr("127.0.0.99")})
		r.setDead(contradictedHost, true)
		r.expect(0, "host down "+contradictedHost)
		r.leaveInDoubt("db")
		r.editRecord("db", func(vm *fleet.VM) { vm.Incarnation = "before the restore" })
		r.hold("r1h0", "db", runningCopy(r.record("db")))
		r.setDead("r1h0", false)
		r.killAgentDuringProbes("r1h0", "10.0.0.3")
		r.expect(3, "recover db --boot --fenced", "r1h0")
		r.wantBoots("db@r0h0")
	})
}

// Bug 1040. The host of db answers, and is not declared down, until that of web is probed.
func TestAFenceProbesAHostThatFallsSilentDuringItsProbes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --memory 8MiB")
	r.expect(0, "vm create web --at r0h1 --memory 8MiB")
	r.setDead("r0h1", true)
	r.expect(0, "host down r0h1")
	r.killAgentDuringProbes("r0h0", "10.0.0.1")
	r.expect(3, "vm start db web --fenced", "r0h0 is not powered off")
	r.wantBoots("db@r0h0 web@r0h1")
}
