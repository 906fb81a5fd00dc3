// Package guestbench drains four guests that run real software: PostgreSQL, a JVM, Redis and a
// quiet service.
//
// The lab's stand-ins hold random bytes and write them by a rule. These guests show what
// compression, patches and forecasts do with memory that collectors and page caches have
// made. One run builds their disks from this machine's Debian packages, boots them in a lab,
// prepares their drain, waits, drains them, and then drains them again unprepared.
package guestbench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/progress"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// InsideVerb is the hidden verb that must call Inside.
const InsideVerb = "bench-guests-inside"

// DisksDir is the folder, in a run's directory, that holds the guests' disks.
const DisksDir = "guests"

// Config says how long a run waits.
type Config struct {
	Age  time.Duration // for which the guests work before anything is measured
	Wait time.Duration // from the end of the preparation until the drain

	// Refresh, unless zero, caps what is sent during the wait. The lab's links are far wider for
	// their memory than a real rack's, and would keep the copies all but complete.
	Refresh fleet.Rate
}

// A run is the lab, with its guests.
type run struct {
	*testbed.Testbed
	Config
	vms  []fleet.VM
	port *testbed.Port

	nonZero fleet.Bytes
}

// Inside is one run, within the sandbox that has been made for dir.
func Inside(ctx context.Context, dir string, config Config) (result Result, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := scenario.Parse([]byte(fleetFile))
	if err != nil {
		return result, err
	}
	r, err := newRun(layout.New(layout.Config{Dir: dir, Scenario: s, AgentFlags: []string{"--compression-cores", compressionCores}}), fail)
	if err != nil {
		return result, err
	}
	r.Config = config
	if err := r.bootGuests(ctx, filepath.Join(dir, DisksDir)); err != nil {
		return result, err
	}
	return r.measure(ctx)
}

func newRun(plan *layout.Layout, fail func(error)) (*run, error) {
	local, err := machine.NewLocal(plan, nil, fail)
	return &run{Testbed: &testbed.Testbed{Layout: plan, Local: local, Progress: progress.New(false), Fail: fail}}, err
}

// buildAndBoot makes the guests' files in dir, and boots the fleet. It returns the guests, which have yet to boot.
// The scale multiplies the size of the database.
func (r *run) buildAndBoot(ctx context.Context, dir string, scale int) (specs []fleet.Spec, err error) {
	r.Progress.Printf("building the guests")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	image, err := linux.BuildDiskBoot(filepath.Join(dir, "initrd"))
	if err != nil {
		return nil, err
	}
	if err := buildDisks(dir, scale*usualBranches); err != nil {
		return nil, err
	}
	for _, guest := range guests {
		spec := fleet.Spec{Name: guest.role, Tenant: "guests", Memory: guest.memory, Policy: policy, Hypervisor: fleet.QEMU, Guest: fleet.DefaultGuest}
		spec.Guest.Kernel, spec.Guest.Initrd, spec.Guest.Disk = image.Kernel, image.Initrd, filepath.Join(dir, guest.role+".img")
		spec.Guest.Cmdline = "console=ttyS0 quiet tsc=reliable no_timer_check mitigations=off role=" + guest.role
		specs = append(specs, spec)
	}
	return specs, r.Boot(ctx)
}

func (r *run) bootGuests(ctx context.Context, dir string) error {
	specs, err := r.buildAndBoot(ctx, dir, 1)
	if err != nil {
		return err
	}
	var request ferryv1.CreateVMsRequest
	for i, spec := range specs {
		request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(spec), At: scenario.HostName(0, i)})
	}
	if _, err := r.API.CreateVMs(ctx, &request); err != nil {
		return fmt.Errorf("boot the guests: %w", err)
	}
	for _, guest := range guests {
		entry, err := r.Ledger.VM(ctx, guest.role)
		if err != nil {
			return err
		}
		r.vms = append(r.vms, entry.VM)
	}
	return r.awaitGuests(ctx)
}

func (r *run) awaitGuests(ctx context.Context) (err error) {
	if r.port, err = r.OpenPort(ctx, "guests", scenario.HostName(2, 0)); err != nil {
		return err
	}
	r.Progress.Printf("waiting for the guests to fill their caches")
	_, err = r.countRequests(ctx, bootTimeout)
	return err
}

