package pages

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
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
