package memory

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// newGuestOnHugePages falls back to small pages on a machine that has no others.
func newGuestOnHugePages(t *testing.T, count int) guest {
	region, ram, free, err := newHugePages(count)
	if err != nil {
		t.Log("using small pages:", err)
		return newGuest(t, count*BlockPages)
	}
	t.Cleanup(free)
	return guest{region, ram}
}

// registered is how much of the guest's memory the kernel says is registered for tracking.
func (g guest) registered() (total fleet.Bytes) {
	var first, end uintptr
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/smaps")))) {
		var a, b uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &a, &b); err == nil {
			first, end = a, b
		}
		ours := first >= g.Base && end <= g.Base+uintptr(g.Size)
		if ours && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " uw") {
			total += fleet.Bytes(end - first)
		}
	}
	return total
}

func TestTheSelfTestPassesWhereverThereAreHugePages(t *testing.T) {
	if err := TestHugePages(); err != nil && !strings.Contains(err.Error(), "no huge page") {
		t.Error(err)
	}
}

func TestTheSelfTestNoticesALostWrite(t *testing.T) {
	for _, story := range hugePageStories {
		happen := story.happen
		story.happen = func(ram View, tracker *Tracker) error {
			must.Do(t, happen(ram, tracker))
			return tracker.Protect(Span{400, 401}) // as a faulty kernel would
		}
		if story.try() == nil {
			t.Errorf("the self-test passes although a write is lost when %s", story.what)
		}
	}
}

// Whatever the guest, the kernel and the tracker do, in any order and to any part of a huge
// page, copying what is harvested keeps a copy whole, and one byte dirties one small page.
func TestNoOrderOfEventsLosesAWriteToAHugePage(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := newGuestOnHugePages(t, 3)
		g.KVM = seed%2 == 0
		tracker, copied := track(t, g.Region), View(make([]byte, g.Size))
		harvest := func(s Span) (pages int) {
			for _, run := range must.Get(tracker.Harvest(s, nil)) {
				must.Do(t, g.Read(run.First, copied[run.First*fleet.PageSize:run.End*fleet.PageSize]))
				pages += run.Len()
			}
			return pages
		}
		for range 40 {
			first := random.IntN(g.Pages())
			s := Span{first, first + 1 + random.IntN(g.Pages()-first)}
			switch random.IntN(7) {
			case 0, 1:
				binary.NativeEndian.PutUint64(g.ram.Page(first), random.Uint64())
			case 2:
				harvest(s)
			case 3:
				must.Get(tracker.Written(s, nil))
			case 4: // as reclaim and compaction do
				must.Do(t, unix.Madvise(g.ram[s.First*fleet.PageSize:s.End*fleet.PageSize], unix.MADV_DONTNEED))
			case 5: // as khugepaged does; the kernel may decline
				_ = unix.Madvise(g.ram, unix.MADV_COLLAPSE)
			case 6:
				must.Do(t, tracker.Restore(s))
			}
		}
		if harvest(g.all()); !bytes.Equal(copied, g.ram) {
			t.Fatalf("seed %d: the copy differs", seed)
		}
		g.ram.Page(random.IntN(g.Pages()))[0]++
		if pages := harvest(g.all()); pages != 1 {
			t.Fatalf("seed %d: one byte dirtied %d pages", seed, pages)
		}
	}
}

func TestOnlyTheBlocksThatAreWatchedStayRegistered(t *testing.T) {
	g := newUnregisteredGuest(t, 4*BlockPages+10)
	must.Do(t, EnableTracking(g.Faults))
	want := func(when string, size fleet.Bytes) {
		t.Helper()
		if got := g.registered(); got != size {
			t.Errorf("%s, %v is registered, want %v", when, got, size)
		}
	}
	sampler, move := track(t, g.Region), track(t, g.Region)
	want("at boot", 0)
	window := Span{BlockPages + 1, BlockPages + 9}
	must.Do(t, sampler.Protect(window))
	want("while a window is sampled", HugePageSize)
	must.Do(t, move.Protect(g.all()))
	want("during a move", g.Size)
	must.Do(t, sampler.Restore(g.all()))
	want("after the move", HugePageSize)

	g.ram.Page(window.First)[0]++
	if written := must.Get(sampler.Harvest(window, nil)); len(written) != 1 || written[0].Len() != 1 {
		t.Errorf("the sampler finds the pages %v written, want one", written)
	}
	if written, err := move.Harvest(g.all(), nil); err == nil {
		t.Errorf("a tracker whose blocks were restored gave %v, and no error", written)
	}
}
