package job

import (
	"cmp"
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Reassign gives a stopped VM to another host, if its record is still as it was. It is
// repeated at every turn until it has had its effect.
type Reassign struct {
	Job *Job
	VM  fleet.VM
	To  string // empty only to ask whether a domain has local disks

	// Ask means that the host must first be asked whether it could run the VM.
	Ask bool
}

// A stoppedVM is what a job has learned of a VM that it may reassign. The next leader learns it anew.
type stoppedVM struct {
	refusedBy   []string // the hosts that have said that they could not run it
	lastRefusal string   // the latest reason that one of those gave
	whyItStays  string   // empty unless no host may be given the VM

	hasLocalDisks bool
	copying       string // what is being copied, if anything
}

func (j *Job) editStopped(vm string, edit func(*stoppedVM)) {
	known := j.stopped[vm]
	if edit(&known); j.stopped == nil {
		j.stopped = map[string]stoppedVM{}
	}
	j.stopped[vm] = known
}

// NoteRefusal keeps a drain from offering a stopped VM to that host again.
func (j *Job) NoteRefusal(a Reassign, why string) {
	j.editStopped(a.VM.Name, func(vm *stoppedVM) {
		vm.refusedBy, vm.lastRefusal = append(vm.refusedBy, a.To), cmp.Or(why, vm.lastRefusal)
	})
}

// NoteStay has the job leave a stopped VM where it is, and say why.
func (j *Job) NoteStay(name, why string) {
	j.editStopped(name, func(vm *stoppedVM) { vm.whyItStays = why })
}

// NoteLocalDisks records that a stopped VM has local disks. Unless it is empty, copying says what is being copied.
func (j *Job) NoteLocalDisks(name, copying string) {
	j.editStopped(name, func(vm *stoppedVM) { vm.hasLocalDisks, vm.copying = true, copying })
}

// ShutDown is why a job leaves a domain alone that is shut off.
const ShutDown = "the VM has been shut down"

func isShutOffDomain(vm VM) bool {
	return vm.IsShutDown() && vm.Hypervisor == fleet.Libvirt && (vm.State == ferryv1.Stopped || !vm.Stale)
}

// takesStopped is canReassign, but a domain goes too once it is known to have local disks.
func (j *Job) takesStopped(vm VM) bool {
	return canReassign(vm) || isShutOffDomain(vm) && j.stopped[vm.Name].hasLocalDisks
}

// mustInspect reports whether the job has yet to learn if a domain that is shut off has local disks.
func (j *Job) mustInspect(vm VM) bool {
	return isShutOffDomain(vm) && !j.takesStopped(vm) && j.stopped[vm.Name].whyItStays == ""
}

// mayMoveWithoutTask reports whether a drain must keep a domain in view. The domain gets a task only if it has local disks.
func (s *State) mayMoveWithoutTask(vm VM) bool {
	return vm.Hypervisor == fleet.Libvirt && vm.Stopped && slices.ContainsFunc(s.running, func(j *Job) bool { return j.IsDrain() && j.Has(vm.Host) })
}

// mayOffer reports whether the host is still worth asking to take the stopped VM.
func (j *Job) mayOffer(vm fleet.VM, h *plan.Host) bool {
	known := j.stopped[vm.Name]
	isWorthAsking := known.whyItStays == "" && len(known.refusedBy) < maxStoppedRefusals && !slices.Contains(known.refusedBy, h.Name)
	return isWorthAsking && h.Labels.Has(vm.Policy.Require) && h.SuitsEngineOf(&vm.Spec)
}

func (Reassign) action() {}

// canReassign reports whether the VM is stopped, and any host could boot it. A domain stays with its definition.
func canReassign(vm VM) bool { return vm.State == ferryv1.Stopped && vm.Hypervisor.Abilities().Boots }

const staysStopped = "the VM is stopped, and stays, because some host has not reported since the store began again"

// mustStayStopped reports whether the VM is stopped by its record, which a host that is silent might contradict.
func mustStayStopped(vm VM) bool {
	return vm.IsShutDown() && vm.Stale && vm.State == ferryv1.Unknown && vm.Hypervisor.Abilities().Boots
}

func (j *Job) mayReassignTo(h *plan.Host) bool {
	return h.Open() && h.Memory > 0 && !j.Has(h.Name) && !slices.Contains(j.excluded, h.Name)
}

// planForStopped has the task say what its drain or return is going to do with its stopped VM.
func (t *Task) planForStopped(vm VM, v *View) {
	if why, stays := t.Parent.mustLeaveAlone(vm, v); stays {
		t.SetState(TaskSkipped, why)
	} else {
		t.reach(toReassign)
	}
}

// mustLeaveAlone reports whether a stopped VM can be given to no host, and why.
func (j *Job) mustLeaveAlone(vm VM, v *View) (why string, stays bool) {
	known := j.stopped[vm.Name]
	switch {
	case mustStayStopped(vm):
		return staysStopped, true
	case !j.takesStopped(vm):
		return ShutDown, true
	case known.whyItStays != "":
		return known.whyItStays, true
	case j.IsReturn():
		return "", false
	}
	for _, h := range v.Fleet { // any order
		if j.mayReassignTo(h) && j.mayOffer(vm.VM, h) {
			return "", false
		}
	}
	switch {
	case len(known.refusedBy) > 0:
		why = fmt.Sprintf("the VM is stopped, and the hosts that were asked, such as %s, could not run it", known.refusedBy[0])
		if known.lastRefusal != "" {
			why += ": " + known.lastRefusal
		}
		return why, true
	case vm.Policy.Require != "":
		return "the VM is stopped, and no other host that is open is labelled " + string(vm.Policy.Require), true
	}
	return "the VM is stopped, and no other host is open", true
}

func (s *State) addDomainsWithLocalDisks(j *Job, v *View) {
	for name, known := range fleet.InOrder(j.stopped) {
		if vm := v.VMs[name]; known.hasLocalDisks && j.ByVM[name] == nil && j.takesStopped(vm) {
			j.Add(vm.Spec, vm.Host).reach(toReassign)
			s.tasks = nil
		}
	}
}

// accountForStoppedVMs corrects what a drain's tasks say of its stopped VMs.
func (j *Job) accountForStoppedVMs(v *View) {
	for _, t := range j.Tasks {
		vm := v.VMs[t.VM.Name]
		wasPassedOver := t.State == TaskSkipped && t.Reason != "" // a task has no reason if its VM had left already

		// A new leader does not know that a domain has local disks, but sees that it has left.
		hasLeftWithDisks := t.milestone == toReassign && isShutOffDomain(vm) && !j.Has(vm.Host)
		switch {
		case t.MakesRoom, !wasPassedOver, !j.takesStopped(vm) && !hasLeftWithDisks:
		case j.Has(vm.Host):
			t.planForStopped(vm, v)
		default:
			t.To = vm.Host
			t.reach(reassigned)
		}
	}
}

// reassignments gives the next of a drain's stopped VMs to hosts that could start them, each beside those
// that have gone before it. A VM with a disk chooses first, since that may tie it to its host. If no
// host is open or will do, the VMs stay: they do not mind a power cut.
func (j *Job) reassignments(v *View) (all []Reassign) {
	var stopped []VM
	for _, vm := range v.VMs { // any order
		if (j.takesStopped(vm) || j.mustInspect(vm)) && j.Has(vm.Host) {
			stopped = append(stopped, vm)
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	slices.SortFunc(stopped, func(a, b VM) int {
		if a.MayHaveDisk() == b.MayHaveDisk() {
			return cmp.Compare(a.Name, b.Name)
		} else if a.MayHaveDisk() {
			return -1
		}
		return 1
	})
	var open []*plan.Host
	for _, h := range fleet.InOrder(v.Fleet) {
		if j.mayReassignTo(h) {
			open = append(open, h)
		}
	}
	site := v.Fleet.Site()
	for _, t := range j.Tasks {
		if vm := v.VMs[t.VM.Name]; t.milestone == reassigned && vm.Stopped && vm.MayHaveDisk() {
			site.Book(vm.withGroupSpread(), vm.Host)
		}
	}
	for _, vm := range stopped {
		if len(all) == reassignmentsAtOnce {
			break
		}
		if j.mustInspect(vm) {
			all = append(all, Reassign{Job: j, VM: vm.VM})
		} else if to := j.hostForStopped(vm, site, open); to != "" {
			all = append(all, Reassign{Job: j, VM: vm.VM, To: to, Ask: hasLargeMTU(vm.Spec)})
		}
	}
	return all
}

// hostForStopped chooses as for a boot. A stopped VM takes no room, so if no host could start it now, it
// goes to the one that is nearest to that.
func (j *Job) hostForStopped(vm VM, site plan.Site, open []*plan.Host) string {
	var offered []string
	for _, h := range open {
		if j.mayOffer(vm.VM, h) {
			offered = append(offered, h.Name)
		}
	}
	if len(offered) == 0 {
		return ""
	}
	return site.Park(vm.withGroupSpread(), offered)
}

// homecomings gives a return's stopped VMs back to their homes. It also corrects what the tasks
// say of those that are there.
func (s *State) homecomings(j *Job, v *View) (all []Reassign) {
	for _, t := range j.Tasks {
		vm := v.VMs[t.VM.Name]
		switch why := cmp.Or(s.whyNotHome(t, v), j.stopped[t.VM.Name].whyItStays); {
		case t.State != TaskSkipped || vm.State != ferryv1.Stopped:
		case why != "":
			t.SetState(TaskSkipped, why)
		case vm.Host == t.Within:
			t.To = vm.Host
			t.reach(homeAgain)
		case j.Has(t.Within) && j.mustInspect(vm):
			all = append(all, Reassign{Job: j, VM: vm.VM})
		case j.Has(t.Within) && j.takesStopped(vm):
			all = append(all, Reassign{Job: j, VM: vm.VM, To: t.Within})
		}
	}
	return all
}

// awaitHostForDisks holds a drain up while the only hosts that could take a VM's local disks are silent.
func (j *Job) awaitHostForDisks(v *View) *ferryv1.Blocker {
	for name, known := range fleet.InOrder(j.stopped) {
		if vm := v.VMs[name]; !known.hasLocalDisks || !j.IsDrain() || j.Cancellation() != nil || !j.takesStopped(vm) || !j.Has(vm.Host) {
			continue
		}
		for _, h := range fleet.InOrder(v.Fleet) {
			answering := *h
			if answering.Silent = false; j.mayReassignTo(&answering) && j.mayOffer(v.VMs[name].VM, h) {
				return &ferryv1.Blocker{
					Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf("%s is stopped, and its local disks wait for %s, whose agent does not answer", name, h.Name),
					Cure: "start that agent, or open another host",
				}
			}
		}
	}
	return nil
}

// reassignStoppedVMs is for a drain or a return whose tasks are all over, so that VMs which run
// have had the first choice of hosts. It returns what holds the job up meanwhile, or nil.
func (s *State) reassignStoppedVMs(j *Job, v *View) *ferryv1.Blocker {
	for _, t := range j.Tasks {
		if t.milestone == toReassign && !v.VMs[t.VM.Name].Stopped {
			t.SetState(TaskSkipped, "the VM was stopped, and has since been started or deleted")
		}
	}
	var left []Reassign
	switch {
	case j.Cancellation() != nil:
	case j.IsReturn():
		left = s.homecomings(j, v)
	case j.IsDrain():
		s.addDomainsWithLocalDisks(j, v)
		j.accountForStoppedVMs(v)
		left = j.reassignments(v)
	}
	if len(left) == 0 {
		return j.awaitHostForDisks(v)
	}
	for _, reassign := range left[:min(len(left), reassignmentsAtOnce)] {
		if j.Paused && reassign.To != "" {
			continue
		}
		if j.IsDrain() && reassign.To != "" {
			s.recordHome(j, reassign.VM.Name, v)
		}
		s.out.add(reassign)
	}
	for _, reassign := range left {
		if copy := j.stopped[reassign.VM.Name].copying; copy != "" {
			return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: copy, Cure: "allow more time; another job sends only what is still missing"}
		}
	}
	waiting := &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf("%s is stopped, and still belongs to %s", left[0].VM.Name, left[0].VM.Host)}
	if j.Paused {
		waiting.Reason, waiting.Cure = waiting.Reason+", because the job is paused", "ferry resume "+j.ID()
	}
	return waiting
}
