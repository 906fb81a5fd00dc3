package agent

import (
	"context"
	"log/slog"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// A phaseLog logs each phase of each move, with the time at which it was passed.
// It writes from a goroutine of its own, so that a slow log cannot lengthen a
// pause. If its queue fills, it leaves lines out.
type phaseLog chan trace.Event

func startPhaseLog(ctx context.Context, log *slog.Logger) phaseLog {
	queue := make(phaseLog, maxPhasesQueued)
	go func() {
		for {
			select {
			case e := <-queue:
				log.Info("move phase", "phase", e.Phase, "at", e.At, "vm", e.VM, "move", e.Move.ID, "from", e.Move.From, "to", e.Move.To)
			case <-ctx.Done():
				return
			}
		}
	}()
	return queue
}

func (queue phaseLog) observe(e trace.Event) {
	select {
	case queue <- e:
	default:
	}
}
