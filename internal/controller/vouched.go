package controller

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/census"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// vouchedKey names the document that holds an inventory.Vouched. Losing the document is safe:
// a host that it lacks is taken never to have reported.
const vouchedKey = "vouched"

// inheritVouched reads which hosts have vouched to earlier leaders.
func (c *Controller) inheritVouched(ctx context.Context) error {
	document, err := c.ledger.Document(ctx, vouchedKey)
	if err != nil {
		return err
	}
	var vouched inventory.Vouched
	if json.Unmarshal(document, &vouched) == nil {
		c.fleet.InheritVouched(vouched)
	}
	return nil
}

// keepSavingVouched tells the next leader which hosts have vouched. It returns when the term ends.
func (c *Controller) keepSavingVouched(ctx context.Context) {
	var saved inventory.Vouched
	for wait.For(ctx, saveVouchedInterval) {
		vouched := c.fleet.Vouched()
		if vouched.Incarnation == saved.Incarnation && slices.Equal(vouched.Hosts, saved.Hosts) {
			continue
		}
		vouched, err := c.saveVouched(ctx)
		if err != nil {
			slog.Warn("cannot record which hosts have reported since the store last began", "error", err)
			continue
		}
		saved = vouched
	}
}

func (c *Controller) saveVouched(ctx context.Context) (inventory.Vouched, error) {
	c.savingVouched.Lock()
	defer c.savingVouched.Unlock()
	vouched := c.fleet.Vouched()
	document, err := json.Marshal(vouched)
	if err == nil {
		err = c.ledger.PutDocument(ctx, vouchedKey, document)
	}
	return vouched, err
}

// keepCountingMoves makes the copies of the ledger from before a move recognisably old. It returns
// when the term ends.
func (c *Controller) keepCountingMoves(ctx context.Context) {
	for counted := c.fleet.MoveChanges(); wait.For(ctx, countMovesInterval); {
		if changes := c.fleet.MoveChanges(); changes != counted {
			if _, err := c.census.Update(ctx, func(next *census.Census) { next.NoteMoves(c.fleet.VM) }); err == nil {
				counted = changes
			}
		}
	}
}

// keepCompletingCensus notes when every host has reported, so that the death of one of them
// afterwards stops nothing. It returns when the term ends.
func (c *Controller) keepCompletingCensus(ctx context.Context) {
	for wait.For(ctx, completeCensusInterval) {
		current, err := c.completeCensus(ctx)
		if err == nil {
			err = c.retryHostLists(ctx, current)
		}
		if len(current.Missing) > 0 {
			err = c.restoreAddresses(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot compare the ledger with the list of hosts", "error", err)
		}
	}
}

func (c *Controller) completeCensus(ctx context.Context) (census.Census, error) {
	current, err := c.readHostLists(ctx)
	if err != nil || current.IsWhole() {
		return current, err
	}
	return c.census.Complete(ctx, func() bool { return len(c.fleet.Unvouched()) == 0 })
}
