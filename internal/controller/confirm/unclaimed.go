package confirm

import (
	"context"
	"fmt"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
)

// This file deals with the routes to a host that has been silent since the store began again. A
// reflector confirms no endpoint while it lacks one of those.

// vouchMeanwhile gives the reflectors such routes, if the store has lost nothing. It does so in the
// background, since a reflector may be dead.
func (t *Tracker) vouchMeanwhile(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var call sync.WaitGroup
	if u := t.fleet.Routes.UnclaimedMovedRoutes(); u.IntactUnder != "" && len(u.Routes) > 0 {
		call.Go(func() { t.reflectors.Vouch(ctx, u.IntactUnder, u.Routes) })
	}
	return func() {
		cancel()
		call.Wait()
	}
}

// whyNoneConfirms blames the hosts of unclaimed routes if the reflectors serve, and otherwise the reflectors.
func (t *Tracker) whyNoneConfirms(ctx context.Context, place string, asked int) (blockers []*ferryv1.Blocker) {
	if hosts := t.fleet.Routes.UnclaimedMovedRoutes().Hosts; len(hosts) > 0 && t.someReflectorServes(ctx) {
		for _, host := range hosts {
			blockers = append(blockers, &ferryv1.Blocker{
				Kind: ferryv1.BlockedByRoutes, Subject: host, Cure: inventory.Revive(host),
				Reason: fmt.Sprintf("%s has not confirmed its VMs since the store began again, so no reflector has their routes, and endpoints may still look for them in %s", host, place),
			})
		}
		return blockers
	}
	return []*ferryv1.Blocker{{
		Kind: ferryv1.BlockedByRoutes, Subject: "reflectors",
		Reason: fmt.Sprintf("none of the %d endpoints has confirmed the latest routes, so any of them may still send packets to %s", asked, place),
		Cure:   "start a route reflector, or repair the controllers' link to the reflectors",
	}}
}

func (t *Tracker) someReflectorServes(ctx context.Context) bool {
	asked, lagging := t.Lagging(ctx)
	return len(lagging) < asked
}
