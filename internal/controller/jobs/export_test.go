package jobs

import (
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
)

// TakeForSlow leaves the runner as it would be after a move had crawled from one host to
// the other, and the source's next move had been fast.
func (r *Runner) TakeForSlow(from, to string) {
	r.update(func(_ *job.State, now time.Time) {
		r.health.Suspect(health.Path{From: from, To: to}, fleet.Mbit, "the path is slow", now)
		r.health.ConfirmSuspects(health.Path{From: from, To: "another"}, fleet.Gbit, now)
	})
}
