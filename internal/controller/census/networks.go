package census

import (
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// No host knows of a network that has no VM, so the controllers remember the networks too.

// networksAt returns the networks to remember with a census. Each change of them raises its count.
func (t *Taker) networksAt(ctx context.Context, census Census) ([]fleet.TenantNetwork, error) {
	if t.networksRead && census.Count == t.memory.Count {
		return t.memory.Networks, nil
	}
	networks, err := t.ledger.Networks(ctx)
	t.networksRead = err == nil
	return networks, err
}

// putBackNetworks is for a census that has yet to take in this controller's memory. It does nothing
// unless that is newer than the store's, and than any other so far.
func (t *Taker) putBackNetworks(ctx context.Context, census Census) error {
	if t.memory.Count <= census.CountFound || t.memory.Count < census.Remembered || len(t.memory.Networks) == 0 {
		return nil
	}
	recorded, err := t.ledger.Networks(ctx)
	if err != nil {
		return err
	}
	for _, lost := range t.memory.Networks {
		// Once the ledger has been taken for whole, an operator may have made another.
		replaced := census.IsWhole() && slices.ContainsFunc(recorded, func(n fleet.TenantNetwork) bool { return n.Tenant == lost.Tenant || n.VNI == lost.VNI })
		if replaced || slices.Contains(recorded, lost) {
			continue
		}
		if err := t.ledger.PutNetwork(ctx, lost); err != nil {
			return err
		}
	}
	return nil
}
