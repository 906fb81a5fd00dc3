package controller

import (
	"context"

	"github.com/tallowmere/ferry/internal/controller/checkpoint"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
)

// This file answers the other parts of the controller's daemon, on a standby too.

// IsForgotten reports whether this controller remembers a host that the store has lost.
func (c *Controller) IsForgotten(host string) bool {
	h, known := c.fleet.Host(host)
	return known && h.Forgotten
}

// ForgottenHosts lists the hosts for which IsForgotten is true.
func (c *Controller) ForgottenHosts() (hosts []fleet.Host) {
	for _, h := range c.fleet.Hosts("") {
		if h.Forgotten {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// LedgerIsWhole reports whether no VM's record is still to be put back. A standby can tell that too.
func (c *Controller) LedgerIsWhole(ctx context.Context) bool {
	current, err := c.backup.Update(ctx, nil)
	return err == nil && !current.Recovering()
}

// IsPoweredOff reports whether an operator has fenced a host, and the host has stayed down since.
func (c *Controller) IsPoweredOff(host string) bool {
	poweredOff, _ := c.fleet.Vouching.Fenced(host)
	return poweredOff
}

// CheckpointRevocation returns once a host keeps a signed list with the holder's revocation. A
// standby waits for the leader to give the hosts that list.
func (c *Controller) CheckpointRevocation(ctx context.Context, holder pki.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointRevocationsTimeout)
	defer cancel()
	if t, err := c.leading(); err == nil {
		_ = t.Checkpoints.Take(ctx, func(*recovery.State) {}) // or else the next leader does that
	}
	return checkpoint.AwaitRevocation(ctx, c.fleet, c.authority, holder, c.ledger.KnownRevocations())
}

// CheckMayPrune fails unless this controller leads, and every VM that exists has a record that is above its tombstone.
func (c *Controller) CheckMayPrune(ctx context.Context) error {
	t, err := c.leading()
	if err != nil {
		return err
	}
	return t.CheckRecordsAreAboveTombstones(ctx)
}
