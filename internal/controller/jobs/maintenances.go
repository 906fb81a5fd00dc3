package jobs

import (
	"context"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Maintenances describes the maintenances that have not ended, oldest first.
func (r *Runner) Maintenances() (list []*ferryv1.Maintenance) {
	r.with(func(s *job.State, now time.Time) { list = s.Maintenances(now) })
	return list
}

// Undrain lifts the holds of the place's maintenances, and names those. It returns once the
// ledger has recorded that for the maintenances and for the hosts.
func (r *Runner) Undrain(ctx context.Context, place string, hosts []string) (lifted []string, err error) {
	var durable <-chan struct{}
	r.update(func(s *job.State, now time.Time) {
		lifted, err = s.Undrain(place, r.fleet.Views.View(job.Scope{Places: hosts}))
		durable = r.records.save(nil, s.TakeChanged(), now)
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err := await(ctx, r.term, durable); err != nil {
		return nil, err
	}
	for {
		var recorded bool
		r.with(func(s *job.State, _ time.Time) {
			recorded = s.Lifted(hosts, r.fleet.Views.View(job.Scope{Places: hosts}))
		})
		if recorded {
			return lifted, nil
		}
		if !wait.For(ctx, tick/10) {
			return nil, ctx.Err()
		}
	}
}

// OpenHosts names those of the hosts to which a VM could still come.
func (r *Runner) OpenHosts(hosts []string) (open []string) {
	r.with(func(s *job.State, _ time.Time) {
		open = s.OpenHosts(hosts, r.fleet.Views.View(job.Scope{Places: hosts}))
	})
	return open
}

// PlacesToCheck names the places whose maintenances wait to hear whether they are safe.
func (r *Runner) PlacesToCheck() (places []string) {
	r.with(func(s *job.State, now time.Time) { places = s.PlacesToCheck(now) })
	return places
}

// SafePlaces names the places that are said to be safe to power off.
func (r *Runner) SafePlaces() (places []string) {
	r.with(func(s *job.State, _ time.Time) { places = s.SafePlaces() })
	return places
}

// NoteCheck takes in all that kept a place from being safe to power off, in a check that began at that time.
func (r *Runner) NoteCheck(place string, blockers []*ferryv1.Blocker, reopens bool, began time.Time) {
	r.with(func(s *job.State, now time.Time) { s.NoteCheck(place, blockers, reopens, began, now) })
}

// NoteReopening takes in whether a rollout will reopen one of the SafePlaces.
func (r *Runner) NoteReopening(place string, reopens bool) {
	r.with(func(s *job.State, _ time.Time) { s.NoteReopening(place, reopens) })
}

// KeepFor returns once the holds on a place's hosts say that a rollout's command may run there.
func (r *Runner) KeepFor(ctx context.Context, rollout, place string, hosts []string) error {
	for {
		var recorded bool
		r.update(func(s *job.State, _ time.Time) {
			recorded = s.KeepFor(rollout, place, hosts, r.fleet.Views.View(job.Scope{Places: hosts}))
		})
		if recorded || !wait.For(ctx, tick/10) {
			return ctx.Err()
		}
	}
}

// RolloutOf names the rollout with which KeepFor has marked a place, if any.
func (r *Runner) RolloutOf(place string, hosts []string) (rollout string) {
	r.with(func(s *job.State, _ time.Time) {
		rollout = s.RolloutOf(place, r.fleet.Views.View(job.Scope{Places: hosts}))
	})
	return rollout
}

// ExclusionsOf names the hosts to which no VM of a host that is being drained may go.
func (r *Runner) ExclusionsOf(host string) (excluded []string) {
	r.with(func(s *job.State, _ time.Time) { excluded = s.ExclusionsOf(host) })
	return excluded
}

// Reserved returns, by host, the memory that is set aside for moves and for copies made ahead.
func (r *Runner) Reserved() (reserved map[string]fleet.Bytes) {
	r.with(func(s *job.State, _ time.Time) {
		if s.IsBusy() {
			reserved = s.Reserved(r.fleet.Views.View(s.Scope()))
		}
	})
	return reserved
}

// ForgetHomes is for new VMs, and for those that an operator starts in a place of their choice.
func (r *Runner) ForgetHomes(vms []string) {
	r.with(func(s *job.State, _ time.Time) { s.ForgetHomes(vms) })
}
