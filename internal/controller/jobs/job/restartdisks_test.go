package job

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/diskqueue"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A coldDrain plays the drain of a host whose guests all have local disks, and must be restarted.
// The decisions are the real ones. Guests and copies are a model.
type coldDrain struct {
	*State
	job      *Job
	now      time.Time
	hosts    plan.Fleet
	vms      map[string]VM
	size     fleet.Bytes
	shutdown time.Duration // that a guest needs

	restarts map[string]*modelRestart
	offFor   map[string]time.Duration
}

type modelRestart struct {
	Restart
	offAt, copiedAt time.Time
	place           *diskqueue.Place
}

// newColdDrain admits or refuses the order. A copy of 1 GiB takes 16 s.
func newColdDrain(order *ferryv1.Order, vms int, size fleet.Bytes, deadline time.Duration) *coldDrain {
	d := &coldDrain{
		State: newState(), now: time.Unix(1e9, 0), hosts: plan.Fleet{}, vms: map[string]VM{}, size: size,
		restarts: map[string]*modelRestart{}, offFor: map[string]time.Duration{},
	}
	for _, name := range []string{"r0h0", "r1h0"} {
		d.hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: 64 * fleet.GiB, Link: fleet.Gbit}}
	}
	order.Id, order.Drain, order.IfStuck, order.Deadline = "j", "r0", ferryv1.IfStuckRestart, durationpb.New(deadline)
	d.job = New(order, "ann", d.now)
	for i := range vms {
		spec := fleet.Spec{Name: fmt.Sprint("vm", i), Memory: fleet.GiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.QEMU}
		spec.Guest.Disk, spec.Guest.DiskID = "/disks/"+spec.Name, fleet.DiskID(spec.Name)
		d.vms[spec.Name] = VM{VM: fleet.VM{Spec: spec, Host: "r0h0"}, State: ferryv1.Running}
		task := d.job.Add(spec, "r0h0")
		task.SetProfile(precopy.Profile{Memory: spec.Memory})
		task.planRestart("it has a device")
		task.DiskSize.All = size
	}
	d.Assign(d.job, map[string][]string{"r0": {"r0h0"}}, &View{})
	d.job.NoteSurvey("r0", nil, true)
	admission := NewAdmission(d.job)
	trial := admission.NewTrial(d.State, d.view(), 0, d.now)
	trial.Plan()
	admission.Conclude(trial, d.now)
	return d
}

func (d *coldDrain) view() *View {
	v := &View{Fleet: plan.Fleet{}, VMs: maps.Clone(d.vms), Restarting: map[string]string{}}
	for name, h := range d.hosts {
		v.Fleet[name] = new(*h)
	}
	for name := range d.restarts {
		v.Restarting[name] = ""
	}
	return v
}

func (d *coldDrain) start() {
	d.Accept(d.job, d.now)
	d.Start(d.job, d.now)
	d.hosts["r0h0"].Cordoned = true
	d.holdIfClosed(d.hosts["r0h0"])
}

// play goes on until the job has ended, or for so long.
func (d *coldDrain) play(span time.Duration) {
	for end := d.now.Add(span); d.job.Outcome == "" && d.now.Before(end); d.now = d.now.Add(250 * time.Millisecond) {
		for _, action := range d.reconcileWithProbes(d.view, d.now, func(health.Probe) fleet.Rate { return 0 }) {
			switch a := action.(type) {
			case MeasureDisks:
				d.NoteDiskSize(a, DiskSize{All: d.size}, "")
			case Restart:
				d.restarts[a.VM.Name] = &modelRestart{Restart: a, offAt: d.now.Add(min(a.Grace, d.shutdown))}
			}
		}
		for _, r := range fleet.InOrder(d.restarts) {
			d.advance(r)
		}
	}
}

func (d *coldDrain) advance(r *modelRestart) {
	switch {
	case d.now.Before(r.offAt):
	case r.place == nil:
		r.place = d.Copies.Join(r.Task.diskCopy(d.hosts))
	case r.copiedAt.IsZero():
		if _, begun := d.Copies.Begin(r.place, d.now); begun {
			r.copiedAt = d.now.Add(r.place.Time())
		}
	case d.now.After(r.copiedAt):
		vm := d.vms[r.VM.Name]
		vm.Host = r.To
		d.vms[vm.Name], d.offFor[vm.Name] = vm, d.now.Sub(r.offAt)
		d.Copies.Leave(r.place)
		d.NoteRestart(r.Restart, "", true, d.now)
		delete(d.restarts, vm.Name)
	}
}

