//go:build !race

package handover

import (
	"hash/maphash"
	"iter"
)

// A graph numbers the states of an exploration, and keeps the steps between them. It holds each
// state once and has no pointers, so that tens of millions fit in memory.
type graph struct {
	worlds  chunked[world]
	parents []int32 // the state from which each was first reached

	seed  maphash.Seed
	table []int32 // a hash table with linear probing, of each state's number plus one

	edges    chunked[edge]
	lastInto []int32 // for each state, the index in edges of the latest step to it, or noEdge
}

// An edge is a step that needs no fault or new move.
type edge struct {
	from    int32
	earlier int32 // the previous edge into the same state
	needs   need
}

const noEdge = -1

func newGraph(first world) *graph {
	g := &graph{seed: maphash.MakeSeed(), table: make([]int32, 1<<10)}
	g.add(first, 0)
	return g
}

func (g *graph) size() int { return len(g.parents) }

func (g *graph) world(n int32) *world { return g.worlds.at(n) }

// add returns a state's number, which is the next one if the state is new.
func (g *graph) add(w world, parent int32) int32 {
	if 2*g.size() > len(g.table) {
		g.table = make([]int32, 2*len(g.table))
		for n := range int32(g.size()) {
			*g.slot(g.world(n)) = n + 1
		}
	}
	slot := g.slot(&w)
	if *slot == 0 {
		*slot = g.worlds.append(w) + 1
		g.parents = append(g.parents, parent)
		g.lastInto = append(g.lastInto, noEdge)
	}
	return *slot - 1
}

// slot is where the table has the state, or would have it.
func (g *graph) slot(w *world) *int32 {
	for hash := maphash.Comparable(g.seed, *w); ; hash++ {
		slot := &g.table[hash&uint64(len(g.table)-1)]
		if *slot == 0 || *g.world(*slot - 1) == *w {
			return slot
		}
	}
}

func (g *graph) link(from, to int32, needs need) {
	g.lastInto[to] = g.edges.append(edge{from, g.lastInto[to], needs})
}

func (g *graph) edgesInto(n int32) iter.Seq[edge] {
	return func(yield func(edge) bool) {
		for i := g.lastInto[n]; i != noEdge; i = g.edges.at(i).earlier {
			if !yield(*g.edges.at(i)) {
				return
			}
		}
	}
}

// A chunked list grows without being copied.
type chunked[T any] struct {
	chunks []*[chunkSize]T
	length int32
}

const chunkSize = 1 << 14

func (c *chunked[T]) at(i int32) *T { return &c.chunks[i/chunkSize][i%chunkSize] }

func (c *chunked[T]) append(value T) (index int32) {
	if c.length%chunkSize == 0 {
		c.chunks = append(c.chunks, new([chunkSize]T))
	}
	*c.at(c.length) = value
	c.length++
	return c.length - 1
}
