package reflector

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
)

// The third parties are the switches 1 and 2, and their VTEP 9.
func TestAKeylessVTEPHasItsRoutesOnceEverySpeakerHas(t *testing.T) {
	both := []uint32{1, 2}
	for _, test := range []struct {
		name                      string
		thirdParties, unconfirmed []uint32
		keys                      [2][]uint32 // at each reflector; nil if it has never answered
		served                    bool
	}{
		{"both switches have them", []uint32{1, 2, 9}, []uint32{9}, [2][]uint32{both, both}, true},
		{"one switch lags", []uint32{1, 2, 9}, []uint32{2, 9}, [2][]uint32{both, both}, false},
		{"a switch that lags has a key at one reflector", []uint32{1, 2, 9}, []uint32{2, 9}, [2][]uint32{{1}, both}, false},
		{"the VTEP has a key at one reflector", []uint32{1, 2, 9}, []uint32{9}, [2][]uint32{both, {1, 2, 9}}, false},
		{"a reflector has never answered", []uint32{1, 2, 9}, []uint32{9}, [2][]uint32{both, nil}, false},
		{"nobody speaks for it", []uint32{9}, []uint32{9}, [2][]uint32{both, both}, false},
	} {
		c := &Client{reflectors: make([]reflectorv1.ReflectorServiceClient, len(test.keys))}
		for i, addrs := range test.keys {
			if addrs != nil {
				c.keys.Store(i, &reflectorv1.Keyed{Addrs: addrs})
			}
		}
		unconfirmed := awaitedHosts{}
		for _, addr := range test.unconfirmed {
			unconfirmed[addr] = ""
		}
		if got := c.keylessIfServed(test.thirdParties, unconfirmed); slices.Contains(got, 9) != test.served {
			t.Errorf("%s: the keyless that count as served are %v", test.name, got)
		}
	}
}
