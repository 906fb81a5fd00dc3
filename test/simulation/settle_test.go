package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

const ruleRest rule = "rest"

// settle ends a run. Once the faults have stopped, every job must end and every maintenance
// come to a last stage. Once an operator has ended those, nothing may be left over.
func (w *world) settle() {
	w.ambush = nil
	w.eventually("every rollout ends", w.endRollouts)
	w.eventually("the faults end", func() error { return failUnless(w.active == 0 && w.creating == 0) })
	for _, h := range w.hosts {
		h.lie = honest
	}
	w.troubled = time.Now()
	w.note("the faults have stopped")
	w.markDownOrUp(w.dice)
	for _, o := range w.orders {
		farOff := o.At != nil && slices.ContainsFunc(w.nodes, func(n *node) bool { return o.closes().Sub(n.wallClock()) > time.Minute })
		if o.live() && w.broken == "" && (farOff || o.Prepare || o.At == nil && w.clockSkew > 0) {
			w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Cancel: true})
		}
	}
	w.eventually("every job ends", w.noJobIsOpen)
	if w.written != nil {
		w.eventually("every hold can be lifted", w.liftHolds)
		w.demand(ruleDisks, "every VM with a local disk runs", w.startVMsWithDisks)
	}
	w.eventually("every lost VM can be deleted", w.deleteLostVMs)
	w.eventually("every maintenance comes to a last stage", w.everyMaintenanceRests)
	w.eventually("every hold can be lifted", w.liftHolds)
	w.eventually("nothing is left over", w.nothingIsLeft)
	w.eventually("every move has its outcome", func() error { return failUnless(len(w.unanswered) == 0) })
}

func failUnless(holds bool) error {
	if !holds {
		return errors.New("it has not")
	}
	return nil
}

// eventually allows more time than the longest window.
func (w *world) eventually(what string, try func() error) { w.demand(ruleRest, what, try) }

func (w *world) demand(by rule, what string, try func() error) {
	for began := time.Now(); w.broken == ""; w.pass(time.Second) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(began) > 2*time.Minute {
			w.fail(by, "waited in vain until %s: %v", what, err)
		}
	}
}

func (w *world) noJobIsOpen() error {
	list, r := ask(w, ferryv1.FerryServiceClient.ListJobs, &ferryv1.ListJobsRequest{})
	for _, job := range list.GetJobs() {
		if !job.Over() {
			return fmt.Errorf("%s is open", job.Order.Id)
		}
	}
	return r.err
}

func (w *world) deleteLostVMs() error {
	list, r := ask(w, ferryv1.FerryServiceClient.ListVMs, &ferryv1.ListVMsRequest{})
	err := r.err
	for _, vm := range list.GetVms() {
		if vm.State == ferryv1.Lost || vm.State == ferryv1.InDoubt {
			w.deleteNamed(vm.Spec.Name)
		}
		if vm.State != ferryv1.Running && vm.State != ferryv1.Stopped {
			err = fmt.Errorf("%s is %s", vm.Spec.Name, vm.State)
		}
	}
	return err
}

func (w *world) everyMaintenanceRests() error {
	list, r := ask(w, ferryv1.FerryServiceClient.ListMaintenances, &ferryv1.ListMaintenancesRequest{})
	for _, m := range list.GetMaintenances() {
		empty := !slices.ContainsFunc(slices.Concat(m.Hosts, w.hostsMeantBy(m.Place)), func(name string) bool {
			return len(w.host(name).copies) > 0 || !w.store.hosts[name].Cordoned
		})
		if m.Stage != "safe" && (m.Stage != "partial" || empty) {
			return fmt.Errorf("%s is %s %s", m.Name, m.Stage, m.NotSafe)
		}
	}
	return r.err
}

func (w *world) liftHolds() (err error) {
	for _, h := range fleet.InOrder(w.store.hosts) {
		for _, hold := range w.store.hosts[h.Name].Holds {
			err = fmt.Errorf("%v holds %s", hold, h.Name)
			if hold.IsCordon() {
				w.uncordonPlace(hold.Place)
			} else {
				w.undrainPlace(hold.Place)
			}
		}
	}
	return err
}

func (w *world) nothingIsLeft() error {
	maintenances, first := ask(w, ferryv1.FerryServiceClient.ListMaintenances, &ferryv1.ListMaintenancesRequest{})
	for _, m := range maintenances.GetMaintenances() {
		return fmt.Errorf("the maintenance %s is %s", m.Name, m.Stage)
	}
	hosts, second := ask(w, ferryv1.FerryServiceClient.ListHosts, &ferryv1.ListHostsRequest{})
	for _, h := range hosts.GetHosts() {
		if h.Cordoned || h.MemoryReserved > 0 {
			return fmt.Errorf("%s is closed, or has memory reserved: %v", h.Name, h)
		}
	}
	for _, h := range w.hosts {
		for name, c := range h.copies {
			if vm := w.store.vms[name]; c.gate != fleet.Running || vm.Move.UnderWay() || vm.Host != h.Name && !w.deleted[name] {
				return fmt.Errorf("%s has a %s copy of %s, whose record says %s and %v", h.Name, c.gate, name, vm.Host, vm.Move)
			}
		}
	}
	return errors.Join(first.err, second.err)
}
