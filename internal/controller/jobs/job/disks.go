package job

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file shows the local disks' share of a job.

// StoppedLinkShare is how much of a host's link the copy of a stopped VM's disks may take. It is a guess.
const StoppedLinkShare = 0.8

// stoppedDisks are copied after the running VMs have moved, one at a time from each host.
type stoppedDisks struct {
	size  fleet.Bytes
	times map[string]time.Duration // by host
}

// AddStoppedDisks adds one stopped VM's local disks to the estimate. Their destination is chosen
// later, so it is assumed to have no spare, and to be as fast as their present host.
func (a *Admission) AddStoppedDisks(host fleet.Host, disks plan.Disks) {
	if disks.Size == 0 || host.Link <= 0 {
		return
	}
	if a.stopped.times == nil {
		a.stopped.times = map[string]time.Duration{}
	}
	link, drive := StoppedLinkShare*host.Link, disks.Drives[host.Name]
	drive.Has = 0
	disks.Drives = map[string]plan.Drive{host.Name: drive}
	a.stopped.size += disks.Size
	a.stopped.times[host.Name] = min(a.stopped.times[host.Name]+min(link.Time(disks.Size), fleet.Forever/4)+disks.TimeAtDrives(host.Name, host.Name, link), fleet.Forever/4)
}

// A bookedCopy is a stopped VM's share of its job's cap.
type bookedCopy struct{ rate, cap fleet.Rate }

// MayBeginCopies reports whether the job may begin to copy another stopped VM's disks.
func (j *Job) MayBeginCopies() bool { return j.Outcome == "" && j.Cancellation() == nil && !j.Paused }

// BookCopy returns the rate of a copy that could use want, unless the job's other copies leave too little of its cap.
func (j *Job) BookCopy(vm string, want fleet.Rate) (rate fleet.Rate, booked bool) {
	if rate = want; j.Limit > 0 {
		rate = min(cmp.Or(want, j.Limit), j.Limit)
		left := j.Limit
		for _, other := range fleet.InOrder(j.copies) {
			left -= cmp.Or(other.rate, j.Limit)
		}
		if left < rate {
			return 0, false
		}
	}
	if j.copies == nil {
		j.copies = map[string]bookedCopy{}
	}
	j.copies[vm] = bookedCopy{rate, j.Limit}
	return rate, true
}

// AllowsCopy reports whether a booked copy may go on. Under another cap it begins again, and sends only what is missing.
func (j *Job) AllowsCopy(vm string) bool { return j.Outcome == "" && j.copies[vm].cap == j.Limit }

// EndCopy frees what the VM's copy has booked, if anything.
func (j *Job) EndCopy(vm string) { delete(j.copies, vm) }

// awaitDisksChangingHands holds a job up for a stopped VM whose record has moved, and whose disks have yet to
// follow it. Until then the VM cannot start, and its old host must keep its power.
func (j *Job) awaitDisksChangingHands(v *View) *ferryv1.Blocker {
	for _, t := range j.Tasks {
		vm := v.VMs[t.VM.Name]
		_, copying := j.copies[t.VM.Name] // its host's report may have been late
		if (t.Reason == ferryv1.Reassigned || t.Reason == ferryv1.HomeAgain) && (copying || vm.DisksUnsettled) && j.Cancellation() == nil {
			return &ferryv1.Blocker{
				Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf("the local disks of %s have reached %s, and their move has not ended", vm.Name, vm.Host),
				Cure: "see that both hosts' agents and libvirt answer; ferry host check " + vm.Host + " says more",
			}
		}
	}
	return nil
}

// OffersToTry is for a dry run, and takes stopped VMs that have local disks. It returns the next offer for
// some of them, and the VMs that it has left for later. A VM that no host is left for gets a task, which says why.
func (j *Job) OffersToTry(vms []string, v *View) (offers []Reassign, later []string) {
	now := min(len(vms), reassignmentsAtOnce)
	for _, name := range vms[:now] {
		vm, task := v.VMs[name], j.ByVM[name]
		j.NoteLocalDisks(name, "")
		if !j.takesStopped(vm) {
			continue
		}
		offer := Reassign{Job: j, VM: vm.VM}
		for _, h := range fleet.InOrder(v.Fleet) {
			if j.IsReturn() && h.Name == task.Within && h.Name != vm.Host && j.staying[name] == "" || j.IsDrain() && j.mayReassignTo(h) && j.mayOffer(vm.VM, h) {
				offer.To = h.Name
				break
			}
		}
		if offer.To != "" {
			offers = append(offers, offer)
		} else if task == nil {
			j.Add(vm.Spec, vm.Host).SetState(TaskSkipped, j.planForStopped(vm, v))
		}
	}
	return offers, vms[now:]
}

// showDisks completes the draft's plan.
func (a *Admission) showDisks() {
	p := a.draft.Plan
	for _, t := range a.draft.Tasks {
		if t.To != "" {
			p.DiskBytes += int64(t.DisksToSend())
		}
	}
	p.DiskBytes = min(p.DiskBytes, p.Bytes)
	var longest time.Duration
	for _, takes := range a.stopped.times { // any order
		longest = max(longest, takes)
	}
	if longest > 0 {
		p.StoppedDiskBytes, p.StoppedDiskTime = int64(a.stopped.size), durationpb.New(longest)
	}
}

// showDisks adds the task's disks to a job's progress. A move sends those before any memory.
func (t *Task) showDisks(p *ferryv1.Progress) {
	switch size := int64(t.DisksToSend()); {
	case size == 0:
	case t.State == TaskQueued, t.State == TaskCopying && t.Stage < plan.Copying:
		p.DisksLeft += size
	case t.State == TaskCopying && t.Attempt != nil && t.Attempt.Progress.AtDrive:
		p.DisksLeft += max(size-int64(t.Sent), 0)
	}
}
