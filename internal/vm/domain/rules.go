package domain

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
)

// WithFleetRules returns the config with the fleet's entries among its Arrivals, as the ledger has them now.
// Nothing keeps them for the next check, so no host goes by a list that an operator has changed.
func (c Config) WithFleetRules(ctx context.Context) (Config, error) {
	if c.ReadFleetRules == nil {
		return c, nil
	}
	entries, err := c.ReadFleetRules(ctx)
	c.Arrivals, c.ReadFleetRules = c.Arrivals.With(entries), nil
	return c, err
}

// ForDomain is WithFleetRules for one domain, which may have directories of its own.
func (c Config) ForDomain(ctx context.Context, vm fleet.Spec) (Config, error) {
	c.Arrivals = c.Arrivals.For(vm.Name, vm.Domain.UUID)
	return c.WithFleetRules(ctx)
}
