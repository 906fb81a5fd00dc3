package simulation

import (
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/control"
)

const (
	ruleOneCopy   rule = "one copy"
	ruleSpread    rule = "spread"
	ruleRoom      rule = "room"
	ruleBystander rule = "bystanders"
)

type vmBook struct {
	spread   bool
	created  int
	creating int             // calls under way
	deleted  map[string]bool // an operator has tried to

	recovered []string // those that an operator has tried to boot again
}

func newVMBook() vmBook { return vmBook{deleted: map[string]bool{}} }

// checkWrite checks one change to the ledger, which apply makes.
func (w *world) checkWrite(record *ledgerv1.Record, apply func()) {
	table, name, _ := strings.Cut(record.Key, "/")
	oldHost := w.store.hosts[name]
	oldVM, existed := w.store.vms[name]
	isUpkeep := w.store.isUpkeepOfPlans(record)
	apply()
	w.noteChange(record, isUpkeep)
	switch next := w.store.vms[name]; table + "/" {
	case ledgerv1.HostPrefix:
		w.checkHostRecord(oldHost, w.store.hosts[name])
	case ledgerv1.DocumentPrefix:
		w.noteDocument(name, record.Value)
	case ledgerv1.VMPrefix:
		switch {
		case next.Stopped || next.Name == "":
		case oldVM.Stopped && w.lostItsDestination(name).GetDetails()["from"] == next.Host && oldVM.Host == next.Host:
		case (!existed || oldVM.Stopped) && !next.Reclaimed:
			w.checkOpenForVM(next.Host, next)
			w.checkRoom(next.Host, name)
			w.checkLabels(next)
		case next.Move.UnderWay() && next.Move.ID != oldVM.Move.ID:
			w.checkOpenForVM(next.Move.To, next)
		case next.Host != oldVM.Host && !next.Reclaimed:
			w.checkRoom(next.Host, name)
			w.checkLabels(next)
		}
	}
}

// checkOpenForVM fails if a VM is created on a closed host, or a move to one is opened. Only a
// return may copy ahead to the hosts of its own maintenance.
func (w *world) checkOpenForVM(host string, vm fleet.VM) {
	for _, hold := range w.store.hosts[host].Holds {
		returning := func(o *order) bool { return o.ReturnTo == hold.Place && !o.denied }
		if hold.IsCordon() || !vm.Move.UnderWay() || !slices.ContainsFunc(w.orders, returning) {
			w.fail(ruleHolds, "%s is sent to %s, which %v holds", vm.Name, host, hold)
		}
	}
}

func (w *world) checkRoom(host, vm string) {
	if used := w.recordedOn(host); used > w.store.hosts[host].Memory && w.restored.IsZero() && !w.reshaped {
		w.fail(ruleRoom, "with %s, the ledger puts %v on %s", vm, used, host)
	}
}

// recordedOn is the memory of the VMs that the ledger gives to a host, and that are not stopped.
func (w *world) recordedOn(host string) (total fleet.Bytes) {
	for _, vm := range w.store.vms {
		if vm.Host == host && !vm.Stopped {
			total += vm.Memory
		}
	}
	return total
}

// vmsOn returns the records of the VMs that run on the hosts.
func (w *world) vmsOn(hosts []string) (vms []fleet.VM) {
	for name, vm := range fleet.InOrder(w.store.vms) {
		if c := w.host(vm.Host).copies[name]; c != nil && c.gate == fleet.Running && slices.Contains(hosts, vm.Host) {
			vms = append(vms, vm)
		}
	}
	return vms
}

func (w *world) hasLiar(hosts []string) bool {
	return slices.ContainsFunc(hosts, func(name string) bool { return w.host(name).lie != honest })
}

// spreadSlack is how long before a handover a VM may have been booted beside its destination. That
// boot is then what joins the two: the move has had its turn, or gets it before the ledger shows the boot.
const spreadSlack = time.Second

// checkArrival is told of each copy as it begins to run.
func (w *world) checkArrival(on *host, c *vmCopy) {
	vm := c.spec
	w.note("%s runs on %s", vm.Name, on.Name)
	if answer := w.saidSafe[on.Name]; answer != "" && (on.lie != claimsDoubt || c.move != nil || !slices.Contains(w.recovered, vm.Name)) { // an operator boots a VM again on its host's word
		w.fail(ruleSafe, "%s has come to %s, after %s said safe", vm.Name, on.Name, answer)
	}
	for _, h := range w.hosts {
		for name, other := range h.copies {
			near := (vm.Policy.Spread || other.spec.Policy.Spread) && h == on || vm.Policy.SpreadRacks && h.Rack == on.Rack && !w.reshaped
			switch {
			case other == c || other.gate != fleet.Running:
			case name == vm.Name:
				w.fail(ruleOneCopy, "%s runs on both %s and %s", name, h.Name, on.Name)
			case c.move != nil && near && other.spec.Group == vm.Group && w.restored.IsZero() && (other.since.Before(c.move.started) || time.Since(other.since) > spreadSlack) && !w.mayJoinGroup(c.move):
				w.fail(ruleSpread, "a move puts %s on %s, while %s of its group runs on %s", vm.Name, on.Name, name, h.Name)
			}
		}
	}
}

// checkPause is told of each VM as it is paused.
func (w *world) checkPause(m *move) {
	w.checkNoticeCameFirst(m)
	w.checkIsNotHeld(m.spec, "paused")
	w.checkOverrides(m)
	for _, other := range w.moves {
		sameGroup := other != m && m.spec.Group != "" && other.spec.Group == m.spec.Group && (m.spec.MustSpread() || other.spec.MustSpread())
		if sameGroup && other.stage == control.Paused {
			w.fail(ruleSpread, "%s and %s are paused at once", m.spec.Name, other.spec.Name)
		}
	}
}

// checkVMStates fails if `ferry vm list` is wrong about a VM on an honest host, whatever other hosts say.
func (w *world) checkVMStates() {
	if !w.calmFor(settleTime) || w.creating > 0 || time.Since(w.lastChange) < 2*time.Second || !w.dice.oneIn(4) {
		return
	}
	list, _ := peek(w, ferryv1.FerryServiceClient.ListVMs, &ferryv1.ListVMsRequest{})
	for _, listed := range list.GetVms() {
		h := w.host(listed.Host)
		c := h.copies[listed.Spec.Name]
		atRest := c != nil && c.gate == fleet.Running && c.move == nil && time.Since(w.lastChange) > 2*time.Second
		if atRest && h.lie == honest && listed.State != ferryv1.Running && !w.deleted[listed.Spec.Name] {
			w.fail(ruleBystander, "%s runs on %s, and is listed as %s", listed.Spec.Name, h.Name, listed.State)
		}
	}
}
