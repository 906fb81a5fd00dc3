package endpoint

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A filter holds the last byte of each address that may send.
type filter map[byte]bool

func (f filter) Admit(addr netip.Addr) error { f[addr.As4()[3]] = true; return nil }
func (f filter) Expel(addr netip.Addr) error { delete(f, addr.As4()[3]); return nil }

func (f filter) Admitted() ([]netip.Addr, error) { return nil, nil }

func TestTheNewestListOfHostsIsInEffect(t *testing.T) {
	tests := []struct{ story, heard, want string }{ // reflector, incarnation, revision and hosts, in order of arrival
		{"a host is removed", "A x 1 12, A x 2 2", "[2]"},
		{"a host changes its address", "A x 1 12, A x 2 13", "[1 3]"},
		{"a slow reflector still lists a removed host", "A x 1 12, A x 3 2, B x 2 12", "[2]"},
		{"a slow reflector lacks a new host", "A x 3 12, B x 2 2", "[1 2]"},
		{"a host was removed while one reflector was away", "A x 1 12, B x 5 1", "[1]"},
		{"a restored store has forgotten the hosts", "A x 9 12, A y 1 -, A y 2 1", "[1 2]"},
		{"a host is removed after a restore", "A x 9 12, A y 2 12, A y 3 2", "[2]"},
		{"a reflector has not heard of the restore", "B x 9 12, A y 2 12, A y 3 2, B x 9 12", "[2]"},
	}
	for _, test := range tests {
		kernel := filter{}
		admitted := newAdmittedHosts(kernel)
		for heard := range strings.SplitSeq(test.heard, ", ") {
			words := strings.Fields(heard)
			changes := location.HostChanges{Incarnation: words[1], Revision: int64(words[2][0] - '0')}
			for _, digit := range []byte(strings.Trim(words[3], "-")) {
				changes.Added = append(changes.Added, netip.AddrFrom4([4]byte{10, 0, 0, digit - '0'}))
			}
			must.Do(t, admitted.take(netip.AddrFrom4([4]byte{3: words[0][0]}), location.HostList{}.Apply(changes)))
		}
		if got := fmt.Sprint(slices.Sorted(maps.Keys(kernel))); got != test.want {
			t.Errorf("%s: the admitted addresses end in %s, want %s", test.story, got, test.want)
		}
	}
}
