package forwarder

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostRefusesANetworkThatItsLinkCannotCarry(t *testing.T) {
	a, _, _ := newHosts(t)
	link := must.Get(a.linkWith(a.addr)).Attrs()
	fits, tooLarge := routedNIC(2), routedNIC(3)
	fits.Network.MTU = link.MTU - fleet.TunnelOverhead
	tooLarge.Network.MTU = fits.Network.MTU + 1

	defer must.Get(topology.Plug(a.ns, "client", fits)).Close()
	_, _, errTAP := a.NewTAP(tooLarge)
	_, errAttach := a.Attach("client", tooLarge)
	for _, err := range []error{errTAP, errAttach} {
		if err == nil || !strings.Contains(err.Error(), "raise it there and on the switches") {
			t.Errorf("a port with an MTU of %d on a link of %d gives: %v", tooLarge.Network.MTU, link.MTU, err)
		}
	}

	must.Get(a.Attach("client", fits))
	must.Do(t, a.links.LinkSetMTU(must.Get(a.links.LinkByIndex(link.Index)), fleet.DefaultMTU))
	if _, err := a.Attach("client", fits); err != nil {
		t.Errorf("a VM that is already running was refused: %v", err)
	}
}

// Bug 536.
func TestAHostWithEthernetsDefaultMTURefusesTheDefaultNetwork(t *testing.T) {
	for _, holder := range []string{"eth0", "lo"} {
		t.Run("with its address on "+holder, func(t *testing.T) {
			a, _, _ := newHosts(t)
			if holder == "lo" {
				a.moveAddressToLoopback()
			}
			uplink, nics := must.Get(a.links.LinkByName("eth0")), []fleet.NIC{vm}
			must.Do(t, a.links.LinkSetMTU(uplink, fleet.DefaultMTU))
			_, _, errTAP := a.NewTAP(vm)
			for _, err := range []error{errTAP, a.CheckPorts(nics)} {
				if err == nil || !strings.Contains(err.Error(), "needs 1550 between hosts, but eth0") {
					t.Errorf("a port of the default network gives: %v", err)
				}
			}
			must.Do(t, a.links.LinkSetMTU(uplink, fleet.DefaultMTU+fleet.TunnelOverhead))
			must.Do(t, a.CheckPorts(nics))
			a.boot(vm)
		})
	}
}
