package power

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps a domain that its manager has deleted from coming back from the ledger's copy of its
// definition. That copy is marked, and not deleted, since libvirt may only have failed to load the domain.

// noteUndefined marks the ledger's copy, if that came from the host which now lacks the domain. The
// next definition that the host shows replaces the mark.
func (d *Driver) noteUndefined(ctx context.Context, vm fleet.VM, request int64) error {
	stored, err := d.storedDefinition(ctx, vm)
	if stored == nil || stored.Undefined || stored.Host != vm.Host || len(stored.Heirs) > 0 {
		return err
	}
	stored.Undefined = true
	return d.storeDefinition(ctx, vm, stored, request)
}

// refuseUndefined fails for a boot. For any other goal, it says why the domain's record stays where it is.
func refuseUndefined(p *pursuit) (mustStay string, err error) {
	why := fmt.Sprintf("%s has been undefined on %s", p.vm.Name, p.vm.Host)
	cure := fmt.Sprintf("if it is deleted for good, ferry vm release %s frees its name and addresses; "+
		"if not, define it there again, or boot Ferry's copy of its definition with ferry vm start %[1]s --new-disk", p.vm.Name)
	if p.goal.Running {
		return "", outcome.Refusef("%s\n  try: %s", why, cure)
	}
	return why + "; " + cure, nil
}
