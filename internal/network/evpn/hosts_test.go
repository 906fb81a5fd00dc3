package evpn

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
)

func TestAListOfHostsSurvivesTheWire(t *testing.T) {
	var sent, heard location.HostList
	for revision, size := range []int{0, 1, hostsPerMessage, 5000, 4000, 0} {
		changes := location.HostChanges{Incarnation: "first", Revision: int64(revision)}
		for range size {
			changes.Added = append(changes.Added, netip.AddrFrom4([4]byte{10, 0, byte(rand.N(32)), byte(rand.N(256))}))
		}
		next := location.HostList{}.Apply(changes)
		for stream := AppendHosts(nil, sent.ChangesTo(next)); len(stream) > 0; {
			m, size, err := Next(stream)
			if err != nil {
				t.Fatal(err)
			}
			some, last, err := DecodeHosts(m.Body)
			if stream = stream[size:]; err != nil || last != (len(stream) == 0) {
				t.Fatalf("with %d bytes left, last is %v and the error is %v", len(stream), last, err)
			}
			heard = heard.Apply(some)
		}
		if sent = next; !reflect.DeepEqual(heard, sent) {
			t.Fatalf("at revision %d, the list that was heard differs by %v", revision, heard.ChangesTo(sent))
		}
	}
}

func FuzzDecodeHosts(f *testing.F) {
	whole := AppendHosts(nil, location.HostChanges{Incarnation: "first", Added: []netip.Addr{netip.MustParseAddr("10.0.0.1")}})[HeaderSize:]
	for size := range len(whole) + 1 {
		f.Add(whole[:size])
	}
	f.Fuzz(func(_ *testing.T, body []byte) { _, _, _ = DecodeHosts(body) })
}
