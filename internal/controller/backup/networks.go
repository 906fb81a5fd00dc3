package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// No host knows of a network that has no VM, so the controllers remember the networks too.

// recordsAt returns the networks and the absences to remember with a state. Each change that matters raises its count.
func (b *Backup) recordsAt(ctx context.Context, state recovery.State) ([]fleet.TenantNetwork, []Absence, error) {
	if b.recordsRead && state.Count == b.memory.Count {
		return b.memory.Networks, b.memory.Absences, nil
	}
	networks, errNetworks := b.ledger.Networks(ctx)
	absences, errAbsences := Absences(ctx, b.ledger)
	err := cmp.Or(errNetworks, errAbsences)
	b.recordsRead = err == nil
	return networks, absences, err
}

// putBackNetworks restores the networks that the ledger has lost. Call it before this controller's
// memory is merged into the state. It does nothing unless that memory is newer than the store, and
// at least as new as every other controller's memory so far.
func (b *Backup) putBackNetworks(ctx context.Context, state recovery.State) error {
	if b.memory.Count <= state.CountFound || b.memory.Count < state.Remembered || len(b.memory.Networks) == 0 {
		return nil
	}
	recorded, err := b.ledger.Networks(ctx)
	if err != nil {
		return err
	}
	for _, lost := range b.memory.Networks {
		// Once the recovery has ended, an operator may have made another network in its place.
		replaced := !state.Recovering() && slices.ContainsFunc(recorded, func(n fleet.TenantNetwork) bool { return n.Tenant == lost.Tenant || n.VNI == lost.VNI })
		if replaced || slices.Contains(recorded, lost) {
			continue
		}
		if err := b.ledger.PutNetwork(ctx, lost); err != nil {
			return err
		}
	}
	return nil
}
