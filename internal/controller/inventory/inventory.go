// Package inventory is what the controller knows of the fleet: a mirror of the
// ledger, and what each host's agent last said.
//
// The ledger alone says who owns a VM. Agents add whether they answer, which
// copies they hold and how busy their links are. The package changes nothing.
package inventory

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Dial makes the client of a host's agent. It does not connect yet.
type Dial func(fleet.Host) agentv1.AgentServiceClient

// An Inventory is safe for concurrent use.
type Inventory struct {
	// PushKey, unless it is nil, returns the key that each poll gives a host. Set it before the first poll.
	PushKey func(host string) [16]byte

	mirror  *ledger.Mirror
	dial    Dial
	changed chan struct{}

	mu            sync.RWMutex
	incarnation   string
	revision      int64
	vms           map[string]fleet.VM
	underWay      map[string]bool   // VMs whose move is open
	ahead         sync.Map          // by id: the moves that only copy ahead of a drain
	stale         map[string]bool   // VMs that no host has vouched for under this incarnation
	booting       map[string]int    // how many calls are starting each VM
	unbooted      map[string]bool   // VMs whose records allow a boot that their hosts have not confirmed
	resuming      sync.Map          // by VM: see Resuming
	rebooting     map[string]int    // how many are between a VM's stop and its start
	edited        map[string]uint32 // by domain: the sequence that NoteEdited was given
	handingOver   map[*fleet.VM]bool
	arrived       map[string]time.Time // by VM: when its host may last have gained a copy
	hosts         map[string]*host
	cordonRecord  fleet.RackCordons                   // the latest that any incarnation has had
	cordons       fleet.RackCordons                   // those of its cordons that are in force
	restarts      map[string]string                   // by VM: see ReserveForRestart
	growths       map[string]lifecycle.Growth         // by VM: see ReserveGrowth
	boots         map[string]map[string]boot          // by host and VM
	labels        map[string]fleet.Labels             // by host
	spread        map[string]spreadCount              // by group
	tenants       map[uint32]*tenant                  // by VNI
	trueAddrs     map[string]netip.Addr               // by host: see ExpectHosts
	hostList      fleet.Edition                       // the last list of hosts that the recovery has taken in
	placements    int64                               // see Placements
	serialFloor   int64                               // see AboveForgottenPermits
	changedVMs    map[string]bool                     // since TakeChanges; nil stands for all
	plans         map[string]map[string]recovery.Plan // by source, and then by key: see InheritPlans
	feed          feed
	interfaces    int
	groupSizes    map[string]int // see countGroup
	vmOrder       vmOrder
	hostOrder     atomic.Pointer[[]*host] // see sortedHosts
	listed        []fleet.Host            // what ExpectHosts last returned
	listIsCurrent bool
	moved         map[string]bool // see MovedRoutes
	history       history
	departures    departures
	quarantine    recovery.Quarantine
	inherited     Vouched // from an earlier leader

	term             atomic.Pointer[agentv1.Term]
	requests         atomic.Int64
	ranAt, stalledAt atomic.Pointer[time.Time]         // see noteStalls
	pollWatcher      atomic.Pointer[func(health.Poll)] // see ReportPolls
	clockTerm        context.Context                   // the last term whose clock has been set
}

// A spreadCount is how many VMs of a group ask for each kind of spread.
type spreadCount struct{ hosts, racks int }

// A host may be known only as the place of some VMs, and then has no name.
type host struct {
	fleet.Host
	vms       map[string]time.Time // those that count here, and when their record last changed
	used      fleet.Bytes
	usedVCPUs int
	residents plan.Residents
	groups    map[string]int // replaced, never changed: snapshots share it

	stopped, externals int // how many of vms are, so that a poll need not look for them

	twins twins

	// heldVMs means that the ledger has given it a VM that takes memory.
	heldVMs bool

	// emptyUnder is the incarnation under which it has reported no VM, unless it has been given one since.
	emptyUnder  string
	lastGivenVM time.Time

	// forgotten means that the store has lost the host's record, and its agent
	// has not yet registered again. Whatever it runs may be missing too.
	forgotten bool
	// outlived means that it was known under an earlier incarnation.
	outlived bool
	// removed means that an operator has deleted its record.
	removed bool
	// lostHolds are those that the host had before the store was restored, and that its record lacks.
	lostHolds []fleet.Hold

	downSince time.Time // when the inventory heard that it is declared down

	tally   atomic.Pointer[tally]
	dialing sync.Mutex // guards agent among those that hold the read lock
	agent   agentv1.AgentServiceClient
	pulse   pulse
	report  Report
	asking  bool
	tooSlow bool      // its report is silent only because an answer took too long
	polled  time.Time // when the last poll began

	stopsChanged time.Time // the record of a stopped VM has come, gone or changed; the host is told at once
}

