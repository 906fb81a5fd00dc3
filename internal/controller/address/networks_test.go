package address

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

var small = fleet.Network{
	Subnet: netip.MustParsePrefix("10.1.0.0/29"), Gateway: netip.MustParseAddr("10.1.0.1"),
	Subnet6: netip.MustParsePrefix("fd00:1::/64"), Gateway6: netip.MustParseAddr("fd00:1::1"), MTU: fleet.DefaultMTU,
}

func TestTwoTenantsFillTheSameSubnet(t *testing.T) {
	book := NewBook(fleet.TenantNetwork{Tenant: "acme", VNI: 7, Network: small}, fleet.TenantNetwork{Tenant: "shop", VNI: 8, Network: small})
	for _, tenant := range []string{"acme", "shop"} {
		var given []string
		for {
			next := vm(fmt.Sprint(tenant, len(given)), tenant, 0, "")
			err := book.Assign(&next)
			if errors.Is(err, ErrFull) {
				break
			}
			must.Do(t, err)
			if next.Network != small || next.IP6 != next.MAC.Address6(small.Subnet6) {
				t.Errorf("%s was given %+v", next.Name, next.NIC)
			}
			given = append(given, next.IP.String())
		}
		// The gateway, the DHCP server and the two ends of the subnet are left out.
		if want := []string{"10.1.0.2", "10.1.0.3", "10.1.0.4", "10.1.0.5"}; !slices.Equal(given, want) {
			t.Errorf("the VMs of %s were given %v, want %v", tenant, given, want)
		}
	}
}

func TestAVMKeepsTheAddressesThatItStates(t *testing.T) {
	book := NewBook(fleet.TenantNetwork{Tenant: "acme", VNI: 7, Network: small})
	nic := fleet.NIC{VNI: 7, MAC: fleet.MAC{0x52, 0x54, 0, 1, 2, 3}, IP: netip.MustParseAddr("10.1.0.4"), IP6: netip.MustParseAddr("fd00:1::4"), Network: small}
	first := fleet.Spec{Name: "a", Tenant: "acme", NIC: nic}
	if err := book.Assign(&first); err != nil || first.NIC != nic {
		t.Errorf("the VM was given %+v, %v", first.NIC, err)
	}
	second := fleet.Spec{Name: "b", Tenant: "acme", NIC: fleet.NIC{IP6: nic.IP6}}
	if err := book.Assign(&second); err == nil {
		t.Errorf("a second VM was given %s", second.IP6)
	}
}

func TestANetworkThatTheStoreHasLostIsKnownFromItsVMs(t *testing.T) {
	old := vm("a", "acme", 7, "10.1.0.2")
	old.Network = small
	book := NewBook()
	book.NoteNetwork(old)
	if got, want := book.Networks(), []fleet.TenantNetwork{{Tenant: "acme", VNI: 7, Network: small}}; !slices.Equal(got, want) {
		t.Errorf("the networks are %v, want %v", got, want)
	}
}
