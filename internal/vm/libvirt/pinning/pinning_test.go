package pinning

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func newHost(nodes, cores, threads int) (cpus []CPU) {
	for id := range nodes * cores * threads {
		core := id % (nodes * cores)
		cpus = append(cpus, CPU{id, core, core / cores})
	}
	return cpus
}

// canPlace tries every way to give the CPUs after those placed a free one.
func canPlace(had, placed, free []CPU) bool {
	for i := range placed {
		for j := range i {
			if placed[i] == placed[j] || (placed[i].Core == placed[j].Core) != (had[i].Core == had[j].Core) || (placed[i].Node == placed[j].Node) != (had[i].Node == had[j].Node) {
				return false
			}
		}
	}
	return len(placed) == len(had) || slices.ContainsFunc(free, func(next CPU) bool { return canPlace(had, append(placed, next), free) })
}

func TestAChoiceKeepsTheShapeAndIsFoundIfThereIsOne(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func(most int) []CPU {
			cpus := newHost(1+random.IntN(3), 1+random.IntN(3), 1+random.IntN(2))
			random.Shuffle(len(cpus), func(i, j int) { cpus[i], cpus[j] = cpus[j], cpus[i] })
			return cpus[:min(len(cpus), 1+random.IntN(most))]
		}
		had, free := some(5), some(12)
		choice, found := Choose(had, free)
		if outcomes[found]++; found != canPlace(had, nil, free) {
			t.Fatalf("seed %d: found a place for %v among %v: %v", seed, had, free, found)
		}
		var placed []CPU
		for _, old := range had {
			if i := slices.IndexFunc(free, func(c CPU) bool { return c.ID == choice.CPUs[old.ID] && c.Node == choice.Nodes[old.Node] }); i >= 0 {
				placed = append(placed, free[i])
			}
		}
		if found && !canPlace(had, placed, nil) {
			t.Fatalf("seed %d: %v got %v among %v", seed, had, choice, free)
		}
	}
	if outcomes[true] < 200 || outcomes[false] < 200 {
		t.Error("the cases are one-sided:", outcomes)
	}
}

func TestTheSameNumbersCanHaveAnotherShape(t *testing.T) {
	siblings := []CPU{{0, 0, 0}, {4, 0, 0}}
	if !SameShape(siblings, newHost(1, 4, 2)) || SameShape(siblings, newHost(1, 8, 2)) || SameShape(siblings, newHost(1, 2, 2)) {
		t.Error("0 and 4 are one core only on a host of four cores")
	}
}

func TestACoreIsWholeOnlyIfAllItsThreadsAreFree(t *testing.T) {
	host := newHost(1, 2, 2)
	if whole := WholeCores(host[1:], host); !slices.Equal(whole, []CPU{host[1], host[3]}) {
		t.Error("the whole cores have", whole)
	}
}
