package source

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/move/reread"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A memoryCheck compares the whole memory of a released copy with the pages that
// were sent. The digest before the commit cannot see a write that tracking
// missed; this can.
type memoryCheck struct {
	// result makes the check, or waits for it. The digest is zero if the check
	// could not be made.
	result func() (digest uint64, failure error)

	made *atomic.Bool // so result does not wait

	ctx    context.Context
	cancel context.CancelFunc // before the copy runs again, or is destroyed
}

func (m *Outbound) newMemoryCheck() memoryCheck {
	ctx, cancel := context.WithCancel(m.ctx)
	sent := m.stats.Digest
	made := new(atomic.Bool)
	result := sync.OnceValues(func() (uint64, error) {
		defer made.Store(true)
		return m.engine.checkMemory(m, ctx, sent)
	})
	return memoryCheck{result, made, ctx, cancel}
}

// runSoon makes the check after a while, unless it has been made or cancelled.
func (c memoryCheck) runSoon() {
	if wait.For(c.ctx, checkAfter) {
		_, _ = c.result() // whoever needs the result asks again
	}
}

func (m *Outbound) checkMemory(ctx context.Context, sent uint64) (uint64, error) {
	frozen, err := reread.Digest(ctx, m.log, m.spec.Name, m.vm.Keeper().Memory(), m.peer.hello.Keys.Check, m.peer.hello.Channels)
	if err != nil {
		if ctx.Err() == nil {
			m.log.Error("cannot make the whole-memory check", "error", err)
		}
		return 0, fmt.Errorf("the memory of %s could not be checked: %w", m.spec.Name, err)
	}
	checked := trace.Event{Phase: trace.Checked, Digest: frozen, Mismatch: frozen != sent}
	m.reached(checked)
	if checked.Mismatch {
		err = fmt.Errorf("the memory that %s resumed with is not what %s held: a write was missed", m.move.To, m.move.From)
		m.log.Error("the whole-memory check failed", "error", err)
	}
	return frozen, err
}
