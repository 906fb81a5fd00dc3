package backup

import (
	"context"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/ledger"
)

// allowedAt returns the list of what domains may use, to remember with a state. It puts back the
// list that a wipe or a restore has undone, so an entry that was removed stays removed.
func (b *Backup) allowedAt(ctx context.Context, state recovery.State) (ledger.Allowed, error) {
	if b.remembersAllOf(state) {
		return b.memory.Allowed, nil
	}
	return b.ledger.UpdateAllowed(ctx, func(list *ledger.Allowed) error {
		if list.Serial < b.memory.Allowed.Serial {
			*list = b.memory.Allowed
		}
		return nil
	})
}

// remembersAllOf reports whether no operator has changed a list since the last update, and no other controller may be putting one back.
func (b *Backup) remembersAllOf(state recovery.State) bool {
	return b.recordsRead && state.Count == b.memory.Count && state.Incarnation == b.memory.Incarnation && !state.Forgot
}
