package hosts

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A run is a VM from one boot or move to the next.
type run struct {
	vm       string
	sequence uint32
}

// A lossWatch has, for each VM that is lost, when that was first seen. The time is zero once it has been reported.
type lossWatch map[run]time.Time

// reportLostVMs records an event for each VM that has been lost for lostAfter, and returns the watch for the next call.
func (r *Registry) reportLostVMs(before lossWatch) lossWatch {
	watch, lost, now := lossWatch{}, r.Fleet.Lost(), time.Now()
	isDue := func(vm fleet.VM) bool {
		since := before[run{vm.Name, vm.Sequence}]
		return !since.IsZero() && now.Sub(since) >= lostAfter
	}
	if err := r.recordLosses(lost, before, isDue); err != nil && r.Ctx.Err() == nil {
		slog.Warn("cannot record which VMs are lost, so an evacuation of their hosts would boot them", "error", err)
	}
	for _, vm := range lost {
		key := run{vm.Name, vm.Sequence}
		since, seen := before[key]
		if !seen {
			since = now
		}
		if isDue(vm) {
			since = time.Time{}
			r.Events.Add(&ferryv1.Event{
				Author: events.Ferry, Kind: "vm.lost", Subjects: []string{vm.Name, vm.Host},
				Reason:  fmt.Sprintf("%s has ended on %s without a shutdown", vm.Name, vm.Host),
				Details: map[string]string{"tenant": vm.Tenant, "host": vm.Host},
			})
		}
		watch[key] = since
	}
	return watch
}

// recordLosses stores the lifecycle.Losses of each host that has a loss to report.
func (r *Registry) recordLosses(lost []fleet.VM, before lossWatch, isDue func(fleet.VM) bool) error {
	byHost, hasNews := map[string]map[string]lifecycle.Run{}, map[string]bool{}
	for _, vm := range lost {
		since, seen := before[run{vm.Name, vm.Sequence}]
		isReported := isDue(vm) || seen && since.IsZero()
		if !isReported || vm.Move.UnderWay() || r.Fleet.Vouching.IsUnproven(vm) { // it may have run on elsewhere
			continue
		}
		if byHost[vm.Host] == nil {
			byHost[vm.Host] = map[string]lifecycle.Run{}
		}
		byHost[vm.Host][vm.Name], hasNews[vm.Host] = lifecycle.RunOf(vm), hasNews[vm.Host] || isDue(vm)
	}
	for host, vms := range fleet.InOrder(byHost) {
		if !hasNews[host] {
			continue
		}
		document, _ := json.Marshal(lifecycle.Losses{VMs: vms, Incarnation: r.Fleet.Incarnation()}) // of plain fields, so it cannot fail
		if err := r.Ledger.PutDocument(r.Ctx, lifecycle.LossesPrefix+host, document); err != nil {
			return err
		}
	}
	return nil
}
