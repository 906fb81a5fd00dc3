package reflector

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
)

func TestAnAddressIsListedWhileAnyHostHasIt(t *testing.T) {
	at := func(name string, n byte) fleet.Host {
		return fleet.Host{Name: name, Addr: netip.AddrFrom4([4]byte{10, 0, 0, n})}
	}
	first := ledger.Update{Reset: true, Hosts: []fleet.Host{at("retired", 1), at("new", 1), at("other", 2)}}
	tests := []struct {
		story string
		next  ledger.Update
		want  string
	}{
		{"a retired name is removed", ledger.Update{RemovedHosts: []string{"retired"}}, "[10.0.0.1 10.0.0.2]"},
		{"both names of an address are removed", ledger.Update{RemovedHosts: []string{"retired", "new"}}, "[10.0.0.2]"},
		{"a host changes its address", ledger.Update{Hosts: []fleet.Host{at("other", 3)}}, "[10.0.0.1 10.0.0.3]"},
		{"a host leaves a shared address", ledger.Update{Hosts: []fleet.Host{at("retired", 3)}}, "[10.0.0.1 10.0.0.2 10.0.0.3]"},
		{"a host was removed while the watch was broken", ledger.Update{Reset: true, Hosts: []fleet.Host{at("new", 1)}}, "[10.0.0.1]"},
	}
	for _, test := range tests {
		var lister hostLister
		lister.update(first)
		lister.update(test.next)
		if got := fmt.Sprint(location.HostList{}.ChangesTo(lister.list()).Added); got != test.want {
			t.Errorf("%s: the list has %s, want %s", test.story, got, test.want)
		}
	}
}
