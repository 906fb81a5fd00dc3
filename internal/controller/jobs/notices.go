package jobs

import (
	"github.com/tallowmere/ferry/internal/controller/events"
)

// Schedules lists the jobs that wait for their windows, and those that have begun their moves. A job
// with no set time is listed as Ended, since it may have been a schedule until an operator began it at once.
func (r *Runner) Schedules() (all []events.Schedule) {
	r.read(func() {
		for _, j := range r.known.newestFirst() {
			if !j.WaitsForWindow() && (j.Ahead || j.Plan == nil) {
				continue
			}
			hosts, hasTime := j.HostsToEmpty(), j.Order.At != nil
			all = append(all, events.Schedule{
				ID: j.ID(), Author: j.User, Reason: j.Order.Reason, Opens: j.Opens, Closes: j.Due, Begun: !j.Ahead, Ended: j.Outcome != "" || !hasTime,
				Tenants: func() (tenants map[string]string) {
					if hosts != nil {
						return r.fleet.TenantsOfRunning(hosts)
					} else if hasTime {
						r.read(func() { tenants = j.TenantsLeft() })
					}
					return tenants
				},
			})
		}
	})
	return all
}
