package jobs

import (
	"log/slog"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// What follows a drain: the next rack, and in the end the way home.

// sequelWithin is how soon after a drain the next must begin, if at all. Nobody
// expects a rack to start emptying when the controllers return hours later.
const sequelWithin = 5 * time.Minute

// carryOn begins the drain that is to follow a job.
func (r *Runner) carryOn(j *job) {
	next := j.describe(nil).Next()
	if next == nil || r.known[next.Id] != nil || time.Since(j.ended) > sequelWithin {
		return
	}
	r.errand("submit "+next.Id, func() {
		if _, err := r.Submit(r.term, &ferryv1.SubmitJobRequest{Order: next}, j.user); err != nil {
			slog.Warn("the next drain could not begin", "job", next.Id, "error", err)
		}
	})
}

// catchUp begins the drains that the last leader had no time to.
func (r *Runner) catchUp() {
	for _, j := range r.known {
		r.carryOn(j)
	}
}

// anticipate shows hosts as the job will find them. Those that it has yet to
// drain take no VMs, which would only have to move again. Those that a dry run
// would return VMs to are open, as undraining would leave them.
func (j *job) anticipate(s snapshot) {
	then, rehearsal := j.order.GetThen(), j.order.GetDryRun() && j.order.GetReturnTo() != ""
	if len(then) == 0 && !rehearsal {
		return
	}
	for _, h := range s.Fleet {
		if slices.Contains(then, h.Name) || slices.Contains(then, h.Rack) {
			h.Cordoned = true
		} else if rehearsal && plan.In(h.Host, j.order.ReturnTo) {
			h.Cordoned, h.Down = false, false
		}
	}
}

// recall gives a job a task for each VM that is away from its home in the place
// that the job returns VMs to.
func (r *Runner) recall(j *job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	history := r.newestFirst()
	for _, h := range r.fleet.Hosts(j.order.ReturnTo) {
		for _, name := range drainedFrom(h.Name, history) {
			if vm, exists := r.fleet.VM(name); exists && j.byVM[name] == nil && !r.within(vm.Host, j.order.ReturnTo) {
				j.add(vm.Spec, vm.Host).Within = h.Name
			}
		}
	}
}

func (r *Runner) within(host, place string) bool {
	h, known := r.fleet.Host(host)
	return known && plan.In(h.Host, place)
}

// drainedFrom names the VMs that a host's last maintenance took away: by its
// latest drain, and by the unfinished ones that led up to it.
func drainedFrom(host string, newestFirst []*job) (vms []string) {
	for _, j := range newestFirst {
		if !j.drains() {
			continue
		}
		var taken []string
		for _, t := range j.tasks {
			if t.origin == host && t.state == ferryv1.Committed {
				taken = append(taken, t.VM.Name)
			}
		}
		if len(vms) > 0 && len(taken) > 0 && j.outcome == ferryv1.Drained {
			break
		}
		vms = append(vms, taken...)
	}
	return vms
}
