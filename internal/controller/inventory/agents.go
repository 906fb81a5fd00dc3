package inventory

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Report is what a host's agent last said. It is zero if it was never asked.
type Report struct {
	Asked   time.Time
	Err     error     // if it did not answer; the rest is then from when it last did
	Failing time.Time // since when it has been known not to

	Addr                netip.Addr // at which it answered, and so proved the address to be its own
	Copies              []*agentv1.Copy
	Starting            []string // the VMs that it may be launching
	Unmanaged           []*agentv1.UnmanagedDomain
	OtherGuests         []*agentv1.OtherGuest      // only of a closed host
	HeldDomains         []*agentv1.UnmanagedDomain // adopted ones that libvirt may not start there for now
	UnsavedDefinitions  []string
	Leftovers           []*agentv1.Leftover
	UnsettledDisks      []*agentv1.UnsettledDisks
	Spares              []string // the VMs whose memory it has kept from an aborted move
	Discarded           []string // the latest moves whose copy it has destroyed without its having run
	Incarnation         string   // under which the ledger agrees with them
	TenantIn, TenantOut fleet.Rate
	Allowances          map[string]*agentv1.Allowance // by kind of guest

	LacksRoutes        time.Time // since when it has said so, or zero
	RoutesSince        string    // the incarnation under which its table was first filled
	RoutesToOldAddress bool
	TakesPushes        bool // its kernel has its PushKey
	LacksVectorCodecs  bool
	LinkMTU            int       // zero if it is not known
	CutOff             bool      // from the reflectors
	NoSession          bool      // with any of them, however briefly
	HadSession         time.Time // when it was last asked, and had one

	Clock Reading

	Software *agentv1.Software // nil if the agent does not say

	damaged []*agentv1.Copy // those of Copies that are

	RefusedRack string // which its settings name, and its record may not

	HostList fleet.Edition // of the list of hosts that it keeps
}

// Silent reports whether the agent failed to answer.
func (r Report) Silent() bool { return r.Err != nil }

// Answered reports whether the agent has been asked, and answered the last time.
func (r Report) Answered() bool { return !r.Asked.IsZero() && !r.Silent() }

// CopyOf is the host's copy of a VM, or nil.
func (r Report) CopyOf(vm string) *agentv1.Copy {
	if i := slices.IndexFunc(r.Copies, func(c *agentv1.Copy) bool { return c.Vm == vm }); i >= 0 {
		return r.Copies[i]
	}
	return nil
}

// Runs reports whether the host has just said that it runs a VM.
func (r Report) Runs(vm string) bool {
	return !r.Silent() && r.CopyOf(vm).GetGate() == string(fleet.Running)
}

// Holders names the hosts that may hold a copy of the VM.
func Holders(vm fleet.VM) []string {
	if vm.Move.UnderWay() {
		return []string{vm.Move.From, vm.Move.To}
	}
	return []string{vm.Host}
}

// AgentOf is Agent for a caller to whom a host that is not known is one that does not answer.
func (inv *Inventory) AgentOf(name string) agentv1.AgentServiceClient {
	agent, err := inv.Agent(name)
	if err != nil {
		return agentv1.NewAgentServiceClient(unknownHost{err}, "https://unregistered.invalid")
	}
	return agent
}

// An unknownHost fails every call, and sends nothing.
type unknownHost struct{ err error }

func (u unknownHost) Do(*http.Request) (*http.Response, error) { return nil, u.err }

// Agent returns the client of a host's agent.
func (inv *Inventory) Agent(name string) (agentv1.AgentServiceClient, error) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	h := inv.hosts[name]
	if h == nil || h.Name == "" {
		return nil, fmt.Errorf("no host named %s has registered; check that its agent is running", name)
	}
	h.dialing.Lock()
	defer h.dialing.Unlock()
	if h.agent == nil {
		h.agent = inv.dial(h.Host)
	}
	return h.agent, nil
}