// countRequests asks each guest how many requests its load has made.
func (r *run) countRequests(ctx context.Context, timeout time.Duration) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	counts := make([]uint64, len(r.vms))
	return counts, wait.Each(r.vms, func(vm fleet.VM) error {
		i := slices.IndexFunc(r.vms, func(other fleet.VM) bool { return other.Name == vm.Name })
		err := wait.Until(ctx, func() (err error) {
			counts[i], err = r.port.Host.AskVM(r.port.Spec.Name, vm.IP)
			return err
		})
		if err != nil {
			return fmt.Errorf("the guest %s does not answer: %w", vm.Name, err)
		}
		return nil
	})
}

func (r *run) measure(ctx context.Context) (result Result, err error) {
	r.Progress.Printf("letting the guests work for %v", r.Age)
	wait.For(ctx, r.Age)
	if r.nonZero, err = countNonZero(); err != nil {
		return result, err
	}
	r.Progress.Printf("preparing the drain")
	if _, err := r.order(ctx, &ferryv1.Order{Drain: "r0", Exclude: []string{"r2"}, Prepare: true}); err != nil {
		return result, err
	}
	began := time.Now()
	before, err := r.countRequests(ctx, answerTimeout)
	if err != nil {
		return result, err
	}
	r.Progress.Printf("waiting for %v", r.Wait)
	if result.Prepared, err = r.drainOnSchedule(ctx); err != nil {
		return result, err
	}
	after, err := r.countRequests(ctx, answerTimeout)
	if err != nil {
		return result, err
	}
	for i, vm := range r.vms {
		result.Loads = append(result.Loads, Load{vm.Name, float64(after[i]-before[i]) / time.Since(began).Seconds()})
	}
	r.Progress.Printf("%v", result.Prepared)

	r.Progress.Printf("draining again, unprepared")
	if result.Unprepared, err = r.drainNow(ctx, &ferryv1.Order{Drain: "r1"}); err != nil {
		return result, err
	}
	_, err = r.countRequests(ctx, answerTimeout)
	return result, err
}

// order fails unless the job does all that it is asked.
func (r *run) order(ctx context.Context, order *ferryv1.Order) (*ferryv1.Job, error) {
	job, err := r.API.Run(ctx, order, nil)
	return job, checkJob(job, err)
}

func checkJob(job *ferryv1.Job, err error) error {
	if err != nil {
		return err
	}
	if !slices.Contains([]string{ferryv1.Prepared, ferryv1.Drained, ferryv1.Committed}, job.Outcome) {
		return fmt.Errorf("the job for %s ended %s: %v", job.Order.Drain, job.Outcome, job)
	}
	for _, m := range job.Moves {
		if m.Damaged() {
			return fmt.Errorf("%s resumed with other memory than it had", m.Vm)
		}
	}
	return nil
}

func (r *run) drainOnSchedule(ctx context.Context) (Drain, error) {
	prepared, err := r.read(ctx, "r0")
	if err != nil {
		return Drain{}, err
	}
	opens := time.Now().Add(r.Wait)
	scheduled, err := r.API.Submit(ctx, &ferryv1.Order{Drain: "r0", Exclude: []string{"r2"}, At: timestamppb.New(opens), AheadBandwidth: float64(r.Refresh)})
	if err != nil {
		return Drain{}, err
	}
	if scheduled.Over() {
		return Drain{}, checkJob(scheduled, nil)
	}
	r.Progress.Printf("the drain is forecast to send %v in %v", fleet.Bytes(scheduled.Plan.GetDrainBytes()), scheduled.Plan.GetDrainEstimate().AsDuration())
	wait.For(ctx, time.Until(opens)-windowLead)
	before, err := r.read(ctx, "r0")
	if err != nil {
		return Drain{}, err
	}
	job, err := r.API.AwaitEnd(ctx, scheduled.Order.Id)
	if err := checkJob(job, err); err != nil {
		return Drain{}, err
	}
	drain, err := r.summarize(ctx, job, before)
	drain.Refreshed = before.wire - prepared.wire
	drain.Estimate, drain.ForecastWire = scheduled.Plan.GetDrainEstimate().AsDuration(), fleet.Bytes(scheduled.Plan.GetDrainBytes())
	return drain, err
}

func (r *run) drainNow(ctx context.Context, order *ferryv1.Order) (Drain, error) {
	before, err := r.read(ctx, order.Drain)
	if err != nil {
		return Drain{}, err
	}
	job, err := r.order(ctx, order)
	if err != nil {
		return Drain{}, err
	}
	return r.summarize(ctx, job, before)
}