// Bug 1210.
func TestRestartsWaitForTheirDisksTurnsWhileTheyRun(t *testing.T) {
	for name, story := range map[string]struct {
		vms                int
		size               fleet.Bytes
		shutdown, deadline time.Duration
		mayWait            time.Duration // for its turn, once a VM is off
	}{
		"there is time to spare":               {4, fleet.GiB, 5 * time.Second, 20 * time.Minute, 0},
		"guests ignore their power buttons":    {4, fleet.GiB, time.Hour, 20 * time.Minute, 0},
		"they do, and the window is short":     {6, 4 * fleet.GiB, time.Hour, 7 * time.Minute, minGrace},
		"they do, and many disks are small":    {30, 128 * fleet.MiB, time.Hour, 150 * time.Second, minGrace},
		"guests are quick, in a short window":  {6, 4 * fleet.GiB, time.Second, 7 * time.Minute, minGrace},
		"a copy is shorter than a least grace": {8, fleet.GiB, time.Hour, 190 * time.Second, minGrace},
	} {
		t.Run(name, func(t *testing.T) {
			d := newColdDrain(&ferryv1.Order{}, story.vms, story.size, story.deadline)
			if d.job.Outcome != "" || d.job.risk != nil {
				t.Fatalf("the drain is %q: %v %v", d.job.Outcome, d.job.Plan.Blockers, d.job.risk)
			}
			oneCopy := d.job.Tasks[0].diskCopy(d.hosts).Time()
			if estimate := d.job.Plan.Estimate.AsDuration(); estimate < time.Duration(story.vms)*oneCopy {
				t.Errorf("the estimate is %v, and each copy takes %v", estimate, oneCopy)
			}
			d.shutdown = story.shutdown
			d.start()
			d.play(time.Hour)
			if d.job.Outcome != JobDrained || len(d.offFor) != story.vms {
				t.Errorf("the drain is %s, and has restarted %d VMs", d.job.Outcome, len(d.offFor))
			}
			const modelSteps = 4 * time.Second
			for vm, off := range d.offFor {
				if off > oneCopy+story.mayWait+modelSteps {
					t.Errorf("%s was off for %v, and its copy took %v", vm, off, oneCopy)
				}
			}
		})
	}
}

// Bugs 1210 and 889.
func TestAnAdmissionCountsTheQueueAndTheCap(t *testing.T) {
	for name, story := range map[string]struct {
		order    *ferryv1.Order
		deadline time.Duration
		outcome  Outcome
		blocked  int
		atRisk   bool
	}{
		"each fits alone, and not all together": {&ferryv1.Order{}, 50 * time.Second, JobRefused, 3, false},
		"those that fit will do":                {&ferryv1.Order{Partial: true}, 50 * time.Second, "", 3, true},
		"they fit if guests are quick":          {&ferryv1.Order{}, 150 * time.Second, "", 0, true},
		"they fit":                              {&ferryv1.Order{}, 5 * time.Minute, "", 0, false},
		"but not under a cap":                   {&ferryv1.Order{Bandwidth: float64(100 * fleet.Mbit)}, 5 * time.Minute, JobRefused, 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			j := newColdDrain(story.order, 8, fleet.GiB, story.deadline).job
			if j.Outcome != story.outcome || len(j.Plan.Blockers) != story.blocked {
				t.Errorf("the drain is %q, with %d blockers: %v", j.Outcome, len(j.Plan.Blockers), j.Plan.Blockers)
			}
			if j.Outcome == "" && story.atRisk != (j.risk != nil) {
				t.Errorf("the risk is %v", j.risk)
			}
		})
	}
}

// Bug 889.
func TestNoVMIsShutDownOrGivenUpWhileAMomentaryCapIsTooLow(t *testing.T) {
	d := newColdDrain(&ferryv1.Order{}, 1, fleet.GiB, 5*time.Minute)
	d.start()
	d.job.Limit = fleet.Mbit
	if d.play(time.Minute); len(d.restarts) > 0 || d.job.Outcome != "" {
		t.Fatalf("under the cap, %d restarts began, and the drain is %q", len(d.restarts), d.job.Outcome)
	}
	d.job.Limit = 0
	if d.play(time.Hour); d.job.Outcome != JobDrained {
		t.Errorf("without the cap, the drain is %s", d.job.Outcome)
	}
}

// Bug 1210.
func TestTheEstimateForStoppedVMsCountsTheCapAndTheDestinations(t *testing.T) {
	for name, story := range map[string]struct {
		limit   fleet.Rate
		sources int
		atLeast time.Duration
	}{
		"a cap":                    {10 * fleet.Mbit, 1, 850 * time.Second},
		"hosts share a cap":        {fleet.Gbit, 8, 68 * time.Second},
		"they share a destination": {0, 8, 85 * time.Second},
	} {
		d := newColdDrain(&ferryv1.Order{Bandwidth: float64(story.limit)}, 0, 0, time.Hour)
		a := NewAdmission(d.job)
		for i := range story.sources {
			a.AddStoppedDisks(fmt.Sprint("vm", i), fleet.Host{Name: fmt.Sprint("r0h", i), Link: fleet.Gbit}, plan.Disks{Size: fleet.GiB})
		}
		if takes := a.stopped.time(d.job, d.view()); takes < story.atLeast || takes > 2*story.atLeast {
			t.Errorf("with %s, the estimate is %v, want about %v", name, takes, story.atLeast)
		}
	}
}
