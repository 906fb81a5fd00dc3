package pages

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Sampler follows how much a VM writes, by watching a few windows of its memory. It is
// far cheaper than a profile, and far coarser. It is not safe for concurrent use.
type Sampler struct {
	windows []memory.Span
	grain   fleet.Bytes

	primed  bool   // the windows have been protected
	hit     []int  // the windows that the last sample found written
	seen    []bool // for each sampled page, whether it was ever found written
	reached int    // how many were
	runs    []memory.Span
}

// A Harvester finds a span's written pages and protects them, as [memory.Tracker.Harvest]
// does. While a VM is being sent, only [Sender.Defer] may be used.
type Harvester func(span memory.Span, runs []memory.Span) ([]memory.Span, error)

// NewHistorySampler returns a sampler that is cheap enough to run for all of a VM's life.
func NewHistorySampler(size fleet.Bytes) *Sampler {
	return newSampler(size, historyWindows, historyFraction)
}

// NewMoveSampler returns a sampler that is fine enough to see a burst begin or end at once.
func NewMoveSampler(size fleet.Bytes) *Sampler { return newSampler(size, moveWindows, moveFraction) }

func newSampler(size fleet.Bytes, windows, fraction int) *Sampler {
	pages := int(size / page)
	stride := max(pages/windows, 1)
	width := min(max(stride/fraction, fewestSampledPages/windows), stride)
	s := &Sampler{}
	for first := (stride - width) / 2; first+width <= pages && len(s.windows) < windows; first += stride {
		s.windows = append(s.windows, memory.Span{First: first, End: first + width})
	}
	s.seen = make([]bool, len(s.windows)*width)
	s.grain = size / fleet.Bytes(max(len(s.seen), 1))
	return s
}

// Sample estimates how much distinct memory the VM has written since the last call. The
// first call, and the first after Interrupt, only protect the windows, and are not valid.
func (s *Sampler) Sample(harvest Harvester) (written fleet.Bytes, valid bool, err error) {
	valid, s.primed = s.primed, false
	var hit []int
	for i, window := range s.windows {
		if s.runs, err = harvest(window, s.runs[:0]); err != nil {
			return 0, false, err
		}
		if !valid || len(s.runs) == 0 {
			continue
		}
		hit = append(hit, i)
		for index := range memory.PagesOf(s.runs) {
			written += s.grain
			if seen := &s.seen[i*window.Len()+index-window.First]; !*seen {
				*seen, s.reached = true, s.reached+1
			}
		}
	}
	// A steady writer that sweeps a large memory crosses a window now and then. That is no burst.
	if len(hit) == 1 && !slices.Contains(s.hit, hit[0]) {
		written = s.grain
	}
	s.primed, s.hit = true, hit
	return written, valid, nil
}

// Interrupt notes that something else may have protected the windows since the last sample.
func (s *Sampler) Interrupt() { s.primed = false }

// Grain is the memory that one sampled page stands for.
func (s *Sampler) Grain() fleet.Bytes { return s.grain }

// Reach estimates how much distinct memory the VM has written in all the samples together.
func (s *Sampler) Reach() fleet.Bytes { return fleet.Bytes(s.reached) * s.grain }
