package repair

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

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/outcome"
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

// reconcile returns once a pass that began after the call has ended. Calls that come together share a pass.
func (m *Mender) reconcile(ctx context.Context, vms ...fleet.VM) error {
	if !m.Fleet.History.StoreHasEverForgotten() {
		return nil
	}
	return m.reconciler.passes.Add(vms).Wait(ctx)
}

func (m *Mender) reconcileOnce(vms []fleet.VM) error {
	routes, err := m.forgottenRoutes()
	if err = cmp.Or(err, m.Fleet.Sync(m.Ctx)); err != nil {
		return err
	}
	evidence := recovery.Evidence{State: m.Fleet.History.Recovery()}
	if len(routes) > 0 {
		evidence = m.Fleet.History.Evidence()
		evidence.Routes = routes
	}
	verdict := recovery.Reconcile(evidence)
	if !reflect.DeepEqual(verdict.Quarantine, m.Fleet.History.Quarantine()) {
		document, _ := json.Marshal(verdict.Quarantine) // of plain fields, so it cannot fail
		if err := m.Ledger.PutDocument(m.Ctx, recovery.QuarantineKey, document); err != nil {
			return err
		}
		m.Fleet.History.NoteQuarantine(verdict.Quarantine)
	}
	m.reconciler.servers.Store(&verdict.Servers)

	highest, err := m.pastSequences(m.Ctx, vms)
	for i, sequence := range highest {
		m.reconciler.sequences.Store(vms[i].NIC, sequence)
	}
	return err
}

// forgottenRoutes returns the routes that may tell of servers behind other speakers. Every other
// VM has a host that reports it.
func (m *Mender) forgottenRoutes() (routes []location.Route, err error) {
	var speakers []string
	for _, h := range m.Fleet.Hosts("") {
		if h.ThirdParty {
			speakers = append(speakers, h.Addr.String())
		}
	}
	if len(speakers) == 0 {
		return nil, nil
	}
	m.Fleet.Poller.AskUnasked(m.Ctx)
	// No audit judges the route of a record that no host has claimed, so those are read directly.
	routes, err = m.Fleet.Routes.UnclaimedRoutesTo(m.Ctx, speakers)
	if err == nil && m.needsMending(true) {
		var found reflector.Findings
		found, err = m.routes.Audit(m.Ctx, recordsOf(m.Fleet.Hosts("")))
		for _, d := range found.Differences {
			if d.Forgotten() || d.Ahead() {
				routes = append(routes, *d.Has)
			}
		}
	}
	if err != nil {
		return nil, outcome.Refusef("the store may have forgotten a server behind another speaker, and the routes cannot be read: %v\n  try: check that a reflector is up, and repeat this command", err)
	}
	return routes, nil
}

// pastSequences returns, for each VM, the highest sequence that its route had before the store began again.
func (m *Mender) pastSequences(ctx context.Context, vms []fleet.VM) ([]uint32, error) {
	if len(vms) == 0 {
		return nil, nil
	}
	nics := make([]fleet.NIC, len(vms))
	for i, vm := range vms {
		nics[i] = vm.NIC
	}
	m.Fleet.Poller.AskUnasked(ctx)
	tables, err := m.Fleet.Routes.PastSequences(ctx, nics)
	if err != nil {
		return nil, outcome.Refusef("the store may have forgotten a route with the MAC of %s, and %v\n  try: repeat this command in a few seconds", vms[0].Name, err)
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

// CheckNotQuarantined fails if the hosts' present routes contradict the VM's record.
func (m *Mender) CheckNotQuarantined(ctx context.Context, vm fleet.VM) error {
	if vm.Incarnation == m.Fleet.Incarnation() && !vm.Reclaimed {
		return nil
	}
	if err := m.reconcile(ctx, vm); err != nil {
		return err
	}
	if err := m.Fleet.History.Quarantine().Check(vm); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, Contradicted{err})
	}
	return nil
}

// A Contradicted is the refusal of a record that is probably a deleted VM's. Trying again will not help.
type Contradicted struct{ error }

// ClearForRenewal fails if a VM that does not run has a rival or is quarantined. It must pass
// before the VM's record gets a new permit, and so a new route. It returns the VM's highest
// sequence that the store may have forgotten.
//
// The first call for an unproven record reads the hosts' routes. A caller that holds a lock avoids
// that wait by calling CheckNotQuarantined first. The store enforces any later quarantine.
func (m *Mender) ClearForRenewal(ctx context.Context, vm, next fleet.VM) (forgotten uint32, err error) {
	onlyStops := next.Stopped && next.Host == vm.Host && next.Incarnation == vm.Incarnation // its route is there already
	if rival, shared := m.FindRival(vm, false); rival != "" && !onlyStops {
		return 0, connect.NewError(connect.CodeFailedPrecondition, Contradicted{fmt.Errorf("%s is left as it is, because %s has its %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s", vm.Name, rival, shared)})
	}
	if _, read := m.reconciler.sequences.Load(vm.NIC); !read || m.Fleet.History.Quarantine().Check(vm) != nil {
		err = m.CheckNotQuarantined(ctx, vm)
	}
	highest, _ := m.reconciler.sequences.LoadAndDelete(vm.NIC)
	forgotten, _ = highest.(uint32)
	return forgotten, err
}

// FindRival names a VM that may be running with one of vm's addresses, or with its block device if
// orDevice is set, and says what they share. Even a VM that stays stopped must not be renewed while
// it has a rival, because the reflectors would announce its route.
func (m *Mender) FindRival(vm fleet.VM, orDevice bool) (name, what string) {
	var own audit.Addresses
	own.Add(vm)
	shared := func(other fleet.VM) string {
		if orDevice && vm.Guest.DiskID.IsDevice() && other.Guest.DiskID == vm.Guest.DiskID {
			return "block device"
		}
		if other.VNI != vm.VNI && other.Hypervisor != fleet.Libvirt {
			return "" // which is nearly every VM, and only a domain has several NICs
		}
		if _, address := own.FindRival(other); address != "" {
			return "address " + address
		}
		return ""
	}
	for _, rival := range m.Fleet.VMs(func(other fleet.VM) bool { return other.Name != vm.Name && !other.IsShutDown() && shared(other) != "" }) {
		if state := m.Fleet.State(rival); state != ferryv1.Lost && state != ferryv1.Quarantined {
			return rival.Name, shared(rival)
		}
	}
	return "", ""
}
