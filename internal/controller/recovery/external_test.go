package recovery

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 817.
func TestNoExternalVMIsPutBackOverAnotherMACsRoute(t *testing.T) {
	restored := fleet.VM{Spec: fleet.Spec{Name: "db", Hypervisor: fleet.External, NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}}}, Host: "r0h0"}
	e := Evidence{State: State{Incarnation: "restored"}, Records: map[string]fleet.VM{"db": restored}}
	later := restored
	later.Permit.Serial++
	if _, needed := e.putBack(later); !needed {
		t.Error("the same VM's later record is not put back")
	}
	later.NIC.MAC[5]++
	if _, needed := e.putBack(later); needed {
		t.Error("a record is replaced, and nothing withdraws its route")
	}
}
