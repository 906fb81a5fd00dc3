package jobs

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// forbiddenMoveTimeout is a guess. A cancelled move ends within a second if its hosts answer.
const forbiddenMoveTimeout = 20 * time.Second

// AwaitForbiddenMoves follows a change of labels, or of those that VMs require. It returns once every
// move that the change forbids has ended. The jobs cancel such a move, but it may be past its pause.
func (r *Runner) AwaitForbiddenMoves(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, forbiddenMoveTimeout)
	defer cancel()
	return wait.Until(ctx, func() (err error) {
		r.with(func(s *job.State, _ time.Time) {
			scope := s.Scope()
			view := r.fleet.Views.View(scope)
			for name, vm := range fleet.InOrder(view.VMs) {
				to := scope.Destinations[name] // of a move that has been ordered, and may yet be opened
				if vm.Move.UnderWay() {
					to = vm.Move.To
				}
				if h := view.Fleet[to]; h != nil && to != vm.Host && !h.Labels.Has(vm.Policy.Require) {
					err = outcome.Failf("the change is made, but %s was already moving to %s, which lacks the label %s, and that move has not ended\n  try: see where it ends with `ferry vm list %[1]s`", name, to, h.Labels.Lacks(vm.Policy.Require))
				}
			}
		})
		return err
	})
}
