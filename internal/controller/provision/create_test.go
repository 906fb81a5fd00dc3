package provision

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/power"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestNoVMIsAddedBeyondTheHostsRoomForRoutes(t *testing.T) {
	vm := func(name string) power.NewVM {
		return power.NewVM{VM: &fleet.VM{Spec: fleet.Spec{Name: name, Tenant: "acme", NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2}}}}}
	}
	two := []power.NewVM{vm("last"), vm("extra")}
	if err := checkRoomForRoutes(fleet.MaxInterfaces-2, two); err != nil {
		t.Errorf("VMs that just fit are refused: %v", err)
	}
	if err := checkRoomForRoutes(fleet.MaxInterfaces-1, two); connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "extra cannot be added") {
		t.Errorf("one VM too many gives: %v", err)
	}
}
