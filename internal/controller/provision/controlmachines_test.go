package provision

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

var controllersMAC, otherMAC = net.HardwareAddr{0x52, 0x54, 0, 0, 0, 1}, net.HardwareAddr{0x52, 0x54, 0, 0, 0, 2}

func checkDomainWith(mac net.HardwareAddr) error {
	domain := &agentv1.Domain{Interfaces: []*agentv1.DomainInterface{{Mac: mac}}}
	return checkIsNoControlMachine(domain, []ledger.Machine{{Addr: netip.MustParseAddr("192.0.2.1"), MACs: []string{controllersMAC.String()}}})
}

func TestAControllerDoesNotAdoptItsOwnDomain(t *testing.T) {
	must.Do(t, checkDomainWith(otherMAC))
	if checkDomainWith(controllersMAC) == nil {
		t.Error("the controller's own domain is adopted")
	}
}
