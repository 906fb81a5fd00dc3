package cli

import (
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// The restored store has forgotten that web moved away from r0h0, to a host that is now cut off.
func TestAFormerHostCannotVouchThatARestoredVMIsStopped(t *testing.T) {
	for name, declaredDown := range map[string]bool{"silent": false, "declared down": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.expect(0, "vm create web --at r0h0")
			created := r.record("web")
			r.hold("r0h0", "web", nil)
			r.register(fleet.Host{Name: contradictedHost, Rack: "r2", Addr: netip.MustParseAddr("127.0.0.99")})
			moved := created
			moved.Sequence += 2
			r.hold(contradictedHost, "web", runningCopy(moved))
			r.setDead(contradictedHost, true)
			if declaredDown {
				r.expect(0, "host down "+contradictedHost)
			}
			r.editRecord("web", func(vm *fleet.VM) { vm.Incarnation = "old" })
			r.expect(3, "vm start web", "restored")

			label := handover.Label{}.Agree(handover.Record{VM: created, Exists: true, Incarnation: "old"})
			for {
				record := handover.Record{VM: r.record("web"), Exists: true, Incarnation: created.Incarnation}
				next, needed := handover.Stop(record, created.Spec, label, "r0h0")
				if !needed {
					break
				}
				r.editRecord("web", func(vm *fleet.VM) { *vm = next })
			}
			r.expect(3, "vm start web --at r1h0", "restored")
		})
	}
}