// New returns an empty inventory, which Run fills.
func New(store *ledger.Client, dial Dial) *Inventory {
	inv := &Inventory{
		dial: dial, changed: make(chan struct{}, 1),
		vms: map[string]fleet.VM{}, groupSizes: map[string]int{}, underWay: map[string]bool{}, stale: map[string]bool{}, booting: map[string]int{}, rebooting: map[string]int{}, unbooted: map[string]bool{}, hosts: map[string]*host{},
		edited: map[string]uint32{}, spread: map[string]spreadCount{}, tenants: map[uint32]*tenant{}, handingOver: map[*fleet.VM]bool{}, arrived: map[string]time.Time{},
	}
	inv.vmOrder.added, inv.moved = map[string]bool{}, map[string]bool{}
	inv.restarts = map[string]string{}
	inv.boots, inv.growths = map[string]map[string]boot{}, map[string]lifecycle.Growth{}
	inv.mirror = store.Mirror(inv.apply)
	return inv
}

// Run follows the ledger until ctx ends.
func (inv *Inventory) Run(ctx context.Context) { inv.mirror.Run(ctx) }

// Sync waits until the inventory shows every write made before the call.
func (inv *Inventory) Sync(ctx context.Context) error { return inv.mirror.Sync(ctx) }

// Changed wakes its one reader after a record has changed, or a host has fallen
// silent or come back.
func (inv *Inventory) Changed() <-chan struct{} { return inv.changed }

func (inv *Inventory) notify() { wait.Wake(inv.changed) }

func (inv *Inventory) apply(u ledger.Update) {
	defer inv.notify()
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if u.Reset {
		inv.reset(u.Incarnation)
	}
	inv.revision = u.Revision
	for _, record := range u.Hosts {
		h := inv.host(record.Name)
		inv.feed.noteHost(record.Name, true)
		if h.Addr != record.Addr {
			h.agent = nil
			h.pulse.end()
		}
		if record.Down && !h.Down {
			h.downSince = time.Now()
		}
		record.SetHolds(record.AllHolds())
		inv.setRecord(h, record)
		h.forgotten = false
		h.lostHolds = slices.DeleteFunc(slices.Clone(h.lostHolds), func(lost fleet.Hold) bool { return slices.ContainsFunc(record.Holds, lost.IsKeptBy) })
	}
	for _, name := range u.RemovedHosts {
		inv.setRecord(inv.host(name), fleet.Host{})
		inv.host(name).removed = true
		inv.host(name).pulse.end()
		inv.feed.noteHost(name, true)
	}
	if len(u.Hosts)+len(u.RemovedHosts) > 0 || u.Reset || u.Cordons != nil {
		inv.reviseCordons(u.Cordons)
	}
	for _, name := range u.DeletedVMs {
		inv.noteDeparture(name, fleet.VM{}, u.Reset)
		inv.remove(name)
		delete(inv.unbooted, name)
		delete(inv.arrived, name)
		delete(inv.edited, name)
		delete(inv.vmOrder.added, name)
	}
	for _, vm := range u.VMs {
		inv.noteDeparture(vm.Name, vm, u.Reset)
		changed := time.Now()
		old, known := inv.vms[vm.Name]
		if old.Move != vm.Move || old.Permit != vm.Permit {
			inv.placements++
		}
		if !known {
			inv.vmOrder.added[vm.Name] = true
		}
		if !known || mayBringCopy(old, vm) {
			inv.arrived[vm.Name] = changed
		}
		if known && onlySettingsDiffer(old, vm) {
			changed = inv.hosts[vm.Host].vms[vm.Name]
		}
		appeared := inv.appearedAt(vm)
		inv.remove(vm.Name)
		inv.add(vm, changed)
		inv.joinTenants(vm, appeared)
		inv.serialFloor = max(inv.serialFloor, vm.Permit.Serial)
	}
}

