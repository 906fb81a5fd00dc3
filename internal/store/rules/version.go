package rules

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
)

// These rules stop a host from choosing a VM's settings. A permit of release 0.1.0 is not bound to
// any settings, and a host keeps its old permits. So once a host has been given signed settings,
// the store rejects such a permit unless signed settings come with it. See package migration.

// unsignedVMOf returns the name of a VM whose record a host's write creates or changes with
// unsigned settings, or "". The write must have passed checkWrite.
func unsignedVMOf(caller pki.Peer, req *ledgerv1.WriteRequest) string {
	if caller.Role != pki.Host {
		return ""
	}
	for _, change := range req.Changes {
		e, _ := parseEdit(change)
		old, next := e.vm.old, e.vm.next
		if next != nil && next.Signed.Serial == 0 && (old == nil || old.NIC != next.NIC || old.Settings() != next.Settings()) {
			return next.Name
		}
	}
	return ""
}

// checkNotMigrated checks that a host may still write unsigned settings, because it has not been
// given signed settings. A new incarnation of the store may have lost the ledger.Version that says
// so. The host must then wait until a controller has restored that version.
func checkNotMigrated(ctx context.Context, r Records, incarnation, host, vm string) error {
	found, err := r.Read(ctx, []string{ledgerv1.DocumentPrefix + ledger.VersionKey, ledgerv1.DocumentPrefix + recovery.StateKey})
	if err != nil {
		return err
	}
	if ledger.ParseVersion(found.Records[0].Value).Covers(host) {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s has been given signed settings for all its VMs, and may not put back %s with unsigned ones", host, vm))
	}
	var state recovery.State
	_ = json.Unmarshal(found.Records[1].Value, &state) // there may be none
	if state.Incarnation != incarnation {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the settings of %s are not signed, so its record cannot be put back until a controller is running", vm))
	}
	return nil
}

// checkPlausible rejects unsigned settings that no operator could have set. The store can check no
// more for a host that has not been migrated.
func checkPlausible(old handover.Record, next fleet.VM) error {
	// If the permit and the record are of one incarnation, the store has forgotten nothing since
	// the permit was issued. The record's settings are then at least as new as the host's.
	policy := next.Policy
	if old.Exists && next.Permit.Incarnation == old.Incarnation && next.Settings() != old.VM.Settings() {
		return errors.New("a host may not change a VM's policy or virtual IPs")
	}
	if policy != old.VM.Policy && (policy.MaxSilence < 0 || policy.MaxSlowdown < 0 || policy.MaxSlowdown > 1) {
		return errors.New("the record has a policy that no operator could have set")
	}
	if next.Network.CheckVirtual(next.Virtual) != nil { // the error would quote the host's text
		return errors.New("the record has virtual IPs that no operator could have allowed")
	}
	return nil
}
