package domains

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file knows who runs a domain by hand, or has been lent its claim in order to.
//
// A loan is in the ledger before its start may go on. It ends only when its host answers and lists
// neither the start nor the domain, or is fenced. So a later leader honours it even if that host is silent.

const loanPrefix = "loan/"

// A runner is one domain of one host.
type runner struct {
	Host string `json:"host"`
	Name string `json:"name"` // empty if nothing shows that the host has it
	UUID string `json:"uuid"`
}

type loans struct {
	writing sync.Mutex // held for each change, until the ledger has it

	mu   sync.Mutex
	byVM map[string]runner
}

func (l *loans) of(vm string) (runner, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	to, found := l.byVM[vm]
	return to, found
}

func (l *loans) set(vm string, to runner) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byVM[vm] = to; to == (runner{}) {
		delete(l.byVM, vm)
	}
}

func (m *Manager) loadLoans() error {
	documents, err := m.Ledger.Documents(m.Ctx, loanPrefix)
	for _, document := range documents {
		var to runner
		if json.Unmarshal(document.Value, &to) == nil {
			m.loans.set(strings.TrimPrefix(document.Key, loanPrefix), to)
		}
	}
	return err
}

// lend fails if another runner has the domain.
func (m *Manager) lend(ctx context.Context, vm fleet.VM, to runner) error {
	m.loans.writing.Lock()
	defer m.loans.writing.Unlock()
	if err := refuseFor(vm, m.runnersOf(vm), func(r runner) bool { return r.Host != to.Host || r.UUID != to.UUID }); err != nil {
		return err
	}
	m.loans.set(vm.Name, to)
	text, _ := json.Marshal(to) // of plain fields, so it cannot fail
	return m.Ledger.PutDocument(ctx, loanPrefix+vm.Name, text)
}

func (m *Manager) mayRun(r runner) bool {
	h, known := m.Fleet.Host(r.Host)
	if !h.Report.Answered() {
		return known && !m.isFenced(h)
	}
	return slices.ContainsFunc(h.Report.StartsByHand, func(s *agentv1.StartByHand) bool { return s.Uuid == r.UUID }) ||
		slices.ContainsFunc(h.Report.Unmanaged, func(d *agentv1.UnmanagedDomain) bool { return d.Uuid == r.UUID })
}

func (m *Manager) isFenced(h inventory.Host) bool { return m.Fleet.Vouching.IsFenced(h.Name) }

// endLoans deletes those that are over.
func (m *Manager) endLoans() {
	m.loans.writing.Lock()
	defer m.loans.writing.Unlock()
	m.loans.mu.Lock()
	all := maps.Clone(m.loans.byVM)
	m.loans.mu.Unlock()
	for vm, to := range fleet.InOrder(all) {
		if m.mayRun(to) {
			continue
		}
		if err := m.Ledger.PutDocument(m.Ctx, loanPrefix+vm, nil); err != nil {
			slog.Debug("cannot yet end the loan of a domain's claim", "vm", vm, "error", err)
			return
		}
		m.loans.set(vm, runner{})
	}
}

// runnersOf lists the domains that are the same VM as an adopted one, and that may be running without Ferry.
func (m *Manager) runnersOf(vm fleet.VM) (runners []runner) {
	if vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	if to, lent := m.loans.of(vm.Name); lent && m.mayRun(to) {
		runners = append(runners, to)
	}
	keys := m.Fleet.Domains.KeysOf(vm)
	isIt := func(domain *agentv1.UnmanagedDomain) bool { return inventory.IsSameVM(keys, domain) }
	for _, h := range m.Fleet.HostsWhere(func(h *inventory.Host) bool { return slices.ContainsFunc(h.Report.Unmanaged, isIt) }) {
		for _, domain := range h.Report.Unmanaged {
			if isIt(domain) && !m.isFenced(h) {
				runners = append(runners, runner{h.Name, domain.Name, domain.Uuid})
			}
		}
	}
	owner, _ := m.Fleet.Host(vm.Host)
	if slices.ContainsFunc(owner.Report.HeldDomains, func(d *agentv1.UnmanagedDomain) bool { return d.Uuid == vm.Domain.UUID && d.Migrated }) {
		for _, h := range m.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && !h.Report.Answered() }) {
			if !m.isFenced(h) && h.Name != vm.Host {
				runners = append(runners, runner{Host: h.Name, UUID: vm.Domain.UUID})
			}
		}
	}
	return runners
}

func refuseFor(vm fleet.VM, runners []runner, counts func(runner) bool) error {
	i := slices.IndexFunc(runners, counts)
	if i < 0 {
		return nil
	}
	r := runners[i]
	if r.Name == "" {
		return outcome.Refusef("virsh has migrated %s, perhaps to %s, which does not answer\n"+
			"  try: start that host's agent; or, if it is off, ferry host down %[2]s --fenced; or ferry vm adopt %[1]s where it runs", vm.Name, r.Host)
	}
	what, cure := vm.Name, fmt.Sprintf("ferry vm adopt %s --at %s", vm.Name, r.Host)
	if r.UUID != vm.Domain.UUID {
		what, cure = fmt.Sprintf("another domain that writes a disk of %s, %s,", vm.Name, r.Name), fmt.Sprintf("virsh shutdown %s on %s", r.Name, r.Host)
	}
	return outcome.Refusef("libvirt runs %s on %s\n  try: %s; or, if that host is off, ferry host down %[2]s --fenced", what, r.Host, cure)
}

// CheckLibvirtRunsNoCopy fails if the same VM has been started without Ferry, or is about to be. The domain itself may run on one host.
func (m *Manager) CheckLibvirtRunsNoCopy(vm fleet.VM, except string) error {
	return refuseFor(vm, m.runnersOf(vm), func(r runner) bool { return r.Host != except || r.UUID != vm.Domain.UUID })
}

// checkHasEnded is CheckLibvirtRunsNoCopy for the domain itself, whatever else writes its disks.
func (m *Manager) checkHasEnded(vm fleet.VM) error {
	return refuseFor(vm, m.runnersOf(vm), func(r runner) bool { return r.UUID == vm.Domain.UUID })
}
