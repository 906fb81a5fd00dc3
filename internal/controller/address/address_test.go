package address

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func vm(name, tenant string, vni uint32, ip string) fleet.Spec {
	addr, _ := netip.ParseAddr(ip)
	return fleet.Spec{Name: name, Tenant: tenant, NIC: fleet.NIC{VNI: vni, IP: addr}}
}

func TestAssign(t *testing.T) {
	tests := []struct {
		name     string
		old, new fleet.Spec
		want     string // the address, or part of the complaint
	}{
		{"the next address", vm("a", "acme", 7, "100.64.0.9"), vm("b", "acme", 0, ""), "100.64.0.10"},
		{"another tenant starts afresh", vm("a", "acme", 7, "100.64.0.9"), vm("b", "shop", 0, ""), "100.64.0.1"},
		{"past the end, the first gap", vm("a", "acme", 7, "100.127.255.254"), vm("b", "acme", 0, ""), "100.64.0.1"},
		{"an address that is taken", vm("a", "acme", 7, "100.64.0.9"), vm("b", "acme", 0, "100.64.0.9"), "a already has"},
		{"an address outside the subnet", vm("a", "acme", 7, "100.64.0.9"), vm("b", "acme", 0, "10.0.0.1"), "100.64.0.0/10"},
		{"another tenant's network", vm("a", "acme", 7, "100.64.0.9"), vm("b", "shop", 7, ""), "belongs to tenant acme"},
		{"a second network for one tenant", vm("a", "acme", 7, "100.64.0.9"), vm("b", "acme", 8, ""), "has VNI 7"},
	}
	for _, test := range tests {
		book := NewBook()
		book.Note(test.old)
		if err := book.Assign(&test.new); err != nil {
			if !strings.Contains(err.Error(), test.want) {
				t.Errorf("%s: got %v; want %s", test.name, err, test.want)
			}
		} else if test.new.IP.String() != test.want || (test.new.VNI == test.old.VNI) != (test.new.Tenant == test.old.Tenant) {
			t.Errorf("%s: got %+v; want %s on its tenant's network", test.name, test.new.NIC, test.want)
		}
	}
}

func TestTenantsWhoseNamesHashAlikeStayApart(t *testing.T) {
	alone, beside := vm("a", "acme", 0, ""), vm("a", "acme", 0, "")
	NewBook().Assign(&alone)
	book := NewBook()
	book.Note(vm("b", "shop", alone.VNI, "100.64.0.1"))
	if err := book.Assign(&beside); err != nil || beside.VNI == alone.VNI {
		t.Errorf("got VNI %d, %v; shop has %d", beside.VNI, err, alone.VNI)
	}
}
