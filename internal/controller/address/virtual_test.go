package address

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

var routed = fleet.Network{Subnet: fleet.TenantPrefix, Gateway: netip.MustParseAddr("100.64.9.1"), MTU: fleet.DefaultMTU}

func routedVM(name string, virtual fleet.Addrs) fleet.Spec {
	return fleet.Spec{Name: name, Tenant: "acme", NIC: fleet.NIC{Network: routed}, Virtual: virtual}
}

func TestNoVMIsGivenAVirtualIPAsItsOwn(t *testing.T) {
	book := NewBook()
	for _, name := range []string{"a", "b", "c"} {
		vm := routedVM(name, "100.64.0.1 100.64.0.3")
		must.Do(t, book.Assign(&vm))
		if strings.Contains(string(vm.Virtual), vm.IP.String()) {
			t.Errorf("%s was given %s", name, vm.IP)
		}
	}
	vm := routedVM("d", "")
	vm.IP = netip.MustParseAddr("100.64.0.3")
	if err := book.Assign(&vm); err == nil {
		t.Errorf("a VM that asked for the virtual IP %s was given it", vm.IP)
	}
}

func TestWhichVirtualIPsAreRefused(t *testing.T) {
	book := NewBook()
	other := routedVM("other", "100.64.0.100")
	other.IP = netip.MustParseAddr("100.64.0.7")
	must.Do(t, book.Assign(&other))
	for virtual, want := range map[fleet.Addrs]string{
		"100.64.0.100":    "",
		"100.64.9.1":      "",
		"100.64.0.7":      "is the address of other",
		"10.0.0.1":        "outside the tenant's subnet",
		"fd00::1":         "no IPv6 subnet",
		"100.64.0.0":      "the whole subnet",
		"100.127.255.254": "the DHCP server",
		"100.127.255.255": "the whole subnet",
	} {
		err := book.CheckVirtual(routedVM("vm", virtual))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", virtual, err, want)
		}
	}
}

func TestOnlyTheFirstRouterIsGivenTheGatewaysAddress(t *testing.T) {
	tests := []struct {
		name    string
		virtual fleet.Addrs
		want    []bool
	}{
		{"two routers", "", []bool{true, false}},
		{"two routers that share it", "100.64.9.1", []bool{false, false}},
	}
	for _, tt := range tests {
		book := NewBook(fleet.TenantNetwork{Tenant: "acme", VNI: 7, Network: routed})
		for i, want := range tt.want {
			vm := routedVM(string(rune('a'+i)), tt.virtual)
			vm.Router = true
			must.Do(t, book.Assign(&vm))
			if got := vm.IP == routed.Gateway; got != want {
				t.Errorf("%s: router %d was given %s", tt.name, i, vm.IP)
			}
		}
	}
}

func TestAChangeCanBeRepeated(t *testing.T) {
	change := must.Get(ParseChange([]string{"fd00::1", "10.0.0.3"}, []string{"10.0.0.1"}))
	if got := change.Apply(change.Apply("10.0.0.1 10.0.0.2")); got != "10.0.0.2 10.0.0.3 fd00::1" {
		t.Errorf("the virtual IPs are %q", got)
	}
}
