// Package domains keeps each libvirt domain's definition in the ledger, as its host last reported it,
// and finds the definition that a domain may boot from.
//
// libvirt could start a domain on any host that has its definition. So a host holds a domain, which
// stops libvirt from starting it, after the host has booted and before the domain boots elsewhere.
// The hold lasts until the leader confirms that the domain is still the host's.
package domains

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// A Manager looks after the domains during one term. It is safe for concurrent use.
type Manager struct {
	*leader.Term
	proof   *proof.Prover
	survey  *disksurvey.Survey
	hasGoal func(vm string) bool

	index storedIndex
	loans loans

	shown struct {
		sync.Mutex
		latest map[string]int64 // by domain: the last request whose answer was to be stored
	}
}

// New returns a Manager. hasGoal reports whether a command is at work on a VM.
func New(t *leader.Term, prover *proof.Prover, survey *disksurvey.Survey, hasGoal func(vm string) bool) *Manager {
	m := &Manager{Term: t, proof: prover, survey: survey, hasGoal: hasGoal}
	m.shown.latest, m.loans.byVM = map[string]int64{}, map[string]runner{}
	m.index.head, m.index.unsaved = claim.Head{}, map[string]bool{}
	return m
}

// Forget takes a deleted domain out of the index, and keeps any answer that is on its way from being stored.
func (m *Manager) Forget(ctx context.Context, name string) {
	m.shown.Lock()
	delete(m.shown.latest, name)
	m.shown.Unlock()
	_ = m.storeKeys(ctx, name, nil) // or else keepIndexing does
}

// KeepDefinitions saves the definitions that have changed, and confirms the held domains that are
// still their hosts'. It returns when the term ends.
func (m *Manager) KeepDefinitions() {
	var visits sync.WaitGroup
	defer visits.Wait()
	visits.Go(m.keepFindingUnsaved)
	visits.Go(m.keepIndexing)
	visits.Go(m.keepAnsweringStarts)
	var busy sync.Map
	slots := make(chan struct{}, leader.HostsAskedAtOnce)
	hasNews := func(h *inventory.Host) bool {
		return len(h.Report.UnsavedDefinitions)+len(h.Report.HeldDomains) > 0 && h.Report.Answered()
	}
	for wait.For(m.Ctx, definitionsInterval) {
		for _, h := range m.Fleet.HostsWhere(hasNews) {
			if _, taken := busy.LoadOrStore(h.Name, true); taken {
				continue
			}
			visits.Go(func() {
				defer busy.Delete(h.Name)
				slots <- struct{}{}
				err := m.visit(h)
				<-slots
				if wait.For(m.Ctx, revisitInterval) && err != nil {
					slog.Debug("cannot yet save or confirm all of a host's domains", "host", h.Name, "error", err)
				}
			})
		}
	}
}

func (m *Manager) visit(h inventory.Host) (err error) {
	each := func(do func(context.Context) error) {
		ctx, cancel := context.WithTimeout(m.Ctx, leader.FollowRestartTimeout)
		defer cancel()
		if now, _ := m.Fleet.Host(h.Name); now.Report.Answered() {
			err = errors.Join(err, do(ctx))
		}
	}
	for _, held := range h.Report.HeldDomains {
		each(func(ctx context.Context) error { return m.confirmDomain(ctx, h.Name, held) })
	}
	for _, name := range h.Report.UnsavedDefinitions {
		if vm, _ := m.Fleet.VM(name); vm.Host == h.Name && vm.Hypervisor == fleet.Libvirt {
			each(func(ctx context.Context) error { _, err := m.saveDefinition(ctx, vm); return err })
		}
	}
	return err
}

// confirmDomain lets a host start a held domain, if the guards of a boot there pass.
func (m *Manager) confirmDomain(ctx context.Context, host string, held *agentv1.UnmanagedDomain) (err error) {
	term := m.Fleet.Term() // first, so that the requests of any later goal overtake this one
	vm, _ := m.Fleet.VM(held.Name)
	switch {
	case m.hasGoal(held.Name):
		return nil
	case vm.Domain.UUID != held.Uuid:
		_, err = m.proof.FindGapInLedger(ctx, "the name "+held.Name)
	case vm.Host != host || vm.Move.UnderWay():
		return nil
	default:
		err = cmp.Or(m.proof.CheckRunsNowhereElse(ctx, vm, false), m.proof.CheckHostIsLatest(ctx, vm), m.CheckLibvirtRunsNoCopy(vm, host))
		if err == nil {
			err = m.survey.CheckMayConfirm(ctx, vm)
		}
	}
	if err == nil {
		_, err = m.Fleet.AgentOf(host).ConfirmDomain(ctx, connect.NewRequest(&agentv1.ConfirmDomainRequest{Vm: held.Name, Term: term}))
	}
	return err
}

// saveDefinition gets a domain's definition from its host, and stores it. It returns nil if the host has none.
func (m *Manager) saveDefinition(ctx context.Context, vm fleet.VM) (*agentv1.Definition, error) {
	shown, err := m.askAndSave(ctx, vm, &agentv1.ShowDefinitionRequest{})
	return shown.GetDefinition(), err
}

// askAndSave is saveDefinition with any request, and returns the host's whole answer.
func (m *Manager) askAndSave(ctx context.Context, vm fleet.VM, request *agentv1.ShowDefinitionRequest) (*agentv1.ShowDefinitionResponse, error) {
	incarnation, agent := m.Fleet.Incarnation(), m.Fleet.AgentOf(vm.Host)
	request.Vm, request.Term = vm.Name, m.Fleet.Term()
	stored, errStored := m.storedDefinition(ctx, vm)
	if stored.GetHost() != vm.Host {
		request.Predecessor = stored.GetPacked()
	}
	shown, err := agent.ShowDefinition(ctx, connect.NewRequest(request))
	if err == nil && shown.Msg.Definition == nil && !m.Fleet.History.Recovery().Recovering() {
		if errStored != nil {
			return nil, errStored
		}
		if request.Adopt = !slices.Contains(stored.GetHeirs(), vm.Host); request.Adopt { // an heir's would be from before it got the domain
			shown, err = agent.ShowDefinition(ctx, connect.NewRequest(request))
		}
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, outcome.Refusef("the agent of %s is too old to have its domains booted by Ferry\n  try: upgrade that agent, or use virsh", vm.Host)
	} else if err != nil {
		return nil, outcome.FromAgent("read the definition of "+vm.Name, vm.Host, err)
	}
	if definition := shown.Msg.Definition; definition != nil {
		definition.Host, definition.Heirs = vm.Host, nil
		if err = errStored; err == nil { // or else it would replace a history that its host has not had
			err = m.storeDefinition(ctx, vm, definition, request.Term.GetRequest())
		}
	} else if shown.Msg.Undefined {
		err = m.noteUndefined(ctx, vm, request.Term.GetRequest())
	}
	if err == nil { // if this fails, the host offers the definition again
		_, _ = agent.NoteDefinitionSaved(ctx, connect.NewRequest(&agentv1.NoteDefinitionSavedRequest{Vm: vm.Name, Version: shown.Msg.Version, Incarnation: incarnation}))
	}
	return shown.Msg, err
}

// SaveArrival stores the definition of a domain that has just started on a host, or moved there. If that
// fails, KeepDefinitions does it later.
func (m *Manager) SaveArrival(ctx context.Context, vm fleet.VM) {
	if vm.Hypervisor == fleet.Libvirt {
		ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
		defer cancel()
		_, _ = m.saveDefinition(ctx, vm)
	}
}
