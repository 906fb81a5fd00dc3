package reflector

import (
	"bytes"
	"testing"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

func TestWhatIsTooMuchForOneBypassGoesInTheNext(t *testing.T) {
	var all, bypassed []byte
	log := newLog()
	for sequence := 0; len(all) < 3*maxBypass; sequence++ {
		update := evpn.AppendRoutes(nil, []location.Route{routeOfEvent("a@A", sequence)}, addrNamed("R"))
		all = append(all, update...)
		log = log.append(evpn.AppendKeepalive(update))
	}
	for place := log.start; place < log.end(); {
		updates, rest := nextBypass(log, place, log.end())
		if len(updates) > maxBypass || rest <= place {
			t.Fatalf("%d bytes are sent at once, from place %d to %d", len(updates), place, rest)
		}
		bypassed, place = append(bypassed, updates...), rest
	}
	if !bytes.Equal(bypassed, all) {
		t.Errorf("%d bytes of %d were sent", len(bypassed), len(all))
	}
}