// Poll keeps every agent's report fresh, until ctx ends. It calls reconnect for each
// External VM that is disconnected, and each domain that libvirt has started again or that was lost in a move.
func (inv *Inventory) Poll(ctx context.Context, reconnect func(context.Context, fleet.VM)) {
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() { inv.noteStalls(ctx) })
	for tick := time.Tick(pollTick); ; {
		for _, h := range inv.due() {
			polls.Go(func() {
				defer inv.listen(ctx, h)
				inv.ask(ctx, h, statusTimeout)
				for _, vm := range inv.toReconnect(h) {
					reconnect(ctx, vm)
				}
				inv.mu.Lock()
				defer inv.mu.Unlock()
				inv.host(h).asking = false
			})
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// ExpireReports is for a controller that begins to lead. Nobody has kept its reports fresh, so each
// host counts as not yet asked.
func (inv *Inventory) ExpireReports() {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	for _, h := range inv.hosts { // any order
		h.report.Asked = time.Time{}
		h.polled = time.Time{}
		h.tally.Store(nil)
	}
}

// due picks the hosts to poll at this tick: those that have waited longest. That a command or a job
// has asked a host does not count, since only a poll reconnects its VMs.
func (inv *Inventory) due() (names []string) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	var troubled, others []*host
	for _, h := range inv.hosts {
		switch {
		case !h.HasAgent() || h.asking:
		case !h.Down && (h.report.Silent() || inv.unsure(h)):
			troubled = append(troubled, h)
		case time.Since(h.polled) >= inv.pollInterval(h) || h.stopsChanged.After(h.report.Asked):
			others = append(others, h)
		}
	}
	for _, hosts := range [][]*host{troubled, others} {
		slices.SortFunc(hosts, func(a, b *host) int { return a.polled.Compare(b.polled) })
		for _, h := range hosts[:min(len(hosts), int(pollsPerSecond*pollTick/time.Second))] {
			h.asking = true
			h.pulse.changed.Store(false)
			h.polled = time.Now()
			names = append(names, h.Name)
		}
	}
	return names
}

// Ask brings the hosts' reports up to date, all at once. It passes over hosts that
// have no agent.
func (inv *Inventory) Ask(ctx context.Context, hosts ...string) {
	var asks sync.WaitGroup
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if h, _ := inv.Host(name); h.HasAgent() {
			asks.Go(func() { inv.ask(ctx, name, statusTimeout) })
		}
	}
	asks.Wait()
}

// AskUnasked asks the hosts that a new leader has yet to poll, but for those that are declared down.
func (inv *Inventory) AskUnasked(ctx context.Context) {
	for ctx.Err() == nil {
		var names []string
		for h := range inv.AllHosts() {
			if h.HasAgent() && !h.Down && h.Report.Asked.IsZero() && len(names) < int(pollsPerSecond*pollTick/time.Second) {
				names = append(names, h.Name)
			}
		}
		if len(names) == 0 {
			return
		}
		inv.Ask(ctx, names...)
	}
}

