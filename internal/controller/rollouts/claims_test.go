package rollouts

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 534.
func TestOnlyAnOperatorKeepsAClaimAlive(t *testing.T) {
	record := &ferryv1.Rollout{Order: &ferryv1.RolloutOrder{Id: "patch"}, Racks: []*ferryv1.RolloutRack{{Name: "r0", Claim: "held"}}}
	for _, role := range []pki.Role{pki.Viewer, pki.Operator} {
		r := &Roller{Term: &leader.Term{Ctx: t.Context(), Fleet: inventory.New(nil, nil)}, stored: []*ferryv1.Rollout{record}, renewed: map[string]time.Time{}}
		caller := daemon.WithCaller(t.Context(), pki.Grant{Peer: pki.Peer{Role: role, Name: "ann"}})
		must.Get(r.GetRollout(caller, &ferryv1.GetRolloutRequest{Id: "patch", Claims: []string{"held", "forgotten"}}))
		if want := role == pki.Operator; r.renewed["held"].IsZero() == want || r.strangeClaim.IsZero() == want {
			t.Errorf("%s has renewed %v, and a forgotten claim at %v", role, r.renewed, r.strangeClaim)
		}
	}
}
