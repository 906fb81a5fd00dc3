package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A source that has let go, and cannot learn what became of the VM, goes on asking
// for ever. Meanwhile it tells the operator, who may overrule it.

const (
	// doubtAfter is how long a destination may be silent before the VM is shown as
	// in doubt.
	doubtAfter = 2 * time.Second

	// The move is reported so after a further reportSilent. If the destination is
	// back without its copy, only the ledger can still say that the VM settled,
	// and reportVanished is time to read that again.
	reportSilent   = 8 * time.Second
	reportVanished = lastRetry
)

// doubt tells the operator when only they can say where the VM is.
func (r *releaser) doubt() {
	inDoubt := r.source.Stage() == handover.Waiting && (r.source.Vanished() || time.Since(r.heard) > doubtAfter)
	if !r.state().inDoubt {
		r.doubted = time.Now()
	}
	r.set(func(s *state) { s.inDoubt = inDoubt })
	r.gauge.set(func(g *reading) { g.resumed = r.answer.Word == handover.Resumed && !inDoubt })

	patience := reportSilent
	if r.source.Vanished() {
		patience = reportVanished
	}
	late := !r.plan.deadline.IsZero() && time.Now().After(r.plan.deadline)
	if inDoubt && (late || time.Since(r.doubted) > patience) {
		r.report.Frozen, _ = r.check.result() // the other copy may have run
		r.end(trace.InDoubt, destinationError{fmt.Errorf(
			"%s may have resumed it, and does not say; its copy on %s is paused and whole; see ferry recover", r.move.To, r.host.Name)})
	}
}

// A ruling is an operator's word on a released copy: run it again, or delete it.
type ruling struct {
	delete, fenced bool
	refused        chan error // takes one answer
}

var errDeleted = errors.New("an operator deleted it")

// rule passes an operator's ruling to the handover of a released copy.
func (o *outgoing) rule(ctx context.Context, r ruling) error {
	r.refused = make(chan error, 1)
	select {
	case o.rulings <- r:
		return <-r.refused
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *releaser) obey(ruling ruling) error {
	if ruling.delete {
		ruling.refused <- nil
		return errDeleted
	}
	actions, err := r.source.Recover(ruling.fenced)
	ruling.refused <- err
	return r.do(actions)
}
