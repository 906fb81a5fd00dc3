package hosts

import (
	"context"
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
)

// FindHiddenVMs blocks a power-off if one of the hosts is declared down, may run VMs that the store has
// forgotten, and is shown to be powered on. Its operator could not have known of those VMs.
func (r *Registry) FindHiddenVMs(ctx context.Context, hosts []string) *ferryv1.Blocker {
	if state := r.Fleet.History.Recovery(); !state.EverForgot() || !state.Recovering() || r.Fleet.Vouching.IsIntact() {
		return nil
	}
	doubted := slices.DeleteFunc(r.Fleet.History.Unvouched(), func(h inventory.Host) bool {
		return !h.Down || !h.Report.Silent() || !slices.Contains(hosts, h.Name)
	})
	if len(doubted) == 0 {
		return nil
	}
	switch alive, witness, err := r.proof.FindLiveKernel(ctx, doubted); {
	case witness != "":
		return &ferryv1.Blocker{
			Kind: ferryv1.BlockedByHost, Subject: alive.Name, Cure: "start the agent of " + alive.Name,
			Reason: alive.Name + " is declared down, but its kernel answers, and it may run VMs that the store has forgotten",
		}
	case err != nil:
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprint("the hosts that are declared down could not be probed: ", err), Cure: "check again"}
	}
	return nil
}
