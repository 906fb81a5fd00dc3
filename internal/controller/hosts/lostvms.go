package hosts

import (
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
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
	watch := lossWatch{}
	for _, vm := range r.Fleet.Lost() {
		key := run{vm.Name, vm.Sequence}
		since, seen := before[key]
		if !seen {
			since = time.Now()
		}
		if !since.IsZero() && time.Since(since) >= lostAfter {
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
