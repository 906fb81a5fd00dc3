package disksurvey

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// OutrankOldCopies is for domains that have just been adopted. A domain that was released and carried away by
// hand has left a live label behind, which the next survey would take for that of a newer copy. A host that
// does not answer may have such a label.
func (s *Survey) OutrankOldCopies(ctx context.Context, domains []fleet.VM) {
	if len(domains) == 0 {
		return
	}
	hostOf := map[string]string{}
	for _, vm := range domains {
		hostOf[vm.DisksID()] = vm.Host
	}
	var elsewhere sync.Map // by ID
	var unheard atomic.Bool
	hosts := s.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() })
	if slices.ContainsFunc(hosts, func(h inventory.Host) bool { return !h.Report.Answered() }) {
		hosts = nil
		unheard.Store(true)
	}
	listing, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for some := range slices.Chunk(hosts, surveyBatch) {
		wait.Do(some, func(h inventory.Host) {
			listed, err := preflight.Call(listing, s.Fleet, h.Name, surveyTimeout, agentv1.AgentServiceClient.ListDisks, &agentv1.ListDisksRequest{})
			if err != nil {
				unheard.Store(true)
			}
			for _, found := range listed.GetDisks() {
				if host, adopted := hostOf[found.Id]; adopted && host != h.Name {
					elsewhere.Store(found.Id, true)
				}
			}
		})
	}
	for _, vm := range domains {
		if _, found := elsewhere.Load(vm.DisksID()); !found && !unheard.Load() {
			continue
		}
		if err := s.Outrank(ctx, vm, vm.Host); err != nil {
			slog.Warn("cannot label the local disks of an adopted domain as newer than another host's copy", "vm", vm.Name, "error", err)
		}
	}
}
