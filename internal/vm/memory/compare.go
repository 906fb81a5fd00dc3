package memory

import (
	"hash/maphash"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Comparer finds the pages that have changed by reading them again. Unlike a Tracker it
// costs the VM nothing, but its own cost grows with each page, and it overlooks a write that
// changes nothing. So it is for sampling, and never for copying. It is not safe for concurrent use.
type Comparer struct {
	region Region
	seed   maphash.Seed
	hashes map[int]uint64 // by page
	buffer []byte
}

// Compare returns a comparer that has seen no page yet.
func Compare(r Region) *Comparer {
	return &Comparer{region: r, seed: maphash.MakeSeed(), hashes: map[int]uint64{}, buffer: make([]byte, comparePiecePages*fleet.PageSize)}
}

// Changed appends to runs the span's pages that differ from when it last read them, or that it never has.
func (c *Comparer) Changed(s Span, runs []Span) ([]Span, error) { return c.compare(s, true, runs) }

// Protect remembers what a span holds now, in place of [Tracker.Protect].
func (c *Comparer) Protect(s Span) error {
	_, err := c.Changed(s, nil)
	return err
}

// Written appends the span's pages that differ from what Protect has remembered.
func (c *Comparer) Written(s Span, runs []Span) ([]Span, error) { return c.compare(s, false, runs) }

func (c *Comparer) compare(s Span, remember bool, runs []Span) ([]Span, error) {
	for piece := range s.Pieces(comparePiecePages) {
		contents := View(c.buffer[:piece.Len()*fleet.PageSize])
		if err := c.region.Read(piece.First, contents); err != nil {
			return runs, err
		}
		for page := piece.First; page < piece.End; page++ {
			hash := maphash.Bytes(c.seed, contents.Page(page-piece.First))
			if hash != c.hashes[page] {
				runs = append(runs, Span{page, page + 1})
			}
			if remember {
				c.hashes[page] = hash
			}
		}
	}
	return runs, nil
}
