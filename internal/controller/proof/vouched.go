package proof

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

// InheritVouched reads which hosts have vouched to earlier leaders.
func (p *Prover) InheritVouched(ctx context.Context) error {
	document, err := p.Ledger.Document(ctx, vouchedKey)
	if err != nil {
		return err
	}
	var vouched inventory.Vouched
	if json.Unmarshal(document, &vouched) == nil {
		p.Fleet.Vouching.InheritVouched(vouched)
	}
	return nil
}

// KeepSavingVouched tells the next leader which hosts have vouched. It returns when the term ends.
func (p *Prover) KeepSavingVouched(ctx context.Context) {
	var saved inventory.Vouched
	for wait.For(ctx, saveVouchedInterval) {
		vouched := p.Fleet.Vouching.Vouched()
		if reflect.DeepEqual(vouched, saved) {
			continue
		}
		vouched, err := p.SaveVouched(ctx)
		if err != nil {
			slog.Warn("cannot record which hosts have reported since the store last began", "error", err)
			continue
		}
		saved = vouched
	}
}

func (p *Prover) SaveVouched(ctx context.Context) (inventory.Vouched, error) {
	p.savingVouched.Lock()
	defer p.savingVouched.Unlock()
	vouched := p.Fleet.Vouching.Vouched()
	document, err := json.Marshal(vouched)
	if err == nil {
		err = p.Ledger.PutDocument(ctx, vouchedKey, document)
	}
	return vouched, err
}
