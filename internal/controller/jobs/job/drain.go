package job

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// AddVMsToDrain gives a drain or a preparation a task for each VM that is in its place now, however
// the VM came there. It leaves out VMs that are already lost.
func (j *Job) AddVMsToDrain(v *View) {
	if !j.HasPlace() || j.Preparation.Ending != "" {
		return
	}
	var found []string
	for name, vm := range v.VMs { // any order
		if vm.State == ferryv1.Lost || !v.In(vm.Host, j.Order.Drain) {
			continue
		}
		t := j.ByVM[name]
		if t == nil {
			found = append(found, name)
			continue
		}
		givenUp := t.State == ferryv1.Refused || t.State == ferryv1.Aborted
		if t.Over() && !givenUp && t.Attempt == nil && vm.State == ferryv1.Running {
			t.SetState(ferryv1.Queued, "") // the VM has been recovered there, or was moved back
			t.To, t.Profiled = "", t.Profiled && t.VM == vm.Spec
			t.ClearBlocked()
		}
	}
	slices.Sort(found)
	for _, name := range found {
		j.Add(v.VMs[name].Spec, v.VMs[name].Host)
	}
}

// FindHoldup is for a drain whose tasks are all over. It says why the drain's place
// may still not be empty and cordoned, or returns nil. booked is Bookings.Tasks.
func (j *Job) FindHoldup(booked []*Task, v *View) *ferryv1.Blocker {
	place := j.Order.Drain
	inside := func(host string) bool { return v.In(host, place) }
	holdup := func(format string, args ...any) *ferryv1.Blocker {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf(format, args...)}
	}
	if len(j.Unaccounted) > 0 {
		return j.Unaccounted[0]
	}
	for host, blocker := range fleet.InOrder(v.Unsure) {
		if inside(host) {
			return blocker
		}
	}
	for _, t := range booked {
		if inside(t.To) && !t.Blocked() {
			return holdup("%s is on its way to %s", t.VM.Name, t.To)
		}
		if j.ByVM[t.VM.Name] == t && t.State == ferryv1.Committed {
			return holdup("%s", t.UnsettledReason())
		}
	}
	switch {
	case !j.Surveyed:
		return holdup("the hosts of %s have not yet said which VMs they run", place)
	case slices.ContainsFunc(v.PendingCordons, inside):
		return holdup("the store has not yet recorded that %s is cordoned", place)
	}
	return nil
}

// NextDrain is the order for the drain that should begin now that the job has its
// outcome, or nil.
func (j *Job) NextDrain(now time.Time) *ferryv1.Order {
	answered := j.Ended
	if j.Ahead {
		answered = j.Preparation.Answered
	}
	if now.Sub(answered) > ferryv1.LateStart {
		return nil
	}
	return j.Summary(now).Next()
}