// onlySettingsDiffer reports whether a change of a record leaves the VM's copies as they were, so
// that what its hosts have said still holds.
func onlySettingsDiffer(old, next fleet.VM) bool {
	old.Spec = old.WithSettings(next.Settings())
	return old == next
}

// mayBringCopy reports whether a change of a record may mean that its host has gained a copy.
func mayBringCopy(old, next fleet.VM) bool {
	return old.Host != next.Host || old.Move != next.Move || old.Stopped != next.Stopped || old.Incarnation != next.Incarnation
}

// reset forgets the records. If the store may have lost writes it remembers the
// hosts that have agents, so that a rack is not taken for empty or open meanwhile.
func (inv *Inventory) reset(incarnation string) {
	restored := inv.incarnation != incarnation
	if restored {
		inv.rememberRecords()
	}
	inv.incarnation = incarnation
	inv.changedVMs, inv.feed = nil, feed{}
	clear(inv.vms)
	clear(inv.spread)
	clear(inv.tenants)
	clear(inv.groupSizes)
	clear(inv.underWay)
	clear(inv.stale)
	clear(inv.arrived)
	clear(inv.moved)
	inv.interfaces, inv.listIsCurrent = 0, false
	inv.hostOrder.Store(nil)
	for name, h := range inv.hosts {
		h.pulse.end()
		h.vms = map[string]time.Time{}
		h.used, h.stopped, h.externals = 0, 0, 0
		h.usedVCPUs = 0
		h.groups, h.residents = nil, nil
		h.tally.Store(nil)
		if !h.HasAgent() || !restored && !h.forgotten {
			delete(inv.hosts, name)
		} else {
			if !h.forgotten {
				h.lostHolds = slices.Concat(h.lostHolds, h.Holds)
			}
			h.forgotten = true
			h.outlived = true
		}
	}
}

func (inv *Inventory) host(name string) *host {
	if inv.hosts[name] == nil {
		inv.hosts[name] = &host{vms: map[string]time.Time{}}
	}
	return inv.hosts[name]
}

func (inv *Inventory) add(vm fleet.VM, changed time.Time) {
	inv.vms[vm.Name] = vm
	inv.interfaces += len(vm.NICs())
	inv.countGroup(vm, 1)
	if inv.mayHaveMoved(vm) {
		inv.moved[vm.Name] = true
	}
	inv.feed.noteVM(vm)
	if vm.Move.UnderWay() {
		inv.underWay[vm.Name] = true
	}
	h := inv.host(vm.Host)
	if vm.Incarnation != inv.incarnation && !h.ThirdParty { // which has no agent that could ever vouch
		inv.stale[vm.Name] = true
	}
	h.vms[vm.Name] = changed
	h.pulse.changed.Store(true)
	if to := inv.hosts[vm.Move.To]; to != nil {
		to.pulse.changed.Store(true)
	}
	h.heldVMs = h.heldVMs || vm.Memory > 0
	if vm.Memory > 0 && !vm.IsShutDown() {
		h.emptyUnder, h.lastGivenVM = "", time.Now()
	}
	h.count(vm, 1)
	inv.countSpread(vm, 1)
}

func (inv *Inventory) remove(name string) {
	inv.noteChanged(name) // every new record comes this way too
	if vm, known := inv.vms[name]; known {
		h := inv.host(vm.Host)
		inv.feed.noteVM(vm)
		h.count(vm, -1)
		inv.countSpread(vm, -1)
		inv.countGroup(vm, -1)
		inv.leaveTenants(vm)
		delete(h.vms, name)
		delete(inv.vms, name)
		delete(inv.underWay, name)
		delete(inv.stale, name)
		delete(inv.moved, name)
		inv.interfaces -= len(vm.NICs())
	}
}

func (inv *Inventory) countSpread(vm fleet.VM, n int) {
	if !vm.MustSpread() {
		return
	}
	count := inv.spread[vm.Group]
	if vm.Policy.Spread {
		count.hosts += n
	}
	if vm.Policy.SpreadRacks {
		count.racks += n
	}
	inv.spread[vm.Group] = count
	if count == (spreadCount{}) {
		delete(inv.spread, vm.Group)
	}
}

