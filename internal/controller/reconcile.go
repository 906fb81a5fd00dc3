package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A reconciler compares the records that no host has confirmed with the hosts' routes, which may
// hold what a wiped or restored store has forgotten. It lasts for one term.
type reconciler struct {
	// A pass judges every record, and also reads the sequences of the VMs that were added to it.
	passes *wait.Batcher[[]fleet.VM]

	servers   atomic.Pointer[[]fleet.Spec] // of the last pass's verdict
	sequences sync.Map                     // by fleet.NIC: the highest uint32 that its route has had
}

// startReconciler takes over the last leader's quarantine. The caller runs its passes.
func (c *Controller) startReconciler(t *term) error {
	passes := wait.NewBatcher(t.ctx, func(vms [][]fleet.VM) error { return c.reconcileOnce(t, slices.Concat(vms...)) })
	c.reconciler.Store(&reconciler{passes: passes})
	document, err := c.ledger.Document(t.ctx, recovery.QuarantineKey)
	var inherited recovery.Quarantine
	_ = json.Unmarshal(document, &inherited) // there may be none
	c.fleet.NoteQuarantine(inherited)
	return err
}

// reconcile returns once a pass that began after the call has ended. Calls that come together share a pass.
func (c *Controller) reconcile(ctx context.Context, vms ...fleet.VM) error {
	if !c.fleet.StoreHasEverForgotten() {
		return nil
	}
	return c.reconciler.Load().passes.Add(vms).Wait(ctx)
}

func (c *Controller) reconcileOnce(t *term, vms []fleet.VM) error {
	routes, err := c.forgottenRoutes(t)
	if err = cmp.Or(err, c.fleet.Sync(t.ctx)); err != nil {
		return err
	}
	evidence := recovery.Evidence{State: c.fleet.Recovery()}
	if len(routes) > 0 {
		evidence = c.fleet.Evidence()
		evidence.Routes = routes
	}
	verdict := recovery.Reconcile(evidence)
	if !reflect.DeepEqual(verdict.Quarantine, c.fleet.Quarantine()) {
		document, _ := json.Marshal(verdict.Quarantine) // of plain fields, so it cannot fail
		if err := c.ledger.PutDocument(t.ctx, recovery.QuarantineKey, document); err != nil {
			return err
		}
		c.fleet.NoteQuarantine(verdict.Quarantine)
	}
	c.reconciler.Load().servers.Store(&verdict.Servers)

	highest, err := c.pastSequences(t.ctx, vms)
	for i, sequence := range highest {
		c.reconciler.Load().sequences.Store(vms[i].NIC, sequence)
	}
	return err
}

// forgottenRoutes returns the routes that may tell of servers behind other speakers. Every other
// VM has a host that reports it.
func (c *Controller) forgottenRoutes(t *term) (routes []location.Route, err error) {
	var speakers []string
	for _, h := range c.fleet.Hosts("") {
		if h.ThirdParty {
			speakers = append(speakers, h.Addr.String())
		}
	}
	if len(speakers) == 0 {
		return nil, nil
	}
	c.fleet.AskUnasked(t.ctx)
	// No audit judges the route of a record that no host has claimed, so those are read directly.
	routes, err = c.fleet.UnclaimedRoutesTo(t.ctx, speakers)
	if err == nil && c.needsMending(t.mender, true) {
		var found reflector.Findings
		found, err = c.routes.Audit(t.ctx, recordsOf(c.fleet.Hosts("")))
		for _, d := range found.Differences {
			if d.Forgotten() || d.Ahead() {
				routes = append(routes, *d.Has)
			}
		}
	}
	if err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the store may have forgotten a server behind another speaker, and the routes cannot be read: %v\n  try: check that a reflector is up, and repeat this command", err)
	}
	return routes, nil
}

// pastSequences returns, for each VM, the highest sequence that its route had before the store began again.
func (c *Controller) pastSequences(ctx context.Context, vms []fleet.VM) ([]uint32, error) {
	if len(vms) == 0 {
		return nil, nil
	}
	nics := make([]fleet.NIC, len(vms))
	for i, vm := range vms {
		nics[i] = vm.NIC
	}
	c.fleet.AskUnasked(ctx)
	tables, err := c.fleet.PastSequences(ctx, nics)
	if err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the store may have forgotten a route with the MAC of %s, and %v\n  try: repeat this command in a few seconds", vms[0].Name, err)
	}
	highest := make([]uint32, len(vms))
	for i, vm := range vms {
		var heard []uint32
		for _, table := range tables {
			heard = append(heard, table[i])
		}
		slices.Sort(heard)
		for j, sequence := range heard {
			if audit.Credible(vm, sequence, len(heard)-j) {
				highest[i] = sequence
			}
		}
	}
	return highest, nil
}

// checkNotQuarantined judges a record by the routes as they are now.
func (c *Controller) checkNotQuarantined(ctx context.Context, vm fleet.VM) error {
	if vm.Incarnation == c.fleet.Incarnation() && !vm.Reclaimed {
		return nil
	}
	if err := c.reconcile(ctx, vm); err != nil {
		return err
	}
	if err := c.fleet.Quarantine().Check(vm); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, contradicted{err})
	}
	return nil
}

// A contradicted is the refusal of a record that is probably a deleted VM's. Trying again will not help.
type contradicted struct{ error }

// clearForRenewal must pass before the record of a VM that does not run gets a new permit, and so a
// new route. It returns the highest sequence that the store may have forgotten.
//
// The first call for an unproven record reads the hosts' routes. A caller that holds a lock avoids
// that wait by calling checkNotQuarantined first. The store enforces any later quarantine.
func (c *Controller) clearForRenewal(ctx context.Context, vm, next fleet.VM) (forgotten uint32, err error) {
	onlyStops := next.Stopped && next.Host == vm.Host && next.Incarnation == vm.Incarnation // its route is there already
	if rival, shared := c.findRival(vm, false); rival != "" && !onlyStops {
		return 0, connect.NewError(connect.CodeFailedPrecondition, contradicted{fmt.Errorf("%s is left as it is, because %s has its %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s", vm.Name, rival, shared)})
	}
	if _, read := c.reconciler.Load().sequences.Load(vm.NIC); !read || c.fleet.Quarantine().Check(vm) != nil {
		err = c.checkNotQuarantined(ctx, vm)
	}
	highest, _ := c.reconciler.Load().sequences.LoadAndDelete(vm.NIC)
	forgotten, _ = highest.(uint32)
	return forgotten, err
}
