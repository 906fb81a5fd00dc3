package jobs

import (
	"context"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/movestream"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// collectChecks looks for the results of the memory checks that are pending, and for the fate of
// VMs that could not be moved. A job does not wait for a source that is silent, so its
// history is brought up to date here.
func (r *Runner) collectChecks() {
	damaged := r.fleet.Reports.Damaged()
	r.events.NoteDamaged(damaged)
	r.with(func(s *job.State, _ time.Time) {
		doubts := map[string]doubt{}
		defer func() { r.doubts = doubts }()
		for _, j := range fleet.InOrder(r.known) {
			if !j.isAdmitted() {
				continue
			}
			for _, vm := range damaged {
				if task := j.ByVM[vm.Name]; task != nil {
					s.RecordDamage(task, vm.Move.ID)
				}
			}
			for _, task := range j.Tasks {
				if pending := task.PendingCheck(); pending != nil {
					r.startOnce("check "+pending.Id, func() { r.awaitCheck(task, pending) })
				}
				r.reviewDoubt(task, doubts)
				if task.AwaitsItsSource() {
					vm, _ := r.fleet.Describe(task.VM.Name)
					s.ReviseUnknown(task, vm)
				}
				if lineage := task.DamagedLineage(); lineage != 0 {
					r.markDamaged(task.VM.Name, lineage)
				}
			}
		}
	})
}

// markDamaged tells the host that now has a VM of a failed check, unless the copy there is marked
// or is from a later boot. The move's source may be gone for good.
func (r *Runner) markDamaged(name string, lineage uint64) {
	vm, _ := r.fleet.VM(name)
	host, _ := r.fleet.Host(vm.Host)
	if held := host.Report.CopyOf(name); held.GetLineage() != lineage || held.GetDamaged() {
		return
	}
	r.startOnce("mark "+name, func() {
		ctx, cancel := context.WithTimeout(r.term, agentCallTimeout)
		defer cancel()
		if agent, err := r.fleet.Agent(vm.Host); err == nil {
			request := &agentv1.MarkDamagedRequest{Vm: name, Lineage: lineage}
			_, _ = agent.MarkDamaged(ctx, connect.NewRequest(request)) // the next round tries again
		}
	})
}

// awaitCheck asks a move's source for its report, until the check has a result or the job is forgotten.
func (r *Runner) awaitCheck(task *job.Task, pending *ferryv1.Attempt) {
	move := movestream.Order{Move: pending.Id, From: pending.From}
	r.read(func() { move.VM = task.VM.Name })
	for rest, wanted := time.Duration(0), true; wanted && wait.For(r.term, rest); rest = min(rest+tick, longestRestForCheck) {
		hadNoCopy := r.hasNoCopyLeftBy(move) // first, since a restarted agent may yet check one
		report, err := r.sources.Follow(r.term, move, func(*agentv1.Progress) {})
		r.with(func(s *job.State, _ time.Time) {
			e := r.known[task.Parent.ID()]
			kept := e != nil && e.Job == task.Parent
			if kept && report != nil {
				s.RecordCheck(task, pending.Id, *report)
			} else if kept && hadNoCopy && connect.CodeOf(err) == connect.CodeNotFound {
				s.RecordLostCheck(task, pending.Id)
			}
			wanted = kept && task.PendingCheck() == pending
		})
	}
}

// hasNoCopyLeftBy reports whether a move's source answers, and lacks the copy that the move has left behind.
func (r *Runner) hasNoCopyLeftBy(move movestream.Order) bool {
	source, _ := r.fleet.Host(move.From)
	held := source.Report.CopyOf(move.VM)
	return source.Report.Answered() && (held == nil || fleet.Gate(held.Gate) == fleet.Running && held.Move != move.Move)
}
