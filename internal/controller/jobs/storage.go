package jobs

import (
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
)

// StateStorage sets how fast all moves together may read the shared storage. Nil leaves that to be found out.
func (r *Runner) StateStorage(spare *fleet.Rate) {
	r.with(func(s *job.State, _ time.Time) { s.Storage.State(spare) })
}

// StorageBudget is how fast they may read it now.
func (r *Runner) StorageBudget() (rate fleet.Rate) {
	r.read(func() { rate = r.state.Storage.Rate(time.Now()) })
	return rate
}
