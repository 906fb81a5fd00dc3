package memory

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A block that one huge page maps can be protected whole. The VM then reads it as fast as before,
// pays one fault for all its writes to it, and a scan visits one entry in place of 512. In return,
// every page of the block counts as written after the first write. See journal/tracking-faults.md.

// KeepHuge has Protect leave huge pages whole, and reports whether this kernel tracks those. It must
// be called before the tracker is used.
func (t *Tracker) KeepHuge() bool {
	if testWholeBlocks() != nil {
		return false
	}
	t.whole = make([]atomic.Bool, len(t.watched))
	return true
}

// testWholeBlocks fails on a kernel that takes a written huge page for clean once that is unmapped.
var testWholeBlocks = sync.OnceValue(func() error { return tryAll(wholeBlockStories) })

// leaveWhole notes the huge pages of some registered blocks, and returns the other blocks.
func (t *Tracker) leaveWhole(s Span) (others []Span, err error) {
	huge, err := t.find(s, pageIsHuge, 0, nil)
	for _, run := range append(huge, Span{s.End, s.End}) {
		if s.First < run.First {
			others = append(others, Span{s.First, run.First})
		}
		for block := run.First / BlockPages; block < run.End/BlockPages; block++ {
			t.whole[block].Store(true)
		}
		s.First = run.End
	}
	return others, err
}

// Whole appends the blocks that a span touches, and that are still tracked whole.
func (t *Tracker) Whole(s Span, blocks []Span) []Span {
	for block := s.First / BlockPages; block < min(blocksFor(s.End), len(t.whole)); block++ {
		if !t.whole[block].Load() {
			continue
		}
		pages := t.region.blocks(block, block+1)
		if last := len(blocks) - 1; last >= 0 && blocks[last].End == pages.First {
			blocks[last].End = pages.End
		} else {
			blocks = append(blocks, pages)
		}
	}
	return blocks
}

// Split goes over to small pages in each whole block that lies inside one of the runs. That protects
// the block, and so erases the news of any write: the caller must read all of the runs afterwards.
func (t *Tracker) Split(runs []Span) error {
	for _, run := range runs {
		for block := blocksFor(run.First); block < min(run.End/BlockPages, len(t.whole)); block++ {
			if !t.whole[block].Swap(false) {
				continue
			}
			pages := t.region.blocks(block, block+1)
			t.pacer.Await()
			if err := t.region.writeProtect(pages, uffdProtect); err != nil {
				return err
			}
			t.region.mapProtected(pages)
			t.pacer.Protected(pages.Len())
		}
	}
	return nil
}

// mapProtected maps the pages of a huge page that has just been split, which has unmapped them all. The VM
// would otherwise fault on each page that it reads, and twice on each that it writes. Only speed depends on it.
func (r Region) mapProtected(s Span) {
	for s.Len() > 0 {
		mapped, err := r.mapExisting(s, uffdContinueProtected)
		if !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.EAGAIN) {
			return
		}
		s.First += mapped + 1 // the VM has been quicker to map that one
	}
}

// mapExisting maps pages that are no holes, and returns how many it has mapped.
func (r Region) mapExisting(s Span, mode uint64) (pages int, err error) {
	arg := struct {
		addresses
		mode   uint64
		mapped int64
	}{addresses: r.addresses(s), mode: mode}
	_, err = ioctl(r.Faults, ioctlUffdContinue, unsafe.Pointer(&arg))
	return int(max(arg.mapped, 0) / fleet.PageSize), err
}

var wholeBlockStories = []story{
	{"a whole block is written, and the kernel then unmaps it", keptWhole(func(ram View, _ *Tracker) error {
		return unix.Madvise(ram, unix.MADV_DONTNEED)
	}), []Span{wholeBlock}},

	{"a whole block is written, and harvested in part", keptWhole(func(_ View, tracker *Tracker) error {
		_, err := tracker.Harvest(Span{End: 100}, nil)
		return err
	}), []Span{{100, BlockPages}}},

	{"a whole block is split, and then written", keptWhole(func(ram View, tracker *Tracker) error {
		err := tracker.Split([]Span{wholeBlock})
		ram.Page(400)[0] += ram.Page(8)[0] + 1
		return err
	}), []Span{{400, 401}}},
}

// keptWhole begins a story with a write to a block that is protected whole.
func keptWhole(then func(View, *Tracker) error) func(View, *Tracker) error {
	return func(ram View, tracker *Tracker) error {
		tracker.whole = make([]atomic.Bool, 1)
		if err := tracker.Protect(wholeBlock); err != nil {
			return err
		}
		if !slices.Equal(tracker.Whole(wholeBlock, nil), []Span{wholeBlock}) {
			return errors.New("the kernel reports no huge page")
		}
		ram.Page(400)[0]++
		return then(ram, tracker)
	}
}
