package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARouteToNoVMFailsAnAuditOnlyWhileItsVMMayRun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	route := location.Route{Host: must.Get(r.ledger.Host(t.Context(), "r0h0")).Addr, Sequence: 1}
	r.mu.Lock()
	r.wrongRoutes = []reflector.Difference{{Has: &route, Hosts: []string{"r1h0"}}}
	r.mu.Unlock()

	r.setDead("r0h0", true)
	r.expect(1, "audit", "not repaired", "start its host's agent")
	r.setDead("r0h0", false)
	r.expect(0, "audit", "harmless")
}
