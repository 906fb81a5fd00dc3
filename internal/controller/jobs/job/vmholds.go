package job

import (
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps the VMs still that an operator has held.
//
// Every move and every restart begins in prepare, which asks waitsForHold. A hold that comes later cancels
// the move, and Task.Grant lets no source pause a held VM meanwhile. Package power checks once more
// before it shuts a VM down. A job may still copy a held VM ahead, since that pauses nothing.

// heldAt returns the hold that keeps the VM still at that time, or nil.
func (vm VM) heldAt(now time.Time) *fleet.VMHold {
	if vm.Hold.LastsAt(now) && vm.State != ferryv1.Stopped && vm.State != ferryv1.Lost {
		return vm.Hold
	}
	return nil
}

// holdToPlanFor returns the hold that a draft will meet, or nil. A rollout begins no drain before its
// holds have ended, so the dry runs of its drains meet none.
func (j *Job) holdToPlanFor(vm VM, now time.Time) *fleet.VMHold {
	if j.Order.DryRun && j.Order.Rollout != "" {
		return nil
	}
	return vm.heldAt(latest(now, j.Opens))
}

// whyHeld is empty unless the task's VM is held.
func (t *Task) whyHeld() string {
	if t.hold == nil {
		return ""
	}
	return fmt.Sprintf("%s is under %v; to end that: %s", t.VM.Name, t.hold, t.hold.Cure())
}

// isHeldForTooLong reports whether the hold outlasts the job's window. A preparation has no window to move in.
func (t *Task) isHeldForTooLong() bool {
	j := t.Parent
	return t.hold != nil && (!j.Ahead || j.Scheduled()) && !t.hold.Until.Before(j.AnswerBy())
}

func (t *Task) holdBlocker() plan.Blocker {
	cure := t.hold.Cure() + "; or choose a later --at or a longer --deadline"
	if !t.Parent.byHand() {
		cure += "; or add --partial to move the other VMs"
	}
	return plan.Blocker{Kind: ferryv1.BlockedByHold, Transfer: &t.Transfer, Reason: fmt.Sprintf("%s is under %v", t.VM.Name, t.hold), Cure: cure}
}

// waitsForHold keeps a task from starting while its VM is held, and gives it up if it could never start.
func (s *State) waitsForHold(task *Task, vm VM, now time.Time) bool {
	if task.hold != nil && vm.heldAt(now) == nil {
		task.SetState(task.State, "")
	}
	task.hold = vm.heldAt(now)
	switch j := task.Parent; {
	case task.hold == nil || j.Ahead:
		return false
	case task.MakesRoom || task.isHeldForTooLong() && !j.windowInDoubt:
		s.abort(task, task.whyHeld())
	default:
		task.ClearBlocked()
		task.SetState(task.State, task.whyHeld())
	}
	return true
}

// allowForHolds puts off the estimate until the held VMs can have moved, and finds those for which that is too late.
// The VMs of one hold leave together, as fast as the job's own average, and none faster than it could alone.
func (t *Trial) allowForHolds() {
	j := t.draft
	if j.Ahead && !j.Scheduled() {
		return
	}
	heldBytes, allBytes := map[*fleet.VMHold]fleet.Bytes{}, fleet.Bytes(1)
	for _, m := range t.wanted {
		heldBytes[j.ByVM[m.VM.Name].hold] += m.VM.Memory
		allBytes += m.VM.Memory
	}
	unheld := t.Estimate
	if j.Scheduled() {
		unheld = t.drainOncePrepared.Time
	}
	for _, m := range t.wanted {
		task := j.ByVM[m.VM.Name]
		if task.hold == nil || m.To == "" {
			continue
		}
		needs := max(min(m.Cost().Time, unheld), time.Duration(float64(unheld)*float64(heldBytes[task.hold])/float64(allBytes)))
		end := task.hold.Until.Add(needs)
		if j.Partial {
			end = task.hold.Until // it moves what fits
		}
		if end.After(j.AnswerBy()) {
			b := task.holdBlocker()
			b.Detail = fmt.Sprintf("the moves then need %v, which is more than the window has left", needs.Round(100*time.Millisecond))
			t.Blockers = append(t.Blockers, b)
		} else if !j.Scheduled() {
			t.Estimate = max(t.Estimate, task.hold.Until.Add(needs).Sub(t.at))
		}
	}
}

// MovingDespiteHolds names the held VMs that have a move which may yet pause them.
func (s *State) MovingDespiteHolds() (vms []string) {
	for name, task := range fleet.InOrder(s.moving) {
		if task.hold != nil && !task.Parent.Ahead {
			vms = append(vms, name)
		}
	}
	return vms
}
