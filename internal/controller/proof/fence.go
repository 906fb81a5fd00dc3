package proof

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file checks an operator's word that a host is powered off. With a fence agent, the word needs
// the status "off". Without one, it stands unless the host answers.
//
// Every command that takes --fenced comes here before it changes anything. One moment
// without power is enough: it ends the host's VMs, and none starts there again without a leader.

// CheckPoweredOff fails if any of these hosts answers, or the fence agent does not report it as off.
func (p *Prover) CheckPoweredOff(ctx context.Context, names ...string) error {
	if err := p.CheckSilent(ctx, names...); err != nil {
		return err
	}
	return p.CheckPowerSwitches(ctx, p.withAgents(names), p.Fleet.Vouching.IsFenced)
}

func (p *Prover) withAgents(names []string) []inventory.Host {
	return p.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && slices.Contains(names, h.Name) })
}

// CheckSilent fails if the agent or the kernel of any of these hosts answers.
func (p *Prover) CheckSilent(ctx context.Context, names ...string) error {
	p.Fleet.Poller.Ask(ctx, names...)
	hosts := p.withAgents(names)
	for _, h := range hosts {
		if h.Report.Answered() {
			return outcome.Refusef("%s is not powered off: its agent answers\n  try: power it off; or ferry drain %[1]s, which moves its VMs while they run", h.Name)
		}
	}
	return p.CheckNoKernelAnswers(ctx, hosts...)
}

// CheckFenceOf is for --fenced on a command that names VMs or groups. The flag then speaks of each host
// that may be running one of them, and is silent or declared down.
func (p *Prover) CheckFenceOf(ctx context.Context, names ...string) error {
	return p.checkFence(ctx, p.scopeOf(names, ""))
}

// CheckFenceOfRecovery is CheckFenceOf for a flag that also speaks of the destination of the VM's open move.
func (p *Prover) CheckFenceOfRecovery(ctx context.Context, name string) error {
	if vm, _ := p.Fleet.VM(name); vm.Move.UnderWay() {
		return p.checkFence(ctx, p.scopeOf([]string{name}, vm.Move.To))
	}
	return p.CheckFenceOf(ctx, name)
}

// CheckFenceStillCovers is for the step that relies on CheckFenceOf, and comes after that step has looked at the
// hosts. It probes any of the VM's hosts that has fallen silent since.
func (p *Prover) CheckFenceStillCovers(ctx context.Context, vm fleet.VM) error {
	scope := fenceScope{held: map[string][]string{}}
	p.addToScope(&scope, vm)
	return p.checkSilences(ctx, scope, &p.provenSilences)
}

// A fenceScope says which hosts --fenced speaks of.
type fenceScope struct {
	held           map[string][]string // the VMs, by host
	mayRunAnywhere bool
	destination    string // of a move that is to be given up
}

func (p *Prover) scopeOf(names []string, destination string) fenceScope {
	scope := fenceScope{held: map[string][]string{}, destination: destination}
	for _, name := range names {
		vms, _ := p.Fleet.Lookup.VMsNamed([]string{name})          // the command itself reports a name that it cannot use
		if vm, known := p.Fleet.VM(name); known && len(vms) == 0 { // a group has the name too, and some calls name only VMs
			vms = append(vms, vm)
		}
		for _, vm := range vms {
			p.addToScope(&scope, vm)
		}
	}
	return scope
}

func (p *Prover) addToScope(scope *fenceScope, vm fleet.VM) {
	_, mayAlsoRun := p.Fleet.Vouching.MayAlsoRun(vm)
	scope.mayRunAnywhere = scope.mayRunAnywhere || mayAlsoRun
	for _, host := range inventory.Holders(vm) {
		scope.held[host] = append(scope.held[host], vm.Name)
	}
}

// checkFence relies on no earlier command's proof.
func (p *Prover) checkFence(ctx context.Context, scope fenceScope) error {
	p.Fleet.Poller.Ask(ctx, slices.Sorted(maps.Keys(scope.held))...)
	return p.checkSilences(ctx, scope, new(silences))
}

// silences has, by host, the beginning of the silence in which it was found to have no power. It is safe for concurrent use.
type silences struct{ sync.Map }

func (s *silences) add(h inventory.Host) { s.Store(h.Name, h.Report.Failing) }

func (s *silences) has(h inventory.Host) bool {
	since, found := s.Load(h.Name)
	return found && since.(time.Time).Equal(h.Report.Failing)
}

// checkSilences probes the scope's silent hosts, but for those whose silence is proven already.
func (p *Prover) checkSilences(ctx context.Context, scope fenceScope, proven *silences) error {
	for { // probes take seconds, in which another host may fall silent
		var silent []inventory.Host
		for _, h := range p.Fleet.HostsWhere(func(h *inventory.Host) bool {
			return h.HasAgent() && (scope.held[h.Name] != nil || scope.mayRunAnywhere && !h.Vouched)
		}) {
			if !h.Report.Answered() {
				if !proven.has(h) {
					silent = append(silent, h)
				}
				continue
			}
			// If one of these missed its next poll, the command would take it for powered off.
			held := slices.IndexFunc(scope.held[h.Name], func(vm string) bool { return h.Report.CopyOf(vm) != nil })
			if held >= 0 && h.Name == scope.destination {
				return outcome.Refusef("%s still holds a copy of %s, and its agent answers\n  try: restore the network between the move's hosts and the store, and the move finishes by itself", h.Name, scope.held[h.Name][held])
			} else if h.Down && (held >= 0 || scope.mayRunAnywhere && !h.Vouched) {
				return outcome.Refusef("%s is not powered off: its agent answers\n  try: power it off; or ferry host up %[1]s", h.Name)
			}
		}
		if err := p.checkHostsHaveNoPower(ctx, silent); err != nil || len(silent) == 0 {
			return err
		}
		for _, h := range silent {
			proven.add(h)
			p.provenSilences.add(h)
		}
	}
}

// CheckNoKernelAnswers fails if a machine answers at the address of any of these hosts, or if nothing shows that none would.
func (p *Prover) CheckNoKernelAnswers(ctx context.Context, hosts ...inventory.Host) error {
	switch alive, witness, err := p.FindLiveKernel(ctx, hosts); {
	case witness != "":
		return outcome.Refusef(`%s is not powered off: its kernel answers %s at %s, so its VMs may still be running
  try: start the agent of %[1]s, which takes its VMs over; or power %[1]s off, and repeat this command
  If another machine has taken that address, disconnect that machine first.`, alive.Name, witness, alive.Addr)
	case err != nil && ctx.Err() == nil:
		if p.FenceAgent != nil && p.CheckPowerSwitches(ctx, hosts, func(string) bool { return false }) == nil {
			return nil // the status off is proof by itself
		}
		return outcome.Refusef("Ferry cannot tell whether %s is powered off: %v\n  try: repeat this command; if one host's probes keep failing, run ferry doctor there", hosts[0].Name, err)
	}
	return ctx.Err()
}
