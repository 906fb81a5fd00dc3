package enroll

import (
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1023.
func TestTheStoresOnlyMemberIsNotRevoked(t *testing.T) {
	r := newRig(t)
	if err := r.operator.Revoke(t.Context(), pki.Peer{Role: pki.Store, Name: "store"}, true); err == nil || !strings.Contains(err.Error(), "nothing was revoked") {
		t.Fatalf("revoking the only member: %v", err)
	}
	must.Do(t, r.operator.Revoke(t.Context(), pki.Peer{Role: pki.Store, Name: "former"}, true))

	// The refusal's way on.
	r.store.Stop()
	must.Do(t, os.RemoveAll(r.store.CertsDir()))
	must.Do(t, r.store.Authority.Issue(r.store.CertsDir(), pki.Store, "renamed"))
	r.store.Restart()
	must.Do(t, r.operator.Revoke(t.Context(), pki.Peer{Role: pki.Store, Name: "store"}, true))
}