// count leaves out a stopped VM, which is placed afresh when it starts.
func (h *host) count(vm fleet.VM, n int) {
	h.tally.Store(nil)
	if vm.Hypervisor == fleet.External {
		h.externals += n
	}
	if vm.Stopped {
		h.stopped += n
		h.stopsChanged = time.Now()
		return
	}
	h.usedVCPUs += n * vm.Guest.CPUs
	h.used += fleet.Bytes(n) * vm.Memory
	if n < 0 {
		h.residents = h.residents.Without(vm.Name)
	} else if vm.Hypervisor != fleet.External {
		h.residents = h.residents.With(vm.Spec)
	}
	if vm.Group == "" || vm.Hypervisor == fleet.External {
		return
	}
	groups := map[string]int{}
	maps.Copy(groups, h.groups)
	groups[vm.Group] += n
	if groups[vm.Group] == 0 {
		delete(groups, vm.Group)
	}
	h.groups = groups
}

// Incarnation is the store's, as last seen.
func (inv *Inventory) Incarnation() string {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.incarnation
}

// VM returns a VM's record.
func (inv *Inventory) VM(name string) (fleet.VM, bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	vm, known := inv.vms[name]
	return vm, known
}

// A Host is a host's record, what counts there, and what its agent last said.
type Host struct {
	fleet.Host
	Labels    fleet.Labels
	Used      fleet.Bytes
	UsedVCPUs int
	VMs       int
	Externals int // how many of those are external
	Report    Report
	Vouched   bool // the ledger is known to show every VM that it runs

	Forgotten    bool // the store has lost its record
	FalseAddress bool // its record has an address that no operator has ordered
	KnownEmpty   bool // it runs no VM even if it is silent, unless one is moving to it
}

// Host returns one host.
func (inv *Inventory) Host(name string) (Host, bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if h := inv.hosts[name]; h != nil && h.Name != "" {
		return inv.describeHost(h), true
	}
	return Host{}, false
}

func (inv *Inventory) describeHost(h *host) Host {
	return Host{h.Host, inv.labels[h.Name], h.used, h.usedVCPUs, len(h.vms), h.externals, h.report, inv.hasVouched(h), h.forgotten, inv.hasFalseAddress(h), inv.isKnownEmpty(h)}
}

// ForgetLostHolds is for a host whose lost holds have been put back, or are no longer wanted.
func (inv *Inventory) ForgetLostHolds(name string, lost []fleet.Hold) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if h := inv.hosts[name]; h != nil && !h.forgotten {
		h.lostHolds = slices.DeleteFunc(slices.Clone(h.lostHolds), func(hold fleet.Hold) bool { return slices.ContainsFunc(lost, hold.Same) })
	}
}

// A VM is a record, and what the hosts say about it.
type VM = job.VM

// Describe returns a VM's record and its state, as they are at one instant.
func (inv *Inventory) Describe(name string) (VM, bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	vm, known := inv.vms[name]
	return inv.describe(vm), known
}

func (inv *Inventory) describe(vm fleet.VM) VM {
	described := VM{VM: vm, State: inv.state(vm), Stale: vm.Incarnation != inv.incarnation}
	described.Rebooting = inv.rebooting[vm.Name] > 0
	described.Absent = inv.booting[vm.Name] == 0 && inv.isAbsent(vm)
	if h := inv.hosts[vm.Host]; inv.hasFreshReport(h, vm) {
		held := h.report.CopyOf(vm.Name)
		described.RunsOnHost = fleet.Gate(held.GetGate()) == fleet.Running
		described.MissedWrite = held.GetMissedWrite() || held.GetDamaged()
		described.DisksCameFrom = sourceOfArrivedDisks(h.report.UnsettledDisks, vm.Name)
	}
	if h := inv.hosts[vm.Host]; h != nil {
		described.HostAskedAt = h.report.Asked
	}
	described.DisksUnsettled = inv.hosts[vm.Host].hasUnsettledDisks(vm.Name)
	if h := inv.hosts[vm.Host]; h != nil && vm.Move.UnderWay() && h.report.Answered() {
		described.Released = fleet.Gate(h.report.CopyOf(vm.Name).GetGate()) == fleet.Released
	}
	described.GroupSpread, described.GroupSpreadRacks = inv.spread[vm.Group].hosts > 0, inv.spread[vm.Group].racks > 0
	// A host's word counts only for a VM that was bound for it.
	if to := inv.hosts[vm.Move.To]; to != nil && vm.Move.State == fleet.Aborted && slices.Contains(to.report.Spares, vm.Name) {
		described.SpareAt = vm.Move.To
	}
	return described
}
