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

// A permit of release 0.1.0 is bound to no settings, and a host keeps its old permits. The rules
// here make such a permit void without signed settings, from when the host has been given those.
// See package migration.

// unsignedVMOf names a VM to which a host's write gives unsigned settings that its record lacks.
// The write must have passed checkWrite.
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

// checkNotMigrated fails unless the host may have only unsigned settings for a VM. A store that has
// begun again may have lost the version, so the host must wait until a controller has put that back.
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

// checkPlausible is all that can be checked of the unsigned settings from a host that has not been migrated.
func checkPlausible(old handover.Record, next fleet.VM) error {
	// The store has forgotten nothing since it began, so the record knows them at least as well
	// as the holder of a permit from since then.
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
