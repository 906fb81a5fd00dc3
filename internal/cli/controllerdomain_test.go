package cli

import (
	"net/netip"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestNoDomainThatHasAControllersAddressIsAdopted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	addr := string(regexp.MustCompile(`127(\.\d+){3}`).Find(must.Get(os.ReadFile(r.config))))
	r.interfaces.Store("control", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0", Ips: []string{addr}})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "control", Uuid: firstUUID}})
	if r.run("vm adopt control --at r0h0").code == 0 {
		t.Errorf("the domain with the controller's address %s has been adopted", addr)
	}
}

// Bug 781. libvirt has seen no address of the domain's.
func TestNoDomainThatHasAStandbysCardIsAdoptedUntilThatHasRetired(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.interfaces.Store("control", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0"})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "control", Uuid: firstUUID}})
	standby := ledger.Machine{Role: pki.Controller, Name: "standby", Addr: netip.MustParseAddr("192.0.2.7"), MACs: []string{"52:54:00:00:00:01"}, Seen: time.Now()}
	must.Do(t, r.ledger.PutMachine(t.Context(), standby))
	r.expect(1, "vm adopt control --at r0h0", "a standby, at 192.0.2.7")
	standby.Seen = time.Now().Add(-24 * time.Hour)
	must.Do(t, r.ledger.PutMachine(t.Context(), standby))
	r.expect(0, "vm adopt control --at r0h0")
}
