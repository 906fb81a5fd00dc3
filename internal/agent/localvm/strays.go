package localvm

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// An empty run directory proves nothing: it may have been cleared, or the last agent may have had
// another. So a new agent also asks the kernel for the TAPs that Ferry has made, and libvirt for its
// domains, and looks among the host's processes for their keepers. It answers nobody until every TAP has one.

// adoptStrays returns once each TAP belongs to a keeper that has been found, or the agent stops.
func (h *Host) adoptStrays(known []keeper.Orphan, finisher Finisher) {
	h.insistOn(func() error {
		taps, err := h.unexplainedTAPs()
		if len(taps) == 0 {
			return err
		}
		strays, err := keeper.Strays(slices.Collect(maps.Keys(taps)), known)
		for _, stray := range strays {
			h.config.Log.Warn("a keeper is not in the run directory, and is adopted all the same", "vm", stray.Spec.Name, "socket", stray.Socket)
		}
		known = append(known, strays...)
		h.awaitAdoptions(strays, h.beginAdoptions(strays, finisher))
		first := slices.Min(slices.Collect(maps.Keys(taps)))
		return cmp.Or(err, fmt.Errorf("some process holds the TAP %s of the VM with the MAC %s, and no keeper of it has been found", first, taps[first]))
	})
}

// unexplainedTAPs returns those that belong to no copy, adopted or not.
func (h *Host) unexplainedTAPs() (map[string]fleet.MAC, error) {
	unadopted := h.Unadopted() // first, so that a copy that is adopted meanwhile is not missed
	taps, err := h.config.Network.UnadoptedTAPs()
	maps.DeleteFunc(taps, func(_ string, mac fleet.MAC) bool {
		return slices.ContainsFunc(unadopted, func(u Unadopted) bool { return u.Spec.MAC == mac })
	})
	return taps, err
}

// insistOn repeats a search until it succeeds, or the agent stops. The TAP of a copy that is
// ending takes a moment to go, so the first failures are not logged.
func (h *Host) insistOn(search func() error) {
	backoff := wait.Backoff{First: firstAdoptionRetry, Last: lastAdoptionRetry}
	complainAt := time.Now().Add(adoptionWait)
	for err := search(); err != nil && wait.For(h.ctx, backoff.Next()); err = search() {
		if time.Now().After(complainAt) {
			complainAt = time.Now().Add(complaintInterval)
			h.config.Log.Error(`a VM may be running here without its keeper, so the agent answers nobody; see "An agent cannot find a keeper" in the runbook`, "error", err)
		}
	}
}
