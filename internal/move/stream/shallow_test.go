package stream

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// What the windows allow beyond the path and the buffer is dropped, and tenants' packets with it.
func TestWindowsFitIntoAShallowBuffer(t *testing.T) {
	bug := knownbug.Expect(t, 923, "a full buffer")
	defer bug.End()
	const channels, link, base, buffer = 8, 13 * fleet.Gbit, 100 * time.Microsecond, 500 * time.Microsecond
	w := window{path: 10 * fleet.Gbit / 4, slack: bulkSlack, target: bulkQueueTarget}
	if inFlight, room := channels*w.size(link/channels, base, base+buffer), link.In(base+buffer); inFlight > room {
		bug.Errorf("behind a full buffer the windows allow %v, and the path holds %v", inFlight, room)
	}
}
