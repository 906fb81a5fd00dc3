package jobs

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// AwaitHeldMoves follows a new hold of some VMs. It returns once none of them has a move that could pause
// it. The jobs cancel such a move, but it may be past its pause.
func (r *Runner) AwaitHeldMoves(ctx context.Context, isHeld func(vm string) bool) error {
	r.turn(false) // which shows every task its hold
	ctx, cancel := context.WithTimeout(ctx, forbiddenMoveTimeout)
	defer cancel()
	return wait.Until(ctx, func() (err error) {
		r.with(func(s *job.State, _ time.Time) {
			moving := s.MovingDespiteHolds()
			if i := slices.IndexFunc(moving, isHeld); i >= 0 {
				err = outcome.Failf("the hold is made, but %s was already moving, and that move has not ended\n  try: see where it ends with `ferry vm list %[1]s`", moving[i])
			}
		})
		return err
	})
}
