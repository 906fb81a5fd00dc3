// Package pinning chooses the CPUs that a domain's pinned vCPUs get on its next host.
//
// The choice has the shape that the domain had: two of its CPUs share a core, or a NUMA node, on the
// new host exactly if they did on the old. The package does no I/O and reads no clock.
package pinning

import (
	"cmp"
	"slices"
)

// A CPU is one hardware thread of a host.
type CPU struct {
	ID   int `json:"id"`
	Core int `json:"core"` // the lowest ID among the threads of its core
	Node int `json:"node"`
}

// A Choice leads from the old host's CPUs and nodes to the new host's.
type Choice struct{ CPUs, Nodes map[int]int }

// SameShape reports whether the CPUs of the same IDs, on a host that has these, have the shape of had.
func SameShape(had, host []CPU) bool {
	var now []CPU
	for i, old := range had {
		at := slices.IndexFunc(host, func(c CPU) bool { return c.ID == old.ID })
		if at < 0 {
			return false
		}
		for j, other := range now {
			if (host[at].Core == other.Core) != (had[i].Core == had[j].Core) || (host[at].Node == other.Node) != (had[i].Node == had[j].Node) {
				return false
			}
		}
		now = append(now, host[at])
	}
	return true
}

// WholeCores returns those of the free CPUs whose cores have no other kind of thread.
func WholeCores(free, host []CPU) []CPU {
	used := map[int]bool{}
	for _, cpu := range host {
		used[cpu.Core] = used[cpu.Core] || !slices.Contains(free, cpu)
	}
	return slices.DeleteFunc(slices.Clone(free), func(c CPU) bool { return used[c.Core] })
}

// Choose reports false only if the free CPUs have no subset of the right shape. It takes the highest
// that fit, since a host keeps its own work on its lowest.
func Choose(had, free []CPU) (Choice, bool) {
	wanted, offered := nodesOf(had), nodesOf(free)
	takenBy := slices.Repeat([]int{-1}, len(offered))
	var place func(want int, tried []bool) bool // by augmenting paths
	place = func(want int, tried []bool) bool {
		for i, node := range offered {
			if tried[i] || wanted[want].fitInto(node) == nil {
				continue
			}
			if tried[i] = true; takenBy[i] < 0 || place(takenBy[i], tried) {
				takenBy[i] = want
				return true
			}
		}
		return false
	}
	for want := range wanted {
		if !place(want, make([]bool, len(offered))) {
			return Choice{}, false
		}
	}
	choice := Choice{map[int]int{}, map[int]int{}}
	for i, want := range takenBy {
		if want < 0 {
			continue
		}
		for j, threads := range wanted[want].fitInto(offered[i]) {
			for k, old := range wanted[want][j] {
				choice.CPUs[old.ID], choice.Nodes[old.Node] = threads[k].ID, threads[k].Node
			}
		}
	}
	return choice, true
}

type (
	core []CPU
	node []core // those with the fewest threads first
)

// nodesOf puts the nodes with the most cores first.
func nodesOf(cpus []CPU) (nodes []node) {
	sorted := slices.SortedFunc(slices.Values(cpus), func(a, b CPU) int { return cmp.Or(b.Node-a.Node, b.Core-a.Core, a.ID-b.ID) })
	for i, cpu := range sorted {
		if i == 0 || cpu.Node != sorted[i-1].Node {
			nodes = append(nodes, nil)
		}
		n := &nodes[len(nodes)-1]
		if len(*n) == 0 || cpu.Core != sorted[i-1].Core {
			*n = append(*n, nil)
		}
		(*n)[len(*n)-1] = append((*n)[len(*n)-1], cpu)
	}
	for _, n := range nodes {
		slices.SortStableFunc(n, func(a, b core) int { return len(a) - len(b) })
	}
	slices.SortStableFunc(nodes, func(a, b node) int { return len(b) - len(a) })
	return nodes
}

// fitInto returns the smallest core of the other node that each core can have, or nil if one can have none.
func (n node) fitInto(other node) (cores []core) {
	for _, threads := range other {
		if len(cores) < len(n) && len(threads) >= len(n[len(cores)]) {
			cores = append(cores, threads)
		}
	}
	if len(cores) < len(n) {
		return nil
	}
	return cores
}
