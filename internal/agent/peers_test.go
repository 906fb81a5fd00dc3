package agent

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

// admitted holds the last byte of each address that may send.
type admitted map[byte]bool

func (a admitted) Admit(addr netip.Addr) error { a[addr.As4()[3]] = true; return nil }
func (a admitted) Expel(addr netip.Addr) error { delete(a, addr.As4()[3]); return nil }

func TestAnAddressIsAdmittedWhileAnyHostHasIt(t *testing.T) {
	at := func(name string, n byte) fleet.Host {
		return fleet.Host{Name: name, Addr: netip.AddrFrom4([4]byte{10, 0, 0, n})}
	}
	first := ledger.Update{Reset: true, Hosts: []fleet.Host{at("retired", 1), at("new", 1), at("other", 2)}}
	tests := []struct {
		story string
		next  ledger.Update
		want  string
	}{
		{"a retired name is removed", ledger.Update{RemovedHosts: []string{"retired"}}, "[1 2]"},
		{"both names of an address are removed", ledger.Update{RemovedHosts: []string{"retired", "new"}}, "[2]"},
		{"a host changes its address", ledger.Update{Hosts: []fleet.Host{at("other", 3)}}, "[1 3]"},
		{"a host leaves a shared address", ledger.Update{Hosts: []fleet.Host{at("retired", 3)}}, "[1 2 3]"},
		{"a host was removed while the watch was broken", ledger.Update{Reset: true, Hosts: []fleet.Host{at("new", 1)}}, "[1]"},
		{"a restored store has forgotten the hosts", ledger.Update{Reset: true, Incarnation: "restored"}, "[1 2]"},
	}
	for _, test := range tests {
		kernel := admitted{}
		p := peers{kernel: kernel, addrs: ledger.HostAddrs{}}
		must.Do(t, p.apply(first))
		must.Do(t, p.apply(test.next))
		if got := fmt.Sprint(slices.Sorted(maps.Keys(kernel))); got != test.want {
			t.Errorf("%s: the admitted addresses end in %s, want %s", test.story, got, test.want)
		}
	}
}
