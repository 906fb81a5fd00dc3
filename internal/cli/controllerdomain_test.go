package cli

import (
	"os"
	"regexp"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The domain has none of the leader's own cards, and so stands for a standby's.
func TestNoDomainThatHasAControllersAddressIsAdopted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	bug := knownbug.Expect(t, 781, "has been adopted")
	defer bug.End()
	addr := string(regexp.MustCompile(`127(\.\d+){3}`).Find(must.Get(os.ReadFile(r.config))))
	r.interfaces.Store("control", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0", Ips: []string{addr}})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "control", Uuid: firstUUID}})
	if r.run("vm adopt control --at r0h0").code == 0 {
		bug.Errorf("the domain with the controller's address %s has been adopted", addr)
	}
}
