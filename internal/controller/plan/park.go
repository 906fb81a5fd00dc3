package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Park books one of some open hosts for a VM that is stopped, and may be started there later. That is the
// best host that could boot it now. If none could, the VM still gets a host, since it takes no room yet.
func (s Site) Park(vm fleet.Spec, hosts []string) string {
	m := &Transfer{Job: &Job{}, VM: vm}
	nodes := make([]*node, len(hosts))
	for i, name := range hosts {
		nodes[i] = s.p.node(name)
	}
	best := slices.MinFunc(nodes, func(x, y *node) int {
		return cmp.Or(
			trueFirst(s.p.stillGood(m, x), s.p.stillGood(m, y)),
			trueFirst(x.Memory >= vm.Memory, y.Memory >= vm.Memory),
			trueFirst(x.keepsApart(m), y.keepsApart(m)),
			trueFirst(x.seemsToRun(&vm), y.seemsToRun(&vm)),
			cmp.Compare(x.Health, y.Health),
			trueFirst(!x.isLastResort(), !y.isLastResort()),
			cmp.Compare(y.roomForMore(&vm), x.roomForMore(&vm)),
		)
	})
	s.Book(vm, best.Name)
	return best.Name
}

// Book counts a VM as if it ran on a host.
func (s Site) Book(vm fleet.Spec, host string) {
	if n := s.p.nodes[host]; n != nil {
		n.book(&vm, 1)
	}
}
