package cli

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 1025. The source's copy has died, and so has the destination.
func TestTheAnswersAboutAMoveThatCannotEndNameTheWayOn(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r1h0", true)
	r.editRecord("db", func(vm *fleet.VM) {
		vm.Hypervisor, vm.Move = fleet.Libvirt, fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Open}
	})
	r.hold("r0h0", "db", nil)
	for _, command := range []string{"recover db", "recover db --boot", "recover db --resume", "vm stop db", "vm release db", "vm start db"} {
		if got := r.run(command); got.code == 0 || !strings.Contains(got.stderr, "ferry host down r1h0") {
			t.Errorf("%s ended with exit code %d\n%s", command, got.code, got.stderr)
		}
	}
}
