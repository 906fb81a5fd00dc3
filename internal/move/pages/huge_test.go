package pages

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// hugelyMapped is how much of a region its hypervisor maps by huge pages.
func hugelyMapped(region memory.Region) fleet.Bytes {
	text := must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", region.Pid)))
	return fleet.Bytes(must.Get(strconv.Atoi(string(regexp.MustCompile(`ShmemPmdMapped: *(\d+)`).FindSubmatch(text)[1])))) * fleet.KiB
}

func TestOnlyFullBlocksOfDataGetHugePages(t *testing.T) {
	const size, block = 64*fleet.MiB + 3*page, int64(memory.HugePageSize)
	p := join(t, standin(size, fleet.Workload{}))
	source := p.from.Memory()
	must.Do(t, unix.Fallocate(int(source.File.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 9*block, 2*block))
	must.Get(source.File.WriteAt(pageOf(1), 9*block))
	must.Get(source.File.WriteAt(make([]byte, block), 20*block))
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	p.finish(t)

	if held, want := must.Get(p.to.Memory().Allocated()), size-3*memory.HugePageSize+page; held != want {
		t.Errorf("the copy takes %d bytes, want %d", held, want)
	}
	if mayHave := memory.TestHugePages() == nil; mayHave != (hugelyMapped(p.to.Memory()) > 0) {
		t.Errorf("%v is on huge pages, and whether this kernel can track those is %v", hugelyMapped(p.to.Memory()), mayHave)
	}
}

func TestAHugePageHidesNoStrayWrite(t *testing.T) {
	p := join(t, standin(64*fleet.MiB, fleet.Workload{}))
	writeAsGuest(t, p.from.Memory(), 700, zeros[:])
	writeAsGuest(t, p.to.Memory(), 700, pageOf(7))
	_ = p.sender.Cold(t.Context(), func() {}) // the destination may hang up before the pass ends
	if _, err := p.receiver.Seal(1); !errors.Is(err, ErrNotIdentical) {
		t.Errorf("sealing gave %v", err)
	}
}

// afterFirstPassWithout has a copy on huge pages, which was not sent some pages. The VM zeroed those
// after its source had named their blocks as full.
func afterFirstPassWithout(t *testing.T, zeroed ...memory.Span) *pair {
	p := join(t, standin(64*fleet.MiB, fleet.Workload{}))
	must.Do(t, p.sender.announceFullBlocks())
	for index := range memory.PagesOf(zeroed) {
		writeAsGuest(t, p.from.Memory(), index, zeros[:])
	}
	must.Do(t, errors.Join(p.sender.Cold(t.Context(), func() {}), p.sender.WaitAcked(0)))
	return p
}

func (p *pair) hotPass(t *testing.T) error {
	return errors.Join(p.sender.Hot(t.Context()), p.sender.WaitAcked(0))
}

func TestAStrayWriteToAnUnsentPageOfAHugePageIsFound(t *testing.T) {
	stories := map[string]func(*testing.T, *pair){
		"after the first pass": func(*testing.T, *pair) {},
		"after hot passes":     func(t *testing.T, p *pair) { must.Do(t, errors.Join(p.hotPass(t), p.hotPass(t))) },
		"in a reused copy": func(t *testing.T, p *pair) {
			p.reconnect(t)
			must.Do(t, errors.Join(p.sender.Rejoin(t.Context()), p.hotPass(t)))
		},
	}
	for name, story := range stories {
		for _, unsent := range []int{1, 300, 5000} {
			for _, finder := range []string{"a pass", "the seal"} {
				t.Run(fmt.Sprintf("%s, among %d, by %s", name, unsent, finder), func(t *testing.T) {
					p := afterFirstPassWithout(t, memory.Span{First: 700, End: 700 + unsent})
					story(t, p)
					writeAsGuest(t, p.to.Memory(), 700, append(make([]byte, page-1), 7))
					var err error
					if finder == "a pass" {
						err = p.hotPass(t)
					} else {
						_, err = p.receiver.Seal(p.sender.Passes())
					}
					if err == nil || !strings.Contains(err.Error(), ErrNotIdentical.Error()+": page 700 ") {
						t.Errorf("the error is %v", err)
					}
				})
			}
		}
	}
}

func TestAPauseHasFewUnsentPagesToRead(t *testing.T) {
	zeroed := []memory.Span{{First: 5, End: 6}, {First: 700, End: 5000}, {First: 6000, End: 6100}, {First: 6101, End: 6700}}
	p := afterFirstPassWithout(t, zeroed...)
	must.Do(t, p.hotPass(t))
	if left := slices.Collect(memory.PagesOf(p.receiver.staged.sink.(*MemorySink).unsentPages())); len(left) > usualChannels*zerosPerChannel+spareUnsentPages {
		t.Errorf("the pause would read %d pages", len(left))
	}
	writeAsGuest(t, p.from.Memory(), 5, pageOf(1))
	writeAsGuest(t, p.from.Memory(), 4999, pageOf(1))
	p.finish(t)
}

func TestTheBlocksWithTheFewestZerosKeepTheirHugePages(t *testing.T) {
	const blocks, zerosPerNumber = 32, 16
	p := join(t, standin(blocks*memory.HugePageSize, fleet.Workload{}))
	zerosIn := func(block int) int { return min(1+block*zerosPerNumber, mostZerosPerBlock) }
	for block := range blocks {
		writeAsGuest(t, p.from.Memory(), block*memory.BlockPages+1, make([]byte, zerosIn(block)*page))
	}
	must.Do(t, errors.Join(p.sender.Cold(t.Context(), func() {}), p.hotPass(t), p.hotPass(t)))
	held, mayHave := 0, memory.TestHugePages() == nil
	for block := range blocks {
		if p.to.Memory().IsFull(memory.Span{First: block * memory.BlockPages, End: (block + 1) * memory.BlockPages}) {
			held += zerosIn(block)
		}
	}
	if mayHave != (hugelyMapped(p.to.Memory()) > 0) || held > usualChannels*zerosPerChannel {
		t.Errorf("%v is on huge pages, with %d pages of zeros", hugelyMapped(p.to.Memory()), held)
	}
	p.finish(t)
}

func TestAPreparedCopyKeepsTheHugePagesOfItsHotBlocks(t *testing.T) {
	p := afterFirstPassWithout(t, memory.Span{First: 700, End: 9000})
	before := must.Get(p.to.Memory().Allocated())
	must.Get(p.sender.Resend(t.Context(), func(int) bool { return false }))
	if after := must.Get(p.to.Memory().Allocated()); after != before {
		t.Errorf("the copy took %v, and takes %v after a refresh", before, after)
	}
	p.finish(t)
}

func TestAMoveGoesOnWithoutHugePagesThatAreSlowOrScarce(t *testing.T) {
	const groups, groupPages = 100, blocksPerGroup * memory.BlockPages
	for _, stuck := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int64
			release := make(chan struct{})
			h := newHugeAllocator(groups*groupPages, func(memory.Span) bool {
				if tries.Add(1); stuck {
					<-release
				}
				return false
			})
			h.full.add(memory.Span{End: groups * blocksPerGroup})
			h.lead.Store(2)
			for group := range groups {
				h.await(group * groupPages)
			}
			close(release)
			if h.stop(); tries.Load() > maxHugeFailures+2 {
				t.Errorf("the kernel was asked %d times", tries.Load())
			}
		})
	}
}
