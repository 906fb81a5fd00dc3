package agent

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// checkAfter is how long a released copy waits for its move to settle before it
// is checked regardless: with the store gone, that may be never. Most moves are
// over long before, and the wait keeps the hashing away from their pause.
const checkAfter = 250 * time.Millisecond

// A check compares the whole memory of a released copy with the pages that were
// sent. The digest before the commit cannot see a write that tracking missed;
// this can.
type check struct {
	// result makes the check, or waits for it. The digest is zero if it could not
	// be made.
	result func() (digest uint64, failure error)

	ctx     context.Context
	callOff context.CancelFunc // before the copy runs again, or is destroyed
}

func (o *outgoing) newCheck() check {
	ctx, callOff := context.WithCancel(o.ctx)
	sent := o.report.Digest
	return check{sync.OnceValues(func() (uint64, error) { return o.checkMemory(ctx, sent) }), ctx, callOff}
}

// soon makes the check after a while, unless it has been made or called off.
func (c check) soon() {
	if wait.For(c.ctx, checkAfter) {
		c.result()
	}
}

func (o *outgoing) checkMemory(ctx context.Context, sent uint64) (uint64, error) {
	frozen, err := pages.Digest(ctx, o.vm.Memory())
	if err != nil {
		if ctx.Err() == nil {
			o.log.Error("cannot make the whole-memory check", "move", o.move.ID, "error", err)
		}
		return 0, fmt.Errorf("its memory could not be checked: %w", err)
	}
	o.passed(o.move, trace.Event{Phase: trace.Checked, Digest: frozen})
	if frozen != sent {
		err = fmt.Errorf("the memory that %s resumed with is not what %s held: a write was missed", o.move.To, o.host.Name)
		o.log.Error("the whole-memory check failed", "move", o.move.ID, "error", err)
		o.metrics.mismatches.Inc()
	}
	return frozen, err
}
