package jobs

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file gives a job's stopped VMs to other hosts.

func (r *Runner) reassignWhileJobLasts(a job.Reassign) error {
	copied := false
	defer r.update(func(*job.State, time.Time) {
		if copied {
			a.Job.NoteLocalDisks(a.VM.Name, "")
		}
	})
	return r.reassign(r.term, a.VM, a.To, diskmove.Terms{
		Turns: r.turnsOf(a.Job, a.VM, a.To),
		Copying: func(size fleet.Bytes) {
			copied = true
			r.update(func(*job.State, time.Time) {
				a.Job.NoteLocalDisks(a.VM.Name, fmt.Sprintf("%s is stopped, and its %v of local disks are being copied to %s", a.VM.Name, size, a.To))
			})
		},
	})
}

func (r *Runner) reassignStopped(a job.Reassign) {
	if a.Ask && r.refuses(a.To, a.VM.Name) && !r.hasLocalDisks(a.VM) { // the offer of those makes the same checks
		r.update(func(*job.State, time.Time) { a.Job.NoteRefusal(a, "") })
		return
	}
	if err := r.reassignWhileJobLasts(a); errors.Is(err, preflight.ErrNoLocalDisks) {
		r.update(func(*job.State, time.Time) { a.Job.NoteStay(a.VM.Name, job.ShutDown) })
	} else if err == nil && a.To == "" {
		r.update(func(*job.State, time.Time) { a.Job.NoteLocalDisks(a.VM.Name, "") })
	} else if err == nil {
		r.events.Add(&ferryv1.Event{
			Author: events.Ferry, Kind: "vm.reassign", Subjects: []string{a.VM.Name}, Outcome: events.Done,
			Details: map[string]string{"tenant": a.VM.Tenant, "from": a.VM.Host, "to": a.To},
		})
	} else if errors.Is(err, preflight.ErrMustStay) || errors.Is(err, preflight.ErrUnfitHost) {
		r.update(func(*job.State, time.Time) { noteRefused(a, err) })
	} else if wait.For(r.term, surveyInterval) && !errors.Is(err, errHeld) {
		slog.Warn("could not give a stopped VM to another host, and will try again", "vm", a.VM.Name, "to", a.To, "error", err)
	}
}

// noteRefused has a drain try another host, if only this one is unfit. Otherwise the VM stays.
func noteRefused(a job.Reassign, err error) {
	if refusal, _ := errors.AsType[preflight.Refusal](err); refusal.Kind == preflight.ErrUnfitHost && a.Job.IsDrain() {
		a.Job.NoteRefusal(a, refusal.Reason)
	} else {
		a.Job.NoteStay(a.VM.Name, err.Error())
	}
}
