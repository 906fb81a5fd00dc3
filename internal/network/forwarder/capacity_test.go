package forwarder

import (
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestAHostHoldsTheRoutesOfTwentyThousandHosts(t *testing.T) {
	bug := knownbug.Expect(t, 180, `route 524289 of 600000 was not installed`)
	defer bug.End()
	a, b, _ := newHosts(t)
	const routes = 20_000 * 30
	for i := range routes {
		nic := fleet.NIC{VNI: uint32(1 + i/100), MAC: fleet.MAC{2, 0, 0, 0, 0, byte(i % 100)}, IP: netip.AddrFrom4([4]byte{100, 64, 0, byte(1 + i%100)})}
		if err := a.Install(location.At(nic, b.addr, 1)); err != nil {
			bug.Fatalf("route %d of %d was not installed: %v", i+1, routes, err)
		}
	}
}
