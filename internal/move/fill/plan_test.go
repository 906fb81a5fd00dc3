package fill

import (
	"maps"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAReadThatIsCutKeepsEveryPageInSoundAndShortParts(t *testing.T) {
	whole := read{ // with a gap, blocks that two pages hold, and a note that begins within a block
		{Page: 100, Pages: 20, Offset: 0},
		{Page: 300, Pages: 3, Offset: 2 * page},
		{Page: 400, Pages: 9, Offset: 7*page + 512},
		{Page: 0, Pages: 30, Offset: 28 * page},
	}
	offsets := func(r read) map[int]int64 {
		of := map[int]int64{}
		for _, n := range r {
			for i := range n.Pages {
				of[n.Page+i] = n.Offset + int64(i)*page
			}
		}
		return of
	}
	for _, length := range []int64{page, leastCharge, 50_000, longestRead} {
		var all, part read
		for left := whole; len(left) > 0; all = append(all, part...) {
			if part, left = left.cut(length); !part.isSound() {
				t.Fatalf("a destination would refuse the part %v", part)
			}
			if _, got := part.extent(); got >= length+2*page {
				t.Errorf("a part has %d bytes, and was cut at %d", got, length)
			}
		}
		if CountPages(all) != CountPages(whole) || !maps.Equal(offsets(all), offsets(whole)) {
			t.Errorf("cut at %d, the parts are %v", length, all)
		}
	}
}

func TestOnlyAFastShareOfTheStorageIsReadInLongReads(t *testing.T) {
	f := &Fill{Source: new(Source)}
	for rate, want := range map[fleet.Rate]int64{100 * fleet.Mbit: leastCharge, 400 * fleet.Mbit: 100_000, 10_000 * fleet.Mbit: longestRead} {
		f.Limit(rate)
		if got := f.longestRead(shared); got != want || f.longestRead(local) != longestRead {
			t.Errorf("at %v a read has %d bytes of shared storage, want %d, and %d of a local disk", rate, got, want, f.longestRead(local))
		}
	}
}
