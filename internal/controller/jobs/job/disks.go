package job

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/diskqueue"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file shows the local disks' share of a job.

// stoppedDisks are copied after the running VMs have moved, one at a time from each host.
type stoppedDisks struct {
	vms   []string
	size  fleet.Bytes
	times map[string]time.Duration // by host
}

// AddStoppedDisks adds one stopped VM's local disks to the estimate. Their destination is chosen
// later, so it is assumed to have no spare, and to be as fast as their present host.
func (a *Admission) AddStoppedDisks(vm string, host fleet.Host, disks plan.Disks) {
	if disks.Size == 0 || host.Link <= 0 {
		return
	}
	if a.stopped.times == nil {
		a.stopped.times = map[string]time.Duration{}
	}
	link, drive := diskqueue.Copy{Job: a.draft, Link: host.CopyLink()}.Rate(), disks.Drives[host.Name]
	drive.Has = 0
	disks.Drives = map[string]plan.Drive{host.Name: drive}
	a.stopped.vms = append(a.stopped.vms, vm)
	a.stopped.size += disks.Size
	a.stopped.times[host.Name] = min(a.stopped.times[host.Name]+min(link.Time(disks.Size), fleet.Forever/4)+disks.TimeAtDrives(host.Name, host.Name, link), fleet.Forever/4)
}

// MayBeginCopies reports whether the job may begin to copy another stopped VM's disks.
func (j *Job) MayBeginCopies() bool { return j.Outcome == "" && j.Cancellation() == nil && !j.Paused }

// awaitDisksChangingHands holds a job up for a stopped VM whose record has moved, and whose disks have yet to
// follow it. Until then the VM cannot start, and its old host must keep its power.
func (s *State) awaitDisksChangingHands(j *Job, v *View) *ferryv1.Blocker {
	for _, t := range j.Tasks {
		vm := v.VMs[t.VM.Name]
		copying := s.Copies.IsCopying(t.VM.Name) // its host's report may have been late
		if t.hasNewOwner() && (copying || vm.DisksUnsettled) && j.Cancellation() == nil {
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
			if j.IsReturn() && h.Name == task.Within && h.Name != vm.Host && j.stopped[name].whyItStays == "" || j.IsDrain() && j.mayReassignTo(h) && j.mayOffer(vm.VM, h) {
				offer.To = h.Name
				break
			}
		}
		if offer.To != "" {
			offers = append(offers, offer)
		} else if task == nil {
			j.Add(vm.Spec, vm.Host).planForStopped(vm, v)
		}
	}
	return offers, vms[now:]
}

// showDisks completes the draft's plan.
func (a *Admission) showDisks(trial *Trial) {
	p := a.draft.Plan
	for _, t := range a.draft.Tasks {
		if t.To != "" && t.Method() == Live {
			p.DiskBytes += int64(t.DisksToSend())
		}
	}
	p.DiskBytes = min(p.DiskBytes, p.Bytes) + int64(trial.restartBytes)
	p.Bytes += int64(trial.restartBytes)
	if takes := a.stopped.time(a.draft, trial.view); takes > 0 {
		p.StoppedDiskBytes, p.StoppedDiskTime = int64(a.stopped.size), durationpb.New(takes)
	}
}

// time is how long the copies take, given that each host sends or receives one at a time, and that
// they share their job's cap.
func (d stoppedDisks) time(j *Job, v *View) (longest time.Duration) {
	var total time.Duration
	for _, takes := range d.times { // any order
		longest, total = max(longest, takes), min(total+takes, fleet.Forever/4)
	}
	destinations := 0
	for _, h := range v.Fleet { // any order
		if j.IsReturn() && j.Has(h.Name) || j.IsDrain() && j.mayReassignTo(h) {
			destinations++
		}
	}
	if destinations > 0 {
		longest = max(longest, total/time.Duration(destinations))
	}
	if j.Limit > 0 {
		longest = max(longest, j.Limit.Time(d.size))
	}
	return longest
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
