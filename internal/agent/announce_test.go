package agent

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Bug 56. The destination's way to the reflectors may be slow.
func TestASourceAdvertisesTheNewRouteOnlyOnceItsVMHasResumed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	sourceHasTold := func() bool {
		r.a.table.mu.Lock()
		defer r.a.table.mu.Unlock()
		return slices.ContainsFunc(r.a.table.advertised, func(route location.Route) bool { return route.Host == r.b.self.Addr })
	}
	r.atEachPhase(func(e trace.Event) {
		if e.Phase == trace.Committed && sourceHasTold() {
			t.Error("the source has advertised a copy that does not run")
		}
	})
	r.await("the VM to move", func() bool { return r.report(r.send()).Outcome == trace.Moved })
	if !sourceHasTold() {
		t.Error("only the destination has advertised the route")
	}
}
