package census

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// No host knows of a network that has no VM, so the controllers remember the networks too.

// recordsAt returns the networks and the absences to remember with a census. Each change that matters raises its count.
func (t *Taker) recordsAt(ctx context.Context, census Census) ([]fleet.TenantNetwork, []Absence, error) {
	if t.recordsRead && census.Count == t.memory.Count {
		return t.memory.Networks, t.memory.Absences, nil
	}
	networks, errNetworks := t.ledger.Networks(ctx)
	absences, errAbsences := Absences(ctx, t.ledger)
	err := cmp.Or(errNetworks, errAbsences)
	t.recordsRead = err == nil
	return networks, absences, err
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
