package show

import (
	"fmt"
	"io"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// promisedConvergence is how soon every host should have a VM's new route.
const promisedConvergence = 500 * time.Millisecond

// lateRoutes warns if the reflectors' links are too slow for that promise.
func lateRoutes(w io.Writer, plan *ferryv1.Plan) {
	if plan.GetRouteTime().AsDuration() > promisedConvergence {
		fmt.Fprintf(w, "  WARNING: the reflectors' links need up to %s to tell every host of one move, and %v is promised\n", span(plan.RouteTime), promisedConvergence)
		fmt.Fprintln(w, "    old hosts redirect packets meanwhile; give the reflectors faster links, or add a pair")
	}
}
