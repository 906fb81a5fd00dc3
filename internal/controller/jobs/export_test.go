package jobs

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// TakeForSlow is what comes of a move that crawls to a host, and the next that
// does not to another.
func (r *Runner) TakeForSlow(from, to string) {
	r.update(func() {
		r.shun(path{from, to}, shunSlow, "it is slow", time.Now())
		r.convict(suspicion{of: to, rate: fleet.Mbit}, time.Now())
	})
}
