package cli

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAllowChangesTheWholeListOrNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "allow --json", "[]")
	r.expect(0, "allow pool:b pool:a pool:b", "pool:a\npool:b\n")
	r.expect(2, "allow pool:c srv/images", "nothing that a domain could use")
	r.expect(2, "allow --remove pool:a pool:typo", "nothing was removed")
	r.expect(2, "allow --remove", "name the entries")
	r.expect(0, "allow qemu:commandline", "only if you trust every host")
	r.expect(0, "allow --remove qemu:commandline pool:b")
	if shown := r.expect(0, "allow"); strings.TrimSpace(shown) != "pool:a" {
		t.Errorf("the list is %q, want pool:a", shown)
	}
	r.expect(0, "events", "domains.allow", "qemu:commandline")
}

func TestARestoreNeitherLosesAnEntryNorBringsOneBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "allow pool:old")
	old := must.Get(r.ledger.UpdateAllowed(t.Context(), func(*ledger.Allowed) error { return nil }))
	r.expect(0, "allow pool:new")
	r.expect(0, "allow --remove pool:old")
	for _, restored := range []ledger.Allowed{old, {}} {
		r.stopController()
		must.Get(r.ledger.UpdateAllowed(t.Context(), func(list *ledger.Allowed) error { *list = restored; return nil }))
		r.afterLeaderRestarts()
		if shown := r.expect(0, "allow"); strings.TrimSpace(shown) != "pool:new" {
			t.Errorf("after a restore of %v the list is %q, want pool:new", restored, shown)
		}
	}
}
