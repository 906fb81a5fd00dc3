package memory

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestComparingFindsChangedPagesAndLeavesTheVMAlone(t *testing.T) {
	g := newUnregisteredGuest(t, 100)
	comparer, window := Compare(g.Region), Span{10, 90}
	must.Get(comparer.Changed(window, nil))
	for _, page := range []int{9, 10, 50, 89, 90} {
		g.ram.Page(page)[77] = 1
	}
	for _, want := range [][]Span{{{10, 11}, {50, 51}, {89, 90}}, nil} {
		if got := must.Get(comparer.Changed(window, nil)); !slices.Equal(got, want) {
			t.Errorf("the pages %v have changed, want %v", got, want)
		}
	}
	if spans := must.Get(g.AllocatedSpans()); g.registered() > 0 || len(spans) != 3 {
		t.Errorf("%v is registered, and %v is allocated", g.registered(), spans)
	}
}

// BenchmarkComparing reads as many pages as the history of a guest of 16 GiB does.
func BenchmarkComparing(b *testing.B) {
	region, _, free, err := newHugePages(2)
	must.Do(b, err)
	defer free()
	comparer := Compare(region)
	for b.Loop() {
		must.Get(comparer.Changed(region.Whole(), nil))
	}
}
