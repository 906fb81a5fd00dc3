package jobs

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Restarter reserves the room for a restart, and does not wait. The function that it returns carries the
// restart out, and calls ended before it gives that room up.
type Restarter func(job.Restart) (run func(ended func(wasShutDown bool, err error)))

func (r *Runner) measureDisks(a job.MeasureDisks) {
	size, err := r.preflight.SizeToCopy(r.term, a.VM, a.To)
	var failure string
	if err != nil {
		failure = "the VM's local disks could not be measured: " + outcome.MessageOf(err)
		defer wait.For(r.term, surveyInterval) // the next turn will ask again
	}
	r.update(func(s *job.State, _ time.Time) { s.NoteDiskSize(a, size, failure) })
}

func (r *Runner) restart(a job.Restart) {
	run := r.Restart(a)
	r.work.Go(func() {
		run(func(wasShutDown bool, err error) {
			var failure string
			if err != nil {
				failure, _, _ = strings.Cut(outcome.MessageOf(err), "\n")
			}
			r.update(func(s *job.State, now time.Time) { s.NoteRestart(a, failure, wasShutDown, now) })
		})
	})
}

// checkRestarts is checkHosts for the tasks that are to be restarted. It returns the rest of the step.
// A host runs one of Ferry's own guests after a boot if it would after a move, so those offers are left too.
func (r *Runner) checkRestarts(pending *job.Admission, step job.Step) job.Step {
	ctx, cancel := context.WithTimeout(r.term, dryRunCallTimeout)
	defer cancel()
	wait.Do(slices.DeleteFunc(slices.Clone(step.Tasks), func(t *job.Task) bool { return t.Method() != job.ByRestart }), func(t *job.Task) { r.askSource(ctx, t) })

	isOurs := func(t *job.Task) bool { return t.Method() == job.ByRestart && t.VM.Hypervisor == fleet.Libvirt }
	byHost := map[string][]job.Offer{}
	step.Tasks = slices.DeleteFunc(slices.Clone(step.Tasks), func(t *job.Task) bool { return t.Method() == job.ByRestart })
	step.Offers = slices.DeleteFunc(step.Offers, func(o job.Offer) bool {
		if isOurs(o.Task) {
			byHost[o.Host] = append(byHost[o.Host], o)
		}
		return isOurs(o.Task)
	})
	var mu sync.Mutex
	wait.Do(slices.Sorted(maps.Keys(byHost)), func(host string) {
		var boots []preflight.Boot
		for _, o := range byHost[host] {
			vm := fleet.VM{Spec: o.Task.VM, Host: o.Task.From}
			boots = append(boots, preflight.Boot{VM: vm, Definition: o.Task.Needs, BringsDisks: o.Task.DiskSize.All > 0})
		}
		obstacles, err := r.preflight.Obstacles(ctx, host, preflight.Terms{Reboot: true}, boots...)
		mu.Lock()
		defer mu.Unlock()
		for _, o := range byHost[host] {
			if err != nil {
				pending.SetCompatibility(o, "its agent has not said whether it could boot the domain")
			} else {
				pending.SetCompatibility(o, obstacles[o.Task.VM.Name])
			}
		}
	})
	return step
}

// askSource gives a task what its restart has to take along, unless it has that already.
func (r *Runner) askSource(ctx context.Context, t *job.Task) {
	if t.VM.DisksID() == "" || t.Needs != nil || t.Pinned != "" {
		return
	}
	departure := r.preflight.AskSource(ctx, t.VM, t.From)
	if t.Needs, t.DiskSize = departure.Needs, departure.Disks; departure.Obstacle != "" {
		t.Pinned = t.Stuck + "; nor can it be restarted on another host: " + departure.Obstacle
	}
}
