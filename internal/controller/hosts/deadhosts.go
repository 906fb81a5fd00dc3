package hosts

import (
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// KeepReportingDeadHosts records an event when a host has stopped answering, and another when it
// answers again. It also reports the VMs that are lost. It returns when the term ends.
func (r *Registry) KeepReportingDeadHosts() {
	reported := map[string]bool{}
	var lost lossWatch
	for wait.For(r.Ctx, deadHostAfter/10) {
		lost = r.reportLostVMs(lost)
		var dead []string
		for _, h := range r.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.Report.Silent() || reported[h.Name] }) {
			switch {
			case reported[h.Name] && h.Report.Answered():
				delete(reported, h.Name)
				r.Events.Add(&ferryv1.Event{Author: events.Ferry, Kind: "host.reachable", Subjects: []string{h.Name}})
			case !reported[h.Name] && seemsDead(h):
				reported[h.Name] = true
				dead = append(dead, h.Name)
			}
		}
		if len(dead) > 0 {
			r.reportDeadHosts(dead)
		}
	}
}

// seemsDead reports whether a host that is needed has been silent for deadHostAfter.
func seemsDead(h inventory.Host) bool {
	return DescribeHosts([]inventory.Host{h}, nil)[0].SeemsDead() && time.Since(h.Report.Failing) >= deadHostAfter
}

func (r *Registry) reportDeadHosts(hosts []string) {
	running := map[string][]string{}
	for _, vm := range r.Fleet.VMsOn(hosts...) {
		if !vm.Stopped {
			running[vm.Host] = append(running[vm.Host], vm.Name)
		}
	}
	for _, host := range hosts {
		r.Events.Add(&ferryv1.Event{
			Author: events.Ferry, Kind: "host.unreachable", Subjects: append([]string{host}, running[host]...),
			Reason: fmt.Sprintf("the agent of %s has not answered for %v", host, deadHostAfter),
		})
	}
}
