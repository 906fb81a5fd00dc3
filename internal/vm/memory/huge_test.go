package memory

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A wholeCopy follows a guest whose huge pages are kept whole. On a machine that cannot track those, it follows small pages.
type wholeCopy struct {
	guest
	tracker *Tracker
	copied  View
	kept    bool
}

func newWholeCopy(t *testing.T, blocks int) wholeCopy {
	g := newGuestOnHugePages(t, blocks)
	c := wholeCopy{guest: g, tracker: track(t, g.Region), copied: make([]byte, g.Size)}
	c.kept = c.tracker.KeepHuge() && g.HugePages
	must.Do(t, c.tracker.Protect(g.all()))
	return c
}

func (c wholeCopy) read(runs []Span, split bool) (pages int) {
	if split {
		must.Work(c.tracker.Split(runs))
	}
	for _, run := range runs {
		must.Work(c.Read(run.First, c.copied[run.First*fleet.PageSize:run.End*fleet.PageSize]))
		pages += run.Len()
	}
	return pages
}

func (c wholeCopy) pass(s Span, split bool) int {
	return c.read(must.Get(c.tracker.Harvest(s, nil)), split)
}

func TestNoOrderOfEventsLosesAWriteToAWholeBlock(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newWholeCopy(t, 4)
		c.tracker.region.KVM = seed%2 == 0
		for range 5 + random.IntN(30) {
			first := random.IntN(c.Pages())
			s := Span{first, first + 1 + random.IntN(c.Pages()-first)}
			if random.IntN(2) == 0 {
				s = c.blocks(s.First/BlockPages, blocksFor(s.End))
			}
			switch random.IntN(11) {
			case 0, 1:
				binary.NativeEndian.PutUint64(c.ram.Page(first), random.Uint64())
			case 2: // as for a disk
				must.Get(unix.Getrandom(c.ram.Page(first)[:8], 0))
			case 3:
				_ = bytes.Count(c.ram.Page(first), []byte{1})
			case 4, 5:
				c.pass(s, random.IntN(2) == 0)
			case 6: // as the first pass does
				c.read(must.Get(c.tracker.Written(s, nil)), true)
			case 7: // as a sampler does
				c.read(c.tracker.Whole(s, nil), true)
			case 8: // as reclaim and compaction do
				must.Do(t, unix.Madvise(c.ram[s.First*fleet.PageSize:s.End*fleet.PageSize], unix.MADV_DONTNEED))
			case 9: // as khugepaged does; the kernel may decline
				_ = unix.Madvise(c.ram, unix.MADV_COLLAPSE)
			case 10:
				must.Do(t, c.tracker.Restore(s))
			}
		}
		if c.pass(c.all(), false); !bytes.Equal(c.copied, c.ram) {
			t.Fatalf("seed %d: the copy differs", seed)
		}
	}
}

// Each block is split only once, so each round needs another guest.
func TestSplittingBesideWritersMissesNoWrite(t *testing.T) {
	for round := range 40 {
		t.Run("", func(t *testing.T) {
			c := newWholeCopy(t, 8)
			var writers sync.WaitGroup
			var writing atomic.Int32
			for range 2 {
				writing.Add(1)
				writers.Go(func() {
					defer writing.Add(-1)
					for range 100 * round {
						must.Get(unix.Getrandom(c.ram.Page(rand.IntN(c.Pages()))[:8], 0))
					}
				})
			}
			for writing.Load() > 0 {
				c.pass(c.all(), rand.IntN(4) > 0)
			}
			writers.Wait()
			if c.pass(c.all(), false); !bytes.Equal(c.copied, c.ram) {
				t.Fatal("the copy differs")
			}
		})
	}
}

func TestABlockStaysWholeUntilItIsWrittenAndSplit(t *testing.T) {
	c := newWholeCopy(t, 3)
	first, whole := 1, []Span(nil)
	if c.kept {
		first, whole = BlockPages, []Span{c.blocks(0, 1), c.blocks(2, 3)}
	}
	for _, want := range []int{first, 1} {
		_ = bytes.Count(c.ram, []byte{1})
		c.ram.Page(BlockPages + 7)[0]++
		if pages := c.pass(c.all(), true); pages != want {
			t.Errorf("one byte dirtied %d pages, want %d", pages, want)
		}
	}
	if got := c.tracker.Whole(c.all(), nil); !slices.Equal(got, whole) {
		t.Errorf("the pages %v are tracked whole, want %v", got, whole)
	}
}

func TestTheSelfTestOfWholeBlocksNoticesALostWrite(t *testing.T) {
	for _, story := range wholeBlockStories {
		happen := story.happen
		story.happen = func(ram View, tracker *Tracker) error {
			if err := happen(ram, tracker); err != nil {
				return err
			}
			return tracker.Protect(Span{400, 401}) // as a faulty kernel would
		}
		if story.try() == nil {
			t.Errorf("the self-test passes although a write is lost when %s", story.what)
		}
	}
}

type countingPacer struct{ awaited, protected int }

func (p *countingPacer) Await()              { p.awaited++ }
func (p *countingPacer) Protected(pages int) { p.protected += pages }

func TestAPacerHearsOfEveryPageThatIsProtected(t *testing.T) {
	g := newGuest(t, 2*BlockPages)
	tracker, pacer := track(t, g.Region), new(countingPacer)
	tracker.Pace(pacer)
	must.Do(t, tracker.Protect(g.all()))
	copy(g.ram, pagesOf(1, 2, 3))
	must.Get(tracker.Harvest(g.all(), nil))
	if want := (countingPacer{2, g.Pages() + 3}); *pacer != want {
		t.Errorf("the pacer has heard %+v, want %+v", *pacer, want)
	}
}
