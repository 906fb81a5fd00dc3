package topology

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A thread whose packet a shaper has counted has run that shaper.
func TestOnlyTenantsPacketsInLanesPassTheShapers(t *testing.T) {
	for _, lanes := range []bool{true, false} {
		plan := testPlan(fleet.Gbit, fleet.Gbit)
		plan.TenantLanes = lanes
		bed := newTestbed(t, plan)
		must.Do(t, bed.PowerOff("r1"))
		must.Do(t, bed.PowerOn("r1"))
		counted := func() [4]fleet.Bytes {
			return [...]fleet.Bytes{bed.reading("a").Out, bed.reading("r0").Out, bed.reading("r1").In, bed.reading("c").In}
		}
		for _, port := range []uint16{vxlanPort, vxlanPort + 1} {
			var receiver *net.UDPConn
			bed.in("c", func() (err error) {
				receiver, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(bed.addrs["c"], port)))
				return err
			})
			defer receiver.Close()
			must.Do(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))

			const packets, size = 32, 100
			before := counted()
			for range packets { // each of a flow of its own, which a hash would give to either queue
				must.Get(bed.listenUDP("a", bed.addrs["a"]).WriteTo(make([]byte, size), receiver.LocalAddr()))
				must.Get(receiver.Read(make([]byte, size)))
			}
			want := fleet.Bytes(packets * (14 + 20 + 8 + size))
			if lanes && port == vxlanPort {
				want = 0
			}
			for hop, after := range counted() {
				if after-before[hop] != want {
					t.Errorf("with lanes %t, hop %d counted %d bytes for port %d, want %d", lanes, hop, after-before[hop], port, want)
				}
			}
		}
	}
}
