package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ErrNoLeader ends the wait for an answer that no controller can give in time.
var ErrNoLeader = errors.New("no controller can lead, because faults have taken away every controller or most of the store")

// markDown counts the nodes that a fault keeps from serving, until markUp is called.
func (in *Injector) markDown(fault scenario.Fault, nodes []string) (markUp func()) {
	if fault.From != "" || fault.Do == scenario.Slow || fault.Do == scenario.Lag {
		return func() {}
	}
	in.count(in.down, nodes, +1)
	if fault.For == 0 {
		in.count(in.downForGood, nodes, +1)
	}
	if !in.canLeadWithout(in.downForGood) {
		in.ruleOutLeader()
	}
	return func() { in.count(in.down, nodes, -1) }
}

// canLeadWithout reports whether a controller, and most of the store, are left.
func (in *Injector) canLeadWithout(down map[string]int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	left := func(nodes []layout.Node) int {
		return len(slices.DeleteFunc(layout.Names(nodes), func(name string) bool { return down[name] > 0 }))
	}
	return left(in.bed.Controllers) > 0 && 2*left(in.bed.Stores) > len(in.bed.Stores)
}

// LeaderPossible reports whether any controller could ever lead again.
func (in *Injector) LeaderPossible() bool { return in.leaderPossible.Err() == nil }

// WhileAnswerable returns a context that ends with ErrNoLeader once faults keep every
// controller from answering a request, whose deadline counts from now, in time.
func (in *Injector) WhileAnswerable(ctx context.Context, deadline time.Duration) (context.Context, func()) {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		for next := deadline + leaderGrace; ; next = leaderlessPollInterval {
			if !wait.For(ctx, next) || !in.canLeadWithout(in.down) {
				end(ErrNoLeader)
				return
			}
		}
	}()
	context.AfterFunc(in.leaderPossible, func() { end(ErrNoLeader) })
	return ctx, func() { end(nil) }
}