// ask gets a host's report. It reports whether the host has failed only by taking too long.
func (inv *Inventory) ask(ctx context.Context, name string, timeout time.Duration) (tooSlow bool) {
	record, _ := inv.Host(name) // before the client is made, so that a later address is never credited
	agent, err := inv.Agent(name)
	if err != nil {
		return false
	}
	asked, stopped := time.Now(), inv.stoppedOn(name)
	sent := time.Now() // the wait for the lock is no fault of the host's
	call, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := agent.Status(call, connect.NewRequest(&agentv1.StatusRequest{
		PushKey: inv.pushKeyOf(name), SearchProcesses: record.Cordoned,
		Stopped: stopped, Term: inv.Term(), HostsTimeNs: record.Report.Clock.atLeast(), LedgerTimeNs: inv.ledgerTime(),
	}))
	ended := time.Now()
	if ctx.Err() != nil {
		return false // the caller gave up, which says nothing about the host
	}
	tooSlow = err != nil && ended.Sub(sent) >= statusTimeout

	inv.mu.Lock()
	defer inv.mu.Unlock()
	h := inv.host(name)
	before := h.report
	isSlowAnswer := err == nil && h.tooSlow && asked.After(before.Clock.asked) // which later polls have not waited for
	if before.Asked.After(asked) && !isSlowAnswer || tooSlow && before.Clock.answered.After(sent) {
		return tooSlow && before.Silent()
	}
	h.tooSlow = tooSlow
	if isReplaced := before.Addr != record.Addr || h.Down; isReplaced { // on an operator's word
		h.twins = twins{}
	}
	if err == nil {
		if err = h.twins.check(response.Msg, sent, ended); err != nil {
			response = nil
		}
	}
	inv.reportPoll(h, sent, ended, response)
	defer func() { inv.feed.noteHost(name, !h.report.saysSameOfVMs(before)) }()
	h.report.Asked = asked
	h.report.Err = err
	if err == nil {
		status := response.Msg
		// An agent names no incarnation whenever it has a record to put right, as
		// after any abort. That does not take back what it has vouched for.
		vouched := status.Incarnation
		if before.Addr == record.Addr {
			vouched = cmp.Or(vouched, before.Incarnation)
		}
		h.report = Report{
			Asked: asked, Addr: record.Addr, Copies: status.Copies, Spares: status.Spares, Discarded: status.DiscardedMoves, Incarnation: vouched,
			// Plans add up the hosts' traffic, and no host may count for more than its link.
			TenantIn: min(fleet.Rate(status.TenantIn), record.Link), TenantOut: min(fleet.Rate(status.TenantOut), record.Link),
		}
		h.report.Allowances = status.Allowances
		h.report.Clock = Reading{status.LedgerTimeNs, asked, time.Now()}
		h.report.Unmanaged, h.report.OtherGuests = status.Unmanaged, status.OtherGuests
		h.report.RoutesSince = status.RoutesSince
		h.report.RoutesToOldAddress = status.RoutesToOldAddress
		h.report.LinkMTU, h.report.LacksVectorCodecs = int(status.LinkMtu), !status.VectorCodecs
		h.report.TakesPushes = status.TakesPushes
		h.report.CutOff = status.CutOff
		h.report.NoSession = status.NoSession
		if h.report.HadSession = asked; status.NoSession {
			h.report.HadSession = before.HadSession
		}
		h.report.damaged = slices.DeleteFunc(slices.Clone(status.Copies), func(c *agentv1.Copy) bool { return !c.Damaged })
		h.report.Starting = status.Starting
		h.report.RefusedRack = status.RefusedRack
		h.report.HostList = status.HostList.Fleet()
		if status.LacksRoutes {
			h.report.LacksRoutes = cmp.Or(before.LacksRoutes, asked)
		}
		h.report.HeldDomains, h.report.UnsavedDefinitions = status.HeldDomains, status.UnsavedDefinitions
		h.report.Leftovers = status.Leftovers
		h.report.UnsettledDisks = status.UnsettledDisks
		h.report.Software = status.Software
		inv.noteIfEmpty(h, status)
		inv.noteBoots(name, &h.report, ended)
		if inv.hasVouched(h) {
			delete(inv.inherited.Fenced, name)
		}
	} else if !before.Silent() {
		h.report.Failing = time.Now()
	}
	if !h.report.showsSameStates(before) {
		h.tally.Store(nil)
	}
	if before.Silent() != h.report.Silent() {
		slog.Info("a host's agent has started or stopped answering", "host", name, "answers", err == nil, "error", err)
	}
	if before.Silent() != h.report.Silent() || before.Incarnation != h.report.Incarnation || before.LacksRoutes != h.report.LacksRoutes {
		inv.notify()
	}
	return tooSlow
}

// stoppedOn tells a host which records to keep. It leaves out a VM that is being started or deleted.
func (inv *Inventory) stoppedOn(name string) *agentv1.StoppedVMs {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	h := inv.hosts[name]
	if h == nil {
		return nil
	}
	stopped := &agentv1.StoppedVMs{Digests: map[string]uint64{}}
	for name := range h.vms { // any order
		if h.stopped == 0 {
			break
		}
		if vm := inv.vms[name]; vm.IsShutDown() && inv.booting[name] == 0 {
			stopped.Digests[name] = vm.Digest()
		}
	}
	for vm := range inv.handingOver { // any order
		if vm.Host == name {
			stopped.Digests[vm.Name] = vm.Digest()
		}
	}
	return stopped
}

