package jobs

import (
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
)

// This file knows the VMs whose memory may be damaged for all that Ferry has heard. Such a VM may
// still move, since its check can never report if its old host has lost power.

// A doubt is a move that has ended without the result of its memory check.
type doubt struct {
	vm      string
	lineage uint64 // of the VM's copies since its boot; zero until a host has shown it
	isOver  bool   // the VM has stopped or booted since
}

// Unchecked has the VMs that have run ever since such a move.
func (r *Runner) Unchecked() map[string]bool {
	vms := map[string]bool{}
	r.read(func() {
		for _, d := range r.doubts { // any order
			vms[d.vm] = vms[d.vm] || !d.isOver
		}
	})
	return vms
}

// reviewDoubt adds the doubt about a task's move to next, if there is one. It needs the runner's lock.
func (r *Runner) reviewDoubt(task *job.Task, next map[string]doubt) {
	move := task.UncheckedMove()
	if move == "" {
		return
	}
	d := r.doubts[move]
	d.vm = task.VM.Name
	switch vm, exists := r.fleet.Describe(d.vm); {
	case d.isOver:
	case !exists && !r.fleet.History.Recovery().Recovering() || vm.State == ferryv1.Stopped:
		d.isOver = true
	case vm.RunsOnHost:
		host, _ := r.fleet.Host(vm.Host)
		lineage := host.Report.CopyOf(d.vm).GetLineage()
		wasBooted := lineage == 0 && vm.Move.ID == "" || d.lineage != 0 && lineage != 0 && lineage != d.lineage
		d.lineage, d.isOver = max(d.lineage, lineage), wasBooted
	}
	next[move] = d
}
