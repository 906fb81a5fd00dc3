package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// grants are the changes in a write that could conflict with a VM which the store has forgotten:
// they give a VM a name, an address, a disk or a permit.
//
// Only writes that carry a leader's term count. Every command's writes do, so the rules hold
// whatever the command has checked. Hosts' claims carry no term, and nor do records that a
// controller restores from its backup.
type grants struct {
	gainer  string     // a VM that gets a new name, virtual IP or disk
	renewed []fleet.VM // the unconfirmed records that get a new permit
}

// grantsOf returns the grants in a write that checkWrite has passed.
func grantsOf(req *ledgerv1.WriteRequest) (g grants) {
	if !slices.Contains(keysOf(req.Changes), ledgerv1.LeaderKey) {
		return g
	}
	for _, change := range req.Changes {
		e, _ := parseEdit(change)
		old, next := e.vm.old, e.vm.next
		if next == nil {
			continue
		}
		isNew := func(addr netip.Addr) bool { return !slices.Contains(old.Virtual.All(), addr) }
		if old == nil || next.Guest.DiskID != old.Guest.DiskID || slices.ContainsFunc(next.Virtual.All(), isNew) {
			g.gainer = next.Name
		}
		if old != nil && old.Incarnation != req.Incarnation && next.Permit.Serial != old.Permit.Serial {
			g.renewed = append(g.renewed, *old)
		}
	}
	return g
}

// check refuses a new name, address or disk while the store is recovering. It also refuses a new
// permit for a quarantined record.
func (g grants) check(ctx context.Context, r Records, incarnation string) error {
	if g.gainer == "" && len(g.renewed) == 0 {
		return nil
	}
	found, err := r.Read(ctx, []string{ledgerv1.DocumentPrefix + recovery.StateKey, ledgerv1.DocumentPrefix + recovery.QuarantineKey})
	if err != nil {
		return err
	}
	var state recovery.State
	_ = json.Unmarshal(found.Records[0].Value, &state) // a missing state counts as recovering
	if g.gainer != "" && (state.Incarnation != incarnation || state.Recovering()) {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the store may have forgotten VMs, and gives %s no name, address or disk until every host has reported or is fenced; see `ferry host list`", g.gainer))
	}
	var quarantine recovery.Quarantine
	_ = json.Unmarshal(found.Records[1].Value, &quarantine) // there may be none
	for _, vm := range g.renewed {
		if err := quarantine.Check(vm); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}
