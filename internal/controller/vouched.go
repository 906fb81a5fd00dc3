package controller

import (
	"context"
	"encoding/json"
	"log/slog"
	"reflect"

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
		if reflect.DeepEqual(vouched, saved) {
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
