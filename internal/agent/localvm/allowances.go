package localvm

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/allowance"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// allowances is what the host has learnt from the moves in which it took part. The next agent
// begins afresh, and the other hosts still know. It is safe for concurrent use.
type allowances struct {
	mu   sync.Mutex
	book allowance.Book
}

func (a *allowances) all() map[allowance.Kind]allowance.Allowance {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.book.All(time.Now())
}

// Allowances returns what the host has learnt about each kind of guest.
func (h *Host) Allowances() map[allowance.Kind]allowance.Allowance { return h.allowances.all() }

// Allowance is what this host expects the VM's hypervisor to add to the silence of a move.
func (c *Copy) Allowance() allowance.Allowance {
	learnt := c.allowances.all()[allowance.KindOf(c.spec)]
	if c.Domain() != nil {
		return learnt.Or(domain.Allowance)
	}
	return learnt.Or(keeper.Allowance(c.spec))
}

// NoteMeasured adds what one move of the VM has shown to what the host has learnt.
func (c *Copy) NoteMeasured(measured allowance.Allowance) {
	c.allowances.mu.Lock()
	defer c.allowances.mu.Unlock()
	c.allowances.book.Note(allowance.KindOf(c.spec), measured, time.Now())
}

// learnWarmUp asks the keeper of a guest that has just arrived how long the guest took to answer.
func (c *Copy) learnWarmUp(ctx context.Context) {
	for try := 0; try < warmUpTries && c.Keeper() != nil && allowance.KindOf(c.spec) != "" && wait.For(ctx, warmUpInterval); try++ {
		warmUp, err := c.Keeper().WarmUp()
		if err != nil || warmUp > 0 {
			c.NoteMeasured(allowance.Allowance{WarmUp: warmUp})
			return
		}
	}
}
