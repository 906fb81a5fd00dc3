package pages

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// Contents follows what a few hundred of a VM's pages hold, for as long as the VM runs on its
// host. That shows how fast a copy of the VM goes stale, over hours, and how well it compresses.
// It only reads, so it costs the VM no fault, and works during a move too. It is safe for
// concurrent use.
type Contents struct {
	region  memory.Region
	windows []memory.Span

	mu        sync.Mutex
	hasher    *keyed.Hasher
	began     time.Time // of the first sample
	age       time.Duration
	hashes    []uint64        // of each sampled block
	changedAt []time.Duration // the age at which each was last seen to have changed; zero if never
}

// NewContents has read nothing yet.
func NewContents(region memory.Region) *Contents {
	return &Contents{region: region, hasher: keyed.NewKeys().Patch.Hasher(), windows: scatterWindows(region, contentWindowPages)}
}

// scatterWindows picks a window at random in each of many equal parts of the memory. At even
// steps, they could all fall on the same field of some array.
func scatterWindows(region memory.Region, width int) (windows []memory.Span) {
	stride := width * max(region.Pages()/mostContentPages, leastContentStride)
	for part := 0; part+stride <= region.Pages(); part += stride {
		first := part + rand.IntN(stride-width+1)
		windows = append(windows, memory.Span{First: first, End: first + width})
	}
	return windows
}

// Sample notes which blocks have changed since the last sample.
func (c *Contents) Sample(now time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := c.began.IsZero()
	if first {
		c.began = now
		c.hashes = make([]uint64, len(c.windows)*contentWindowPages*blocksPerPage)
		c.changedAt = make([]time.Duration, len(c.hashes))
	}
	c.age = now.Sub(c.began)
	number := 0
	return c.read(c.windows, func(index int, data []byte) {
		for _, hash := range hashBlocks(c.hasher, uint32(index), data) {
			if hash != c.hashes[number] {
				c.hashes[number] = hash
				c.changedAt[number] = c.age
			}
			number++
		}
	})
}

func (c *Contents) read(windows []memory.Span, each func(index int, data []byte)) error {
	for _, window := range windows {
		if err := readPages(c.region, window, each); err != nil {
			return err
		}
	}
	return nil
}

// LongCurve says how much of the memory has changed within the last half minute, and within
// twice as long, and so on. It leaves out the first half of the samples, in which the VM may
// have been booting.
func (c *Contents) LongCurve() (curve []precopy.Point) {
	c.mu.Lock()
	defer c.mu.Unlock()
	longest := min(c.age/2, lastLongPoint)
	if longest < 2*firstLongPoint || len(c.changedAt) == 0 {
		return nil
	}
	// The last point is at the longest time that is known.
	within := longest
	for within >= 2*firstLongPoint {
		within /= 2
	}
	for ; within <= longest; within *= 2 {
		changed := 0
		for _, at := range c.changedAt {
			if at > c.age-within {
				changed++
			}
		}
		curve = append(curve, precopy.Point{Within: within, Written: c.region.Size * fleet.Bytes(changed) / fleet.Bytes(len(c.changedAt))})
	}
	return curve
}

// Ratio is how many times the memory that is not zeros shrinks under Zstd. That takes
// some milliseconds to measure. A memory that cannot be read does not shrink.
func (c *Contents) Ratio() float64 {
	var (
		sample           []byte
		nonZero, shrunk  float64
		compressiblePart bool
	)
	measure := func() {
		ratio := 1.0
		if compressiblePart {
			ratio = compress.Ratio(sample)
		}
		nonZero += float64(len(sample))
		shrunk += float64(len(sample)) / ratio
		sample = sample[:0]
		compressiblePart = false
	}
	err := c.read(scatterWindows(c.region, ratioWindowPages), func(_ int, data []byte) {
		if bytes.Equal(data, zeros[:]) {
			return
		}
		sample = append(sample, data...)
		compressiblePart = compressiblePart || !looksRandom(data)
		if len(sample) >= fullFrame {
			measure()
		}
	})
	measure()
	if err != nil {
		return 1
	}
	return min(max(nonZero/max(shrunk, 1), 1), MostRatio)
}
