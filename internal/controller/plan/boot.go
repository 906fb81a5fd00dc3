package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Boot is a VM that is to be created or started. It may go wherever a move could take it, and is
// refused for the same reasons. It sends nothing, so no link decides among the hosts.
type Boot struct {
	VM     fleet.Spec
	Within string   // the host or rack that it must go to; empty for any. A host overrides spread.
	Home   string   // the host that had it last, which is preferred
	AtHome bool     // it still takes room there
	Only   []string // if there are any, the only hosts that it may go to
	Avoid  []string // hosts that it may not go to

	ClingsToHome bool // even if that keeps failing

	ReservedOn string     // a host that keeps room for it already
	Reserved   fleet.Spec // as much as this takes
}

// A Site finds hosts for boots, and books each one's room.
type Site struct{ p *placer }

// Site returns a Site on which nothing is booked. It does not change the fleet.
func (f Fleet) Site() Site { return Site{newNetwork(f).placer()} }

// Place books the best host for a boot, or says why none will do.
func (s Site) Place(b Boot) (string, *Blocker) {
	hosts, blocker := s.hosts(b)
	if blocker != nil {
		return "", blocker
	}
	best := slices.MinFunc(hosts, func(x, y *node) int { return s.compare(&b, x, y) })
	best.book(&b.VM, 1)
	return best.Name, nil
}

// compare puts the better host for a boot first.
func (s Site) compare(b *Boot, x, y *node) int {
	return cmp.Or(
		trueFirst(x.seemsToRun(&b.VM), y.seemsToRun(&b.VM)),
		trueFirst(b.staysOn(x), b.staysOn(y)),
		cmp.Compare(x.Health, y.Health),
		trueFirst(x.Name == b.Home, y.Name == b.Home),
		trueFirst(!x.isLastResort(), !y.isLastResort()),
		trueFirst(!s.p.spoilsHole(b.VM.Memory, x), !s.p.spoilsHole(b.VM.Memory, y)),
		cmp.Compare(y.roomForMore(&b.VM), x.roomForMore(&b.VM)),
	)
}

// staysOn forgives the VM's own host one failure, which is often why the VM has to be started.
func (b *Boot) staysOn(n *node) bool {
	return n.Name == b.Home && (b.ClingsToHome || n.Health < Failing)
}

// Park books one of some open hosts for a VM that is stopped, and may be started there later. That is the
// best host that could boot it now. If none could, the VM still gets a host, since it takes no room yet.
func (s Site) Park(vm fleet.Spec, hosts []string) string {
	b, m := &Boot{VM: vm}, &Transfer{Job: &Job{}, VM: vm}
	best := slices.MinFunc(hosts, func(first, second string) int {
		x, y := s.p.node(first), s.p.node(second)
		return cmp.Or(
			trueFirst(s.p.stillGood(m, x), s.p.stillGood(m, y)),
			trueFirst(x.Memory >= vm.Memory, y.Memory >= vm.Memory),
			trueFirst(x.keepsApart(m), y.keepsApart(m)),
			s.compare(b, x, y),
		)
	})
	s.Book(vm, best)
	return best
}

// Book counts a VM as if it ran on a host.
func (s Site) Book(vm fleet.Spec, host string) {
	if n := s.p.nodes[host]; n != nil {
		n.book(&vm, 1)
	}
}

// Hosts names all the hosts that would do for a boot.
func (s Site) Hosts(b Boot) (names []string) {
	hosts, _ := s.hosts(b)
	for _, n := range hosts {
		names = append(names, n.Name)
	}
	return names
}

func (s Site) hosts(b Boot) ([]*node, *Blocker) {
	if home := s.p.nodes[b.Home]; home != nil && b.AtHome {
		home.book(&b.VM, -1)
		defer home.book(&b.VM, 1)
	}
	if kept := s.p.nodes[b.ReservedOn]; kept != nil {
		reserved := roomFor(&b.Reserved)
		if !b.AtHome { // a VM that has been shut down comes before the moves that only wait for room
			reserved.memory, reserved.vcpus = reserved.memory-min(kept.free, 0), reserved.vcpus-min(kept.freeVCPUs, 0)
		}
		kept.take(reserved, -1)
		defer kept.take(reserved, 1)
	}
	m := &Transfer{Job: &Job{}, VM: b.VM, Within: b.Within, Barred: map[string]string{}}
	if named := s.p.nodes[b.Within]; named != nil && (named.Cordoned || named.Down) {
		return nil, new(noneOpen(m, []*node{named}))
	} else if named != nil {
		m.VM.Policy.Spread, m.VM.Policy.SpreadRacks = false, false
	} else if !slices.ContainsFunc(s.p.candidates(m), (*node).Open) {
		return nil, new(noneOpen(m, s.p.candidates(m)))
	}
	for _, name := range b.Avoid {
		m.Barred[name] = Excluded
	}
	for _, n := range s.p.candidates(m) {
		if len(b.Only) > 0 && !slices.Contains(b.Only, n.Name) {
			m.Barred[n.Name] = "it has not shown that it has what the VM needs"
		}
	}
	if hosts := filter(s.p.candidates(m), func(n *node) bool { return s.p.stillGood(m, n) }); len(hosts) > 0 {
		return hosts, nil
	}
	return nil, new(s.p.explain(m, []*Transfer{m}))
}

// isBoot reports whether the transfer stands for a Boot, which has no source.
func (m *Transfer) isBoot() bool { return m.From == "" }

// seemsToRun reports whether the host seems to have the VM's accelerator, and a large enough MTU
// for its network. A host's report can be out of date, so this only ranks hosts. The host itself
// makes any refusal.
func (n *node) seemsToRun(vm *fleet.Spec) bool {
	mtu := vm.Network.OrDefault().MTU
	carries := n.LinkMTU == 0 || n.LinkMTU >= mtu+fleet.TunnelOverhead
	return carries && (vm.Guest.Accelerator != fleet.KVM || n.Accelerator == fleet.KVM)
}

// roomForMore is how many VMs like this one the host could take, by its memory and by its vCPUs.
func (n *node) roomForMore(vm *fleet.Spec) float64 {
	room := float64(n.free) / float64(max(vm.Memory, 1))
	if vm.Guest.CPUs > 0 {
		room = min(room, float64(n.freeVCPUs)/float64(vm.Guest.CPUs))
	}
	return room
}
