package guest

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A kind is what a page holds at boot.
type kind int

const (
	zero kind = iota
	text
	noise
)

// Boot gives memory, which must be all zeros, its first contents. Pages that
// stay zero, or are to be read from the disk, are not touched. Each run of the others is first passed to
// allocate, which can save a fault for each page.
func (g *Guest) Boot(allocate func([]byte)) {
	for i := range g.state.writers {
		g.state.writers[i].random = random(mix(mix(g.seed, forWriters), uint64(i)))
	}
	cached := g.cachedPieces()
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(1+g.pages()/pagesPerWorker, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for {
				first := int(next.Add(fillChunk)) - fillChunk
				if first >= g.pages() {
					return
				}
				g.fill(first, min(first+fillChunk, g.pages()), cached, allocate)
			}
		})
	}
	workers.Wait()
}

func (g *Guest) fill(first, end int, cached []bool, allocate func([]byte)) {
	for first < end {
		hole := first
		for hole < end && !cached[hole/piecePages] && g.kind(hole) != zero {
			hole++
		}
		if hole > first {
			allocate(g.data[first*fleet.PageSize : hole*fleet.PageSize])
		}
		for i := first; i < hole; i++ {
			r := random(mix(mix(g.seed, forContents), uint64(i)))
			if g.kind(i) == text {
				writeText(g.page(i), &r, g.cache.identifierLength())
			} else {
				r.fill(g.page(i))
			}
		}
		first = hole + 1
	}
}

// kind deals the kinds out in exactly their shares, scattered over memory.
func (g *Guest) kind(page int) kind {
	fill := g.workload.Fill
	if fill == (fleet.Fill{}) {
		return noise
	}
	n := g.pages()
	switch place := float64(shuffle(page, n, mix(g.seed, forKinds))) * (1 - fill.Disk); { // the cache takes as much of each
	case place < math.Round(fill.Zero*float64(n)):
		return zero
	case place < math.Round((fill.Zero+fill.Text)*float64(n)):
		return text
	}
	return noise
}

var phrases = [...]string{
	"accepted a connection from ", "no such row in the table ", "wrote the checkpoint ", "queued the invoice of ",
	"the session expired for ", "looked up the customer ", "shipped the order ", "found in the cache ",
}

// writeText writes a log: stock phrases, each with an identifier whose length
// sets how well the page compresses.
func writeText(page []byte, r *random, identifierLength int) {
	const digits = "0123456789abcdefghijklmnopqrstuv"
	for len(page) > 0 {
		page = page[copy(page, phrases[r.below(len(phrases))]):]
		var room [32]byte
		line := append(room[:identifierLength], '\n')
		r.fill(line[:len(line)-1])
		for i, b := range line[:len(line)-1] {
			line[i] = digits[int(b)%len(digits)]
		}
		page = page[copy(page, line):]
	}
}
