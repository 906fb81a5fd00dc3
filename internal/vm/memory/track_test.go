package memory

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func track(t *testing.T, r Region) *Tracker {
	tracker := must.Get(Track(r))
	t.Cleanup(tracker.Close)
	return tracker
}

func TestWhatCountsAsWritten(t *testing.T) {
	tests := []struct {
		story string
		do    func(guest) // after pages 0 to 3 were filled, and all eight protected
		want  []Span
	}{
		{"nothing happens", func(guest) {}, nil},
		{"the guest reads a page and a hole", func(g guest) { _ = bytes.Equal(g.ram.Page(1), g.ram.Page(6)) }, nil},
		{"the guest writes a page", func(g guest) { g.ram.Page(1)[fleet.PageSize-1]++ }, []Span{{1, 2}}},
		{"the guest writes a hole", func(g guest) { g.ram.Page(6)[0]++ }, []Span{{6, 7}}},
		{"neighbours make one span", func(g guest) { copy(g.ram[3*fleet.PageSize:], pagesOf(9, 9)) }, []Span{{3, 5}}},
		{"the kernel writes for the guest, as for a disk", func(g guest) { must.Get(unix.Getrandom(g.ram.Page(2)[:8], 0)) }, []Span{{2, 3}}},
		{"a written page is unmapped, as by reclaim", func(g guest) {
			g.ram.Page(1)[0]++
			must.Work(unix.Madvise(g.ram.Page(1), unix.MADV_DONTNEED))
		}, []Span{{1, 2}}},
		{"the agent reads it all", func(g guest) { g.firstBytes() }, nil},
	}
	for _, test := range tests {
		g := newGuest(t, 8)
		must.Do(t, g.Fill(0, pagesOf(1, 2, 3, 4)))
		tracker := track(t, g.Region)
		must.Do(t, tracker.Protect(g.all()))
		test.do(g)
		if got := must.Get(tracker.Written(g.all(), nil)); !slices.Equal(got, test.want) {
			t.Errorf("%s: pages %v are written, want %v", test.story, got, test.want)
		}
	}
}

func TestOnlyHarvestMakesPagesCleanAndOnlyInItsSpan(t *testing.T) {
	g := newGuest(t, 8)
	tracker := track(t, g.Region)
	want := func(what string, got []Span, want ...Span) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	must.Do(t, g.Fill(0, pagesOf(1, 2, 3, 4, 5, 6, 7, 8)))
	want("never protected", must.Get(tracker.Written(g.all(), nil)), g.all())
	want("harvested", must.Get(tracker.Harvest(Span{2, 5}, nil)), Span{2, 5})
	want("afterwards", must.Get(tracker.Written(g.all(), nil)), Span{0, 2}, Span{5, 8})
	want("to another tracker", must.Get(track(t, g.Region).Written(g.all(), nil)), g.all())
}

func TestMoreRunsThanOneScanReturnsAreAllFound(t *testing.T) {
	g := newGuest(t, 4000)
	tracker := track(t, g.Region)
	must.Do(t, tracker.Protect(g.all()))
	before := must.Get(tracker.Dirtied())
	var want []Span
	for page := 1; page < g.Pages(); page += 2 {
		g.ram.Page(page)[0] = 1
		want = append(want, Span{page, page + 1})
	}
	if got := must.Get(tracker.Harvest(g.all(), nil)); !slices.Equal(got, want) {
		t.Errorf("found %d runs, want %d", len(got), len(want))
	}
	if dirtied := must.Get(tracker.Dirtied()) - before; dirtied < g.Size/2 {
		t.Errorf("%v was dirtied, and %v counted", g.Size/2, dirtied)
	}
}

// This is pre-copy in small: the copy must be whole however writes and scans interleave.
func TestACopyMadeBesideAWriterMissesNoWrite(t *testing.T) {
	copyBesideAWriter(t, newGuest(t, 256))
	underKVM := newGuest(t, 4096)
	underKVM.KVM = true
	copyBesideAWriter(t, underKVM)
}

func copyBesideAWriter(t *testing.T, g guest) {
	tracker, copied := track(t, g.Region), View(make([]byte, g.Size))
	pass := func() {
		for _, run := range must.Get(tracker.Harvest(g.all(), nil)) {
			must.Do(t, g.Read(run.First, copied[run.First*fleet.PageSize:run.End*fleet.PageSize]))
		}
	}
	for round := range 50 {
		var writer sync.WaitGroup
		var done atomic.Bool
		writer.Go(func() {
			defer done.Store(true)
			for range 1000 {
				binary.NativeEndian.PutUint64(g.ram.Page(rand.IntN(g.Pages())), rand.Uint64())
			}
		})
		for !done.Load() {
			pass()
		}
		writer.Wait()
		if pass(); !bytes.Equal(copied, g.ram) {
			t.Fatalf("the copy differs after round %d", round)
		}
	}
}

// Finding no written pages would be the one wrong answer.
func TestMemoryThatIsNotTrackedGivesAnError(t *testing.T) {
	g := newUnregisteredGuest(t, 2)
	g.ram.Page(0)[0] = 1
	if runs, err := track(t, g.Region).Harvest(g.all(), nil); err == nil {
		t.Errorf("memory that was never registered gave %v", runs)
	}

	hypervisor := exec.Command("cat")
	input := must.Get(hypervisor.StdinPipe())
	must.Do(t, hypervisor.Start())
	g.Pid = hypervisor.Process.Pid
	tracker := track(t, g.Region)
	input.Close()
	must.Do(t, hypervisor.Wait())
	if runs, err := tracker.Harvest(g.all(), nil); err == nil {
		t.Errorf("a hypervisor that has exited gave %v", runs)
	}
	if dirtied, err := tracker.Dirtied(); err == nil {
		t.Errorf("a hypervisor that has exited has dirtied %v", dirtied)
	}
}
