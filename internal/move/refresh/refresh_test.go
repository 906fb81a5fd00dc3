package refresh

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const page = fleet.PageSize

func TestThePagesThatAreWrittenLeastAreChosenFirst(t *testing.T) {
	// Page n is written in every nth scan.
	dirty := []int{1, 2, 8, 32, 64}
	h := NewHistory(PiecePages)
	for scan := range 65 {
		h.Scanned(0, slices.DeleteFunc(slices.Clone(dirty), func(n int) bool { return scan%n != 0 }))
	}
	for _, test := range []struct {
		story          string
		bytes, perPage fleet.Bytes
		scanEvery      time.Duration
		want           []int
	}{
		{"no budget", 0, page, time.Second, nil},
		{"room for one page", page, page, time.Second, []int{64}},
		{"a whole page must last long", fleet.GiB, page, time.Second, []int{32, 64}},
		{"which takes fewer scans if they are slow", fleet.GiB, page, 8 * time.Second, []int{8, 32, 64}},
		{"a small patch need not, but hot pages are never worth it", fleet.GiB, 256, time.Second, []int{8, 32, 64}},
	} {
		chosen := h.Choose(slices.Values(dirty), test.bytes, test.perPage, MustLast(test.perPage, time.Minute, test.scanEvery))
		if got := slices.DeleteFunc(slices.Clone(dirty), func(n int) bool { return !chosen(n) }); !slices.Equal(got, test.want) {
			t.Errorf("%s: chose %v, want %v", test.story, got, test.want)
		}
	}
}

func TestAWorkingSetThatHasMovedOnIsResent(t *testing.T) {
	all := make([]int, PiecePages)
	for i := range all {
		all[i] = i
	}
	h := NewHistory(PiecePages)
	for range 1000 {
		h.Scanned(0, all)
	}
	for range 2 * rememberedScans {
		h.Scanned(0, nil)
	}
	chosen := h.Choose(slices.Values(all), 500*page, page, leastScansClean)
	if n := len(slices.DeleteFunc(all, func(n int) bool { return !chosen(n) })); n < 490 || n > 510 {
		t.Errorf("%d pages of the same heat were chosen, with room for 500", n)
	}
}

func TestRefreshingStaysWithinItsAllowanceAndItsRate(t *testing.T) {
	const memory = 64 * fleet.GiB
	for _, rate := range []fleet.Rate{fleet.MBps, 10 * fleet.Gbit} {
		b, sent, scans := NewBudget(memory, memory), fleet.Bytes(0), 0
		for age := time.Duration(0); age < 12*time.Hour; age += Interval(memory, age) {
			bytes, _ := b.Next(age, rate)
			b.Spent(int(bytes/page), bytes)
			sent, scans = sent+bytes, scans+1
			if float64(sent) > allowance(age)*float64(memory) || sent > rate.In(age+longestInterval) {
				t.Fatalf("at %v, %v was resent within %v", rate, sent, age)
			}
		}
		if sent > 14*memory || scans > 1500 {
			t.Errorf("at %v, twelve hours took %v and %d scans", rate, sent, scans)
		}
	}
}

func TestAnIdleCopySavesUpHalfItsMemoryAtMost(t *testing.T) {
	b := NewBudget(fleet.GiB, fleet.GiB)
	if bytes, _ := b.Next(24*time.Hour, 10*fleet.Gbit); bytes != fleet.GiB/2/spendOverScans {
		t.Errorf("after a day, one scan may resend %v", bytes)
	}
}

func TestFaultsTakeASmallShareOfAVMsTime(t *testing.T) {
	for slowdown, most := range map[float64]float64{0: 0.002, 0.05: 0.005, 0.9: 0.01} {
		const pages = 1_000_000
		if share := float64(pages*faultCost) / float64(RestAfterProtecting(pages, fleet.Policy{MaxSlowdown: slowdown})); share > most*1.001 {
			t.Errorf("with a max_slowdown of %v, faults take %v of a core", slowdown, share)
		}
	}
}
