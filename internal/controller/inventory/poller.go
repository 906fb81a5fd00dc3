package inventory

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/work"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Poller is the part of the inventory that keeps each host's Report fresh.
type Poller struct {
	inv *Inventory

	// PushKey, unless it is nil, returns the key that each poll gives a host. Set it before the first poll.
	PushKey func(host string) [16]byte

	ranAt, stalledAt atomic.Pointer[time.Time]         // see noteStalls
	pollWatcher      atomic.Pointer[func(health.Poll)] // see ReportPolls
	clones           sync.Map                          // see CloneOf
}

// Poll keeps every agent's report fresh, until ctx ends. It calls reconnect for each
// External VM that is disconnected, and each domain that libvirt has started again or that was lost in a move.
func (poller *Poller) Poll(ctx context.Context, reconnect func(context.Context, fleet.VM)) {
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() { poller.noteStalls(ctx) })
	for tick := time.Tick(pollTick); ; {
		for _, h := range poller.due() {
			polls.Go(func() {
				defer poller.listen(ctx, h)
				poller.ask(ctx, h, statusTimeout)
				for _, vm := range poller.toReconnect(h) {
					reconnect(ctx, vm)
				}
				poller.inv.mu.Lock()
				defer poller.inv.mu.Unlock()
				poller.inv.host(h).asking = false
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
func (poller *Poller) ExpireReports() {
	poller.inv.mu.Lock()
	defer poller.inv.mu.Unlock()
	for _, h := range poller.inv.hosts { // any order
		h.report.Asked = time.Time{}
		h.polled = time.Time{}
		h.tally.Store(nil)
	}
}

// due picks the hosts to poll at this tick: those that have waited longest. That a command or a job
// has asked a host does not count, since only a poll reconnects its VMs.
func (poller *Poller) due() (names []string) {
	poller.inv.mu.Lock()
	defer poller.inv.mu.Unlock()
	var troubled, others []*host
	for _, h := range poller.inv.hosts {
		switch {
		case !h.HasAgent() || h.asking:
		case !h.Down && (h.report.Silent() || poller.inv.Vouching.unsure(h)):
			troubled = append(troubled, h)
		case time.Since(h.polled) >= poller.pollInterval(h) || h.stopsChanged.After(h.report.Asked):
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
func (poller *Poller) Ask(ctx context.Context, hosts ...string) {
	var asks sync.WaitGroup
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if h, _ := poller.inv.Host(name); h.HasAgent() {
			asks.Go(func() { poller.ask(ctx, name, statusTimeout) })
		}
	}
	asks.Wait()
}

// AskUnasked asks the hosts that a new leader has yet to poll, but for those that are declared down.
func (poller *Poller) AskUnasked(ctx context.Context) {
	for ctx.Err() == nil {
		var names []string
		for h := range poller.inv.AllHosts() {
			if h.HasAgent() && !h.Down && h.Report.Asked.IsZero() && len(names) < int(pollsPerSecond*pollTick/time.Second) {
				names = append(names, h.Name)
			}
		}
		if len(names) == 0 {
			return
		}
		poller.Ask(ctx, names...)
	}
}

// ask gets a host's report. It reports whether the host has failed only by taking too long.
func (poller *Poller) ask(ctx context.Context, name string, timeout time.Duration) (tooSlow bool) {
	record, _ := poller.inv.Host(name) // before the client is made, so that a later address is never credited
	agent, err := poller.inv.Agent(name)
	if err != nil {
		return false
	}
	asked, stopped := time.Now(), poller.stoppedOn(name)
	sent := time.Now() // the wait for the lock is no fault of the host's
	call, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := agent.Status(call, connect.NewRequest(&agentv1.StatusRequest{
		PushKey: poller.pushKeyOf(name), SearchProcesses: record.Cordoned,
		Stopped: stopped, Term: poller.inv.Term(), HostsTimeNs: record.Report.Clock.atLeast(), LedgerTimeNs: poller.inv.Clock.ledgerTime(),
	}))
	ended := time.Now()
	if ctx.Err() != nil {
		return false // the caller gave up, which says nothing about the host
	}
	tooSlow = err != nil && ended.Sub(sent) >= statusTimeout

	poller.inv.mu.Lock()
	defer poller.inv.mu.Unlock()
	h := poller.inv.host(name)
	before := h.report
	isSlowAnswer := err == nil && h.tooSlow && asked.After(before.Clock.asked) // which later polls have not waited for
	if before.Asked.After(asked) && !isSlowAnswer || tooSlow && before.Clock.answered.After(sent) {
		return tooSlow && before.Silent()
	}
	h.tooSlow = tooSlow
	if isReplaced := h.askedAt.IsValid() && h.askedAt != record.Addr || h.Down; isReplaced { // on an operator's word
		h.twins = twins{}
	}
	if err == nil {
		if err = h.twins.check(response.Msg, sent, ended); err != nil {
			response = nil
		}
	}
	if h.askedAt = record.Addr; h.twins.clone != poller.CloneOf(name) {
		poller.clones.Store(name, h.twins.clone)
	}
	poller.reportPoll(h, sent, ended, response)
	defer func() { poller.inv.Views.feed.noteHost(name, !h.report.saysSameOfVMs(before)) }()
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
		h.report.HeldDomains, h.report.UnsavedDefinitions, h.report.StartsByHand = status.HeldDomains, status.UnsavedDefinitions, status.StartsByHand
		h.report.Leftovers, h.report.AdoptAll = status.Leftovers, status.AdoptAll
		h.report.UnsettledDisks = status.UnsettledDisks
		h.report.Software = status.Software
		poller.inv.Vouching.noteIfEmpty(h, status)
		h.ownGuestsOnly = h.report.runsAny() && !h.report.hasOtherGuests()
		poller.inv.Views.noteBoots(name, &h.report, ended)
		delete(poller.inv.Vouching.inherited.OffUnder, name)
		if poller.inv.Vouching.hasVouched(h) {
			delete(poller.inv.Vouching.inherited.Fenced, name)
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
		poller.inv.notify()
	}
	return tooSlow
}

// stoppedOn tells a host which records to keep. It leaves out a VM that is being started or deleted.
func (poller *Poller) stoppedOn(name string) *agentv1.StoppedVMs {
	poller.inv.mu.RLock()
	defer poller.inv.mu.RUnlock()
	h := poller.inv.hosts[name]
	if h == nil {
		return nil
	}
	stopped := &agentv1.StoppedVMs{Digests: map[string]uint64{}}
	for name := range h.vms { // any order
		if h.stopped == 0 {
			break
		}
		if vm := poller.inv.vms[name]; vm.IsShutDown() && !poller.inv.Work.isChanging(name) {
			stopped.Digests[name] = vm.Digest()
		}
	}
	for vm, claims := range poller.inv.Work.claims[work.HandingOver] { // any order
		for _, c := range claims {
			if c.Record.Host == name { // so that some host always has a record
				stopped.Digests[vm] = c.Record.Digest()
			}
		}
	}
	return stopped
}

// AskAt asks for a host's copies at an address that is not yet its own, and keeps nothing of the answer.
func (poller *Poller) AskAt(ctx context.Context, host fleet.Host, addr netip.Addr) Report {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	host.Addr = addr
	asked := time.Now()
	response, err := poller.inv.dial(host).Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil {
		return Report{Asked: asked, Err: err}
	}
	return Report{Asked: asked, Addr: addr, Copies: response.Msg.Copies}
}

func (poller *Poller) toReconnect(name string) []fleet.VM {
	poller.inv.mu.RLock()
	defer poller.inv.mu.RUnlock()
	if h := poller.inv.hosts[name]; h != nil && !h.report.Silent() {
		domains := poller.inv.Domains
		return slices.Concat(poller.disconnected(h), domains.restarted(h), domains.lostInMoves(h), domains.resized(h))
	}
	return nil
}

// disconnected lists the External VMs that the host's agent should have and has not.
func (poller *Poller) disconnected(h *host) (vms []fleet.VM) {
	if h.externals == 0 {
		return nil
	}
	for name, changed := range h.vms {
		vm := poller.inv.vms[name]
		if vm.Hypervisor == fleet.External && !poller.inv.Work.isChanging(name) && h.report.Asked.After(changed) && h.report.CopyOf(name) == nil {
			vms = append(vms, vm)
		}
	}
	return vms
}

func (poller *Poller) pushKeyOf(host string) []byte {
	if poller.PushKey == nil {
		return nil
	}
	key := poller.PushKey(host)
	return key[:]
}