// HandingOver has a stopped VM's host keep this record until done is called, so that some host always has one.
func (inv *Inventory) HandingOver(vm fleet.VM) (done func()) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.handingOver[&vm] = true
	return func() {
		inv.mu.Lock()
		defer inv.mu.Unlock()
		delete(inv.handingOver, &vm)
		inv.host(vm.Host).stopsChanged = time.Now()
	}
}

// AskAt asks for a host's copies at an address that is not yet its own, and keeps nothing of the answer.
func (inv *Inventory) AskAt(ctx context.Context, host fleet.Host, addr netip.Addr) Report {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	host.Addr = addr
	asked := time.Now()
	response, err := inv.dial(host).Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil {
		return Report{Asked: asked, Err: err}
	}
	return Report{Asked: asked, Addr: addr, Copies: response.Msg.Copies}
}

// DownButRunningVMs names the hosts that have said, since they were declared down,
// that they hold copies of VMs.
func (inv *Inventory) DownButRunningVMs() (names []string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for name, h := range inv.hosts {
		if h.Down && h.report.Answered() && h.report.Asked.After(h.downSince) && len(h.report.Copies) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// Damaged lists the VMs whose hosts say that a move has left them without a write.
func (inv *Inventory) Damaged() (vms []fleet.VM) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for name, h := range inv.hosts { // any order
		for _, held := range h.report.damaged {
			if inv.vms[held.Vm].Host == name && inv.hasFreshReport(h, inv.vms[held.Vm]) {
				vms = append(vms, inv.vms[held.Vm])
			}
		}
	}
	return vms
}

func (inv *Inventory) toReconnect(name string) []fleet.VM {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if h := inv.hosts[name]; h != nil && !h.report.Silent() {
		return slices.Concat(inv.disconnected(h), inv.restarted(h), inv.lostInMoves(h))
	}
	return nil
}

// disconnected lists the External VMs that the host's agent should have and has not.
func (inv *Inventory) disconnected(h *host) (vms []fleet.VM) {
	if h.externals == 0 {
		return nil
	}
	for name, changed := range h.vms {
		vm := inv.vms[name]
		if vm.Hypervisor == fleet.External && inv.booting[name] == 0 && h.report.Asked.After(changed) && h.report.CopyOf(name) == nil {
			vms = append(vms, vm)
		}
	}
	return vms
}

// hasVouched reports whether the ledger is known to show every VM that the host runs: the host has
// a record, and its agent has said so at its true address, under this incarnation of the store.
// Nor may it know of hosts that the controller does not.
func (inv *Inventory) hasVouched(h *host) bool {
	return !h.forgotten && !h.report.HostList.Supersedes(inv.hostList) && h.report.Incarnation == inv.incarnation && h.report.Addr == h.Addr && !inv.hasFalseAddress(h)
}

// unsure reports whether jobs have to wait for the host to vouch. They do not wait for a host
// that does not answer, unless something shows that the store has been restored.
func (inv *Inventory) unsure(h *host) bool {
	restored := (h.outlived || len(inv.stale) > 0) && !inv.isIntact()
	return !h.Down && !inv.hasVouched(h) && (h.report.Answered() || restored)
}

// MayAlsoRun returns a host that may be running the VM, whatever the VM's record says. It
// prefers one that is not declared down.
//
// A record is unproven if it is from before a restore, or has since had only the word of its own
// host: the store may have forgotten a move. Any host that has not vouched may then have the VM.
func (inv *Inventory) MayAlsoRun(vm fleet.VM) (other fleet.Host, found bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.mayAlsoRun(vm)
}

// IsUnproven reports whether the store may have forgotten where the VM has moved or been started.
func (inv *Inventory) IsUnproven(vm fleet.VM) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.isUnproven(vm)
}

func (inv *Inventory) isUnproven(vm fleet.VM) bool { return inv.stale[vm.Name] || vm.Reclaimed }

func (inv *Inventory) mayAlsoRun(vm fleet.VM) (other fleet.Host, found bool) {
	switch sawLaterPermit := inv.history.formers[vm.Name].Serial > vm.Permit.Serial; {
	case !inv.isUnproven(vm):
	case !inv.isIntact() || sawLaterPermit:
		other = inv.firstUnvouched()
	case inv.unheardDestination(vm) != "":
		other = inv.hosts[inv.unheardDestination(vm)].Host
	}
	return other, other.Name != ""
}

