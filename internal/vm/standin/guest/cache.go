package guest

import (
	"io"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is the guest's cache of its disk. The guest takes numbered steps: it fills each line of the cache with one
// read, then overwrites some pages of each line, and from then on does both again to one line at a time.

// ReadSize is how much the guest reads at once.
const ReadSize = piecesPerRead * pieceSize

const pieceSize = piecePages * fleet.PageSize

type cache struct {
	pieces  int // of all memory
	lines   int // each holds one read
	extents int // of the disk, each of one read
}

func newCache(fill fleet.Fill, memory fleet.Bytes) cache {
	pieces := int((memory - fleet.PageSize) / pieceSize)
	lines := min(int(math.Round(fill.Disk*float64(memory/ReadSize))), pieces/piecesPerRead)
	return cache{pieces, lines, int(math.Ceil(diskPerCache * float64(lines)))}
}

func (c cache) identifierLength() int {
	if c.lines > 0 {
		return identifierWithDisk
	}
	return plainIdentifier
}

// DiskSize is that of the disk which a guest needs.
func DiskSize(fill fleet.Fill, memory fleet.Bytes) fleet.Bytes {
	return fleet.Bytes(newCache(fill, memory).extents) * ReadSize
}

// WriteDisk writes the contents of a guest's disk, which are its own.
func WriteDisk(to io.Writer, name string, w fleet.Workload, memory fleet.Bytes) error {
	c, r := newCache(w.Fill, memory), random(mix(seedOf(name, w), forDisk))
	extent := make([]byte, ReadSize)
	for range c.extents {
		writeText(extent, &r, c.identifierLength())
		if _, err := to.Write(extent); err != nil {
			return err
		}
	}
	return nil
}

// piece is the place in memory of one piece of a line.
func (g *Guest) piece(line, i int) int {
	return shuffle(line*piecesPerRead+i, g.cache.pieces, mix(g.seed, forCache))
}

func (g *Guest) cachedPieces() []bool {
	cached := make([]bool, g.cache.pieces+1)
	for line := range g.cache.lines {
		for i := range piecesPerRead {
			cached[g.piece(line, i)] = true
		}
	}
	return cached
}

func (g *Guest) isWarm() bool { return int(g.state.diskSteps.Load()) >= 2*g.cache.lines }

// A DiskStep is what the guest does next with its cache.
type DiskStep struct {
	Due    time.Duration // by the guest's clock
	Reads  bool          // or else it overwrites some pages
	Offset int64
	Into   [piecesPerRead][]byte

	number int
	pieces [piecesPerRead]int
}

// NextDiskStep is only for a guest whose DiskSize is not zero.
func (g *Guest) NextDiskStep() DiskStep {
	c, n := g.cache, int(g.state.diskSteps.Load())
	step, read := DiskStep{Due: firmwareTime, Reads: n < c.lines, number: n}, n%c.lines
	if later := n - 2*c.lines; later >= 0 {
		step.Due += time.Duration(later/2+1) * (cacheLifetime / time.Duration(c.lines))
		step.Reads, read = later%2 == 0, c.lines+later/2
	}
	// The oldest line gives way to the extent that has been out of the cache for longest.
	step.Offset = int64(shuffle(read%c.extents, c.extents, mix(g.seed, forExtents))) * ReadSize
	for i := range step.Into {
		step.pieces[i] = g.piece(read%c.lines, i)
		step.Into[i] = g.data[step.pieces[i]*pieceSize:][:pieceSize]
	}
	return step
}

// Take takes a step, with the bytes that it has read if it reads. It may run beside the writers.
func (g *Guest) Take(step *DiskStep, read []byte) {
	r := random(mix(mix(g.seed, forCache), uint64(step.number)))
	for i := range piecesPerRead * piecePages {
		page := step.pieces[i/piecePages]*piecePages + i%piecePages
		if step.Reads {
			g.Arrival.BeforeWrite(1+page, g.page(page))
			copy(g.page(page), read[i*fleet.PageSize:])
		} else if r.below(overwrittenOneIn) == 0 {
			g.Arrival.BeforeWrite(1+page, g.page(page))
			writeText(g.page(page), &r, g.cache.identifierLength())
		}
	}
	g.state.diskSteps.Add(1)
}
