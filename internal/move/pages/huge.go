package pages

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file gives the destination's copy huge pages, because allocating, mapping and freeing a
// small page costs several times as much as copying it.
//
// Before its first pass, the source names the blocks of its memory that have no holes. The
// destination gives each such block a huge page, just ahead of the channels, so the copy takes no
// more memory than the original. Only speed depends on this file. See
// journal/load-each-byte-once.md.

// announceFullBlocks tells the destination which blocks should get huge pages. It prefers the
// blocks with the fewest pages of zeros, because such pages are never sent, and the pause has to
// read them: see unsent.go.
func (s *Sender) announceFullBlocks() error {
	if s.mapped == nil || !s.channels[0].conn.Format().Has(format.HugePages) {
		return nil
	}
	allocated, err := s.region.Allocated()
	if err != nil {
		return err
	}
	found := make([][]fullBlock, len(s.channels))
	began := time.Now()
	err = s.eachChannel(func(c *channelSender) error {
		return c.eachStripe(func(stripe memory.Span) error {
			if time.Since(began) > longestFullBlockSearch {
				return nil
			}
			for block := range stripe.Pieces(memory.BlockPages) {
				if block.Len() == memory.BlockPages && (allocated == s.region.Size || s.region.IsFull(block)) {
					found[c.number] = append(found[c.number], fullBlock{block.First / memory.BlockPages, c.countZeros(block)})
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	full := newPageSet(s.whole.End / memory.BlockPages)
	for _, block := range withFewestZeros(slices.Concat(found...), len(s.channels)*zerosPerChannel) {
		full.add(onePage(block.number))
	}
	var bounds []uint32
	for _, blocks := range full.take(memory.Span{End: s.whole.End / memory.BlockPages}, nil) {
		bounds = append(bounds, uint32(blocks.First*memory.BlockPages), uint32(blocks.End*memory.BlockPages))
	}
	for some := range slices.Chunk(bounds, maxAsked) {
		if err := s.channels[0].ask(fullBlocksRequest, some, nil); err != nil {
			return err
		}
	}
	return nil
}

// A fullBlock is a block without holes, and how many of its pages are zeros.
type fullBlock struct{ number, zeros int }

// withFewestZeros returns the blocks with the fewest pages of zeros, as long as those pages total
// no more than allowed.
func withFewestZeros(blocks []fullBlock, allowed int) []fullBlock {
	slices.SortFunc(blocks, func(a, b fullBlock) int { return a.zeros - b.zeros })
	for i, block := range blocks {
		if allowed -= block.zeros; allowed < 0 || block.zeros > mostZerosPerBlock {
			return blocks[:i]
		}
	}
	return blocks
}

// countZeros counts a block's pages of zeros, but stops counting above mostZerosPerBlock. It is
// cheap, because comparing a page ends at the first byte that is not zero.
func (c *channelSender) countZeros(block memory.Span) (count int) {
	err := readPages(c.source, block, func(_ int, data []byte) {
		if count <= mostZerosPerBlock && bytes.Equal(data, zeros[:]) {
			count++
		}
	})
	if err != nil {
		return block.Len()
	}
	return count
}

// expectFullBlocks starts to allocate huge pages for a fullBlocksRequest. bounds has the first and
// end page of each run of blocks.
func (m *stagedCopy) expectFullBlocks(bounds []uint32, channels int) error {
	sink, isMemory := m.sink.(*MemorySink)
	if !isMemory || len(bounds)%2 != 0 || !slices.IsSorted(bounds) {
		return errors.New("the source's list of full blocks is out of order, or is not for a VM's memory")
	}
	for pair := range slices.Chunk(bounds, 2) {
		sink.huge.full.add(memory.Span{First: int(pair[0]) / memory.BlockPages, End: int(pair[1]) / memory.BlockPages})
	}
	sink.huge.lead.Store(int64(channels * groupsAheadPerChannel))
	sink.huge.begin(0)
	return nil
}

// A hugeAllocator allocates a MemorySink's huge pages, a group of blocks at a time. Each group has a
// goroutine, because the kernel makes each allocation wait for the other cores.
type hugeAllocator struct {
	full     *pageSet // of blocks
	allocate func(memory.Span) (any bool)
	lead     atomic.Int64 // how many groups are begun ahead of a channel; zero until the source names blocks
	groups   []group
	failures atomic.Int64 // in a row

	mu      sync.Mutex // held to begin a group, or to stop
	stopped atomic.Bool
	running sync.WaitGroup
}

type group struct {
	done    chan struct{} // nil until the group is begun
	reached atomic.Bool   // a channel has waited for it
}

func newHugeAllocator(pages int, allocate func(memory.Span) bool) *hugeAllocator {
	blocks := pages/memory.BlockPages/blocksPerGroup*blocksPerGroup + blocksPerGroup
	return &hugeAllocator{full: newPageSet(blocks), allocate: allocate, groups: make([]group, blocks/blocksPerGroup)}
}

// begin starts on a group and those after it. It returns that group's done.
func (h *hugeAllocator) begin(first int) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	for number := first; number < min(first+int(h.lead.Load()), len(h.groups)) && !h.stopped.Load(); number++ {
		if h.groups[number].done == nil {
			done := make(chan struct{})
			h.groups[number].done = done
			h.running.Go(func() {
				defer close(done)
				h.allocateGroup(number)
			})
		}
	}
	return h.groups[first].done
}

func (h *hugeAllocator) allocateGroup(number int) {
	for _, blocks := range h.full.take(memory.Span{First: number * blocksPerGroup, End: (number + 1) * blocksPerGroup}, nil) {
		if h.allocate(memory.Span{First: blocks.First * memory.BlockPages, End: blocks.End * memory.BlockPages}) {
			h.failures.Store(0)
		} else if h.failures.Add(1) >= maxHugeFailures {
			h.stopped.Store(true)
		}
	}
}

// await returns once a page has its huge page, or is not going to get one in time. A channel may
// store into a block during its allocation, so a slow kernel never holds a move up for long.
func (h *hugeAllocator) await(index int) {
	number := index / memory.BlockPages / blocksPerGroup
	if h.lead.Load() == 0 || h.stopped.Load() || h.groups[number].reached.Load() {
		return
	}
	if done := h.begin(number); done != nil {
		select {
		case <-done:
		case <-time.After(longestHugeWait):
			h.stopped.Store(true)
		}
	}
	h.groups[number].reached.Store(true)
}

// stop returns once no allocation is under way, and none can begin.
func (h *hugeAllocator) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped.Store(true)
	h.running.Wait()
}