// firstUnvouched is the first host that Unvouched would return, or zero.
func (inv *Inventory) firstUnvouched() (first fleet.Host) {
	for _, h := range inv.hosts { // any order
		if !h.HasAgent() || inv.hasVouchedToAnyLeader(h) {
			continue
		}
		if first.Name == "" || first.Down && !h.Down || first.Down == h.Down && h.Name < first.Name {
			first = h.Host
		}
	}
	return first
}

// Booting says that VMs are being started or deleted, until done is called. Their
// records outlast their copies, and they must not be taken for lost meanwhile.
func (inv *Inventory) Booting(names ...string) (done func()) {
	count := func(n int) {
		inv.mu.Lock()
		defer inv.mu.Unlock()
		for _, name := range names {
			inv.booting[name] += n
			if inv.booting[name] == 0 {
				delete(inv.booting, name)
			}
			if vm, known := inv.vms[name]; known {
				inv.host(vm.Host).vms[name] = time.Now()
				inv.host(vm.Host).pulse.changed.Store(true)
				inv.host(vm.Host).tally.Store(nil)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

// SetBooted says whether a VM's host has booted it since it was last given a record to boot under.
func (inv *Inventory) SetBooted(name string, booted bool) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if vm, known := inv.vms[name]; known {
		inv.host(vm.Host).tally.Store(nil)
	}
	inv.unbooted[name] = true
	if booted {
		delete(inv.unbooted, name)
		inv.arrived[name] = time.Now()
	}
}

// BeginTerm says that this controller leads, under a number that is higher than any earlier leader's.
func (inv *Inventory) BeginTerm(incarnation string, number int64) {
	inv.term.Store(&agentv1.Term{Incarnation: incarnation, Number: number})
}

// Term is the last in which this controller has led, or nil. Each call numbers one more request.
func (inv *Inventory) Term() *agentv1.Term {
	term := inv.term.Load()
	if term == nil {
		return nil
	}
	return &agentv1.Term{Incarnation: term.Incarnation, Number: term.Number, Request: inv.requests.Add(1)}
}

// Rebooting says that a VM is to be started again on its host, and keeps its room there, until done is called.
func (inv *Inventory) Rebooting(name string) (done func()) {
	count := func(n int) {
		inv.editRestarts(name, func() {
			if inv.rebooting[name] += n; inv.rebooting[name] == 0 {
				delete(inv.rebooting, name)
			}
		})
	}
	count(1)
	return func() { count(-1) }
}

// Resuming keeps a VM's host from being called safe while this leader finishes an earlier one's command. It keeps no room.
func (inv *Inventory) Resuming(name string) (done func()) {
	inv.resuming.Store(name, true)
	return func() { inv.resuming.Delete(name) }
}

// BootingOn names the VMs that are being started or deleted on a host, or may have been started
// there since it last reported.
func (inv *Inventory) BootingOn(host string) (names []string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	h := inv.hosts[host]
	if h == nil {
		return nil
	}
	for name, changed := range h.vms { // any order
		vm := inv.vms[name]
		_, isResumed := inv.resuming.Load(name)
		isStarting := isResumed || inv.booting[name]+inv.rebooting[name] > 0 || slices.Contains(h.report.Starting, name)
		if vm.Hypervisor != fleet.External && (isStarting || !vm.Stopped && changed.After(h.report.Asked)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// SetCopyingAhead says whether a move only copies ahead of a drain. Its VM does not count
// as moving meanwhile, since nothing will come of the move until a later job says so.
func (inv *Inventory) SetCopyingAhead(move string, ahead bool) {
	if ahead {
		inv.ahead.Store(move, true)
	} else {
		inv.ahead.Delete(move)
	}
}

func (inv *Inventory) copiesAhead(move string) bool {
	_, ahead := inv.ahead.Load(move)
	return ahead
}

// State says how a VM is now, in the API's words, however old the given record is.
func (inv *Inventory) State(vm fleet.VM) string {
	_, state := inv.Latest(vm)
	return state
}

// Latest returns a VM's present record with its state. An earlier record must not be judged by later
// reports: a VM that has moved since would pass for lost. A VM that has been deleted is unknown.
func (inv *Inventory) Latest(earlier fleet.VM) (fleet.VM, string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if vm, known := inv.vms[earlier.Name]; known {
		return vm, inv.shownState(vm)
	}
	return earlier, ferryv1.Unknown
}

func (inv *Inventory) state(vm fleet.VM) string {
	h := inv.hosts[vm.Host]
	if h == nil {
		return ferryv1.Unknown
	}
	switch {
	case inv.hasFreshReport(h, vm) && h.report.CopyOf(vm.Name).GetInDoubt():
		return ferryv1.InDoubt
	case inv.booting[vm.Name] > 0:
		return ferryv1.Unknown
	case inv.lacks(h, vm) && vm.Hypervisor == fleet.External:
		return ferryv1.Disconnected
	case vm.IsShutDown() && !inv.hasFreshReport(h, vm), inv.isAbsent(vm):
		return inv.stateWithoutCopy(vm)
	case vm.Move.UnderWay() && !inv.copiesAhead(vm.Move.ID):
		return ferryv1.Moving
	case h.HasAgent() && !h.report.Answered() || inv.stale[vm.Name] || fleet.Gate(h.report.CopyOf(vm.Name).GetGate()) == fleet.GateUnknown:
		return ferryv1.Unknown
	case h.report.Asked.After(inv.arrived[vm.Name]) && h.report.CopyOf(vm.Name) == nil:
		return ferryv1.Unknown // it would be lost, but the host has yet to vouch, or to report since the last command
	case inv.unbooted[vm.Name] && vm.Move.ID == "" && h.report.CopyOf(vm.Name) == nil:
		return ferryv1.Unknown // the record only lets the host boot it
	case h.report.CopyOf(vm.Name).GetDiskError():
		return ferryv1.DiskError
	case h.report.CopyOf(vm.Name).GetSuspended():
		return ferryv1.Suspended
	case h.report.CopyOf(vm.Name).GetUnplugged():
		return ferryv1.Unplugged
	}
	return ferryv1.Running
}

// stateWithoutCopy is the state of a VM that runs on no host which its record names.
func (inv *Inventory) stateWithoutCopy(vm fleet.VM) string {
	other, mayRun := inv.mayAlsoRun(vm)
	switch {
	case vm.IsShutDown() && !mayRun:
		return ferryv1.Stopped
	case !vm.IsShutDown() && (!mayRun || other.Down): // booting a lost VM then takes --fenced
		return ferryv1.Lost
	}
	return ferryv1.Unknown
}

// hasFreshReport reports whether the host has answered since the VM's record last changed.
func (inv *Inventory) hasFreshReport(h *host, vm fleet.VM) bool {
	return h != nil && !h.report.Silent() && inv.hasVouched(h) && h.report.Asked.After(inv.hosts[vm.Host].vms[vm.Name])
}

// lacks reports whether the host is known to hold no copy of the VM.
func (inv *Inventory) lacks(h *host, vm fleet.VM) bool {
	return inv.hasFreshReport(h, vm) && h.report.CopyOf(vm.Name) == nil && !slices.Contains(h.report.Starting, vm.Name)
}

// isAbsent reports whether the hosts that the VM's record names are known to hold no copy.
func (inv *Inventory) isAbsent(vm fleet.VM) bool {
	return inv.lacks(inv.hosts[vm.Host], vm) && (!vm.Move.UnderWay() || inv.destinationLacks(vm))
}

// destinationLacks reports whether the destination of the VM's open move is known to
// hold no copy, or does not answer and is powered off by the operator's word.
func (inv *Inventory) destinationLacks(vm fleet.VM) bool {
	to := inv.hosts[vm.Move.To]
	return inv.lacks(to, vm) || to != nil && to.Down && to.report.Silent()
}

func (inv *Inventory) pushKeyOf(host string) []byte {
	if inv.PushKey == nil {
		return nil
	}
	key := inv.PushKey(host)
	return key[:]
}
