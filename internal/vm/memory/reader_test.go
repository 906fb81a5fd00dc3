package memory

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestReadingGivesWhatTheFileHoldsAndAllocatesNoHole(t *testing.T) {
	g := newUnregisteredGuest(t, 3*BlockPages+5)
	mapped := must.Get(g.NewReader())
	defer mapped.Close()
	rapid.Check(t, func(t *rapid.T) {
		anySpan := rapid.Custom(func(t *rapid.T) Span {
			first := rapid.IntRange(0, g.Pages()-1).Draw(t, "first")
			return Span{first, rapid.IntRange(first+1, g.Pages()).Draw(t, "end")}
		})
		must.Work(g.Clear()) // so the reader also meets holes where it has mapped pages
		for page := range PagesOf(rapid.SliceOfN(anySpan, 0, 8).Draw(t, "written")) {
			g.ram.Page(page)[page] = 1
		}
		allocated, span := must.Get(g.Allocated()), rapid.OneOf(anySpan, rapid.Just(g.Whole())).Draw(t, "read")
		want := make([]byte, span.Len()*fleet.PageSize)
		must.Work(g.Read(span.First, want))

		must.Work(mapped.Visit(anySpan.Draw(t, "read before"), func(_ Span, contents View) { _ = bytes.Clone(contents) }))
		remembering := must.Get(g.NewReader())
		defer remembering.Close()
		remembering.RememberResident()
		must.Work(remembering.Visit(anySpan.Draw(t, "remembered"), func(Span, View) {}))
		for _, read := range []func(Span, func(Span, View)) error{g.Visit, mapped.Visit, remembering.Visit, remembering.Visit} {
			got, next := make([]byte, len(want)), span.First
			must.Work(read(span, func(run Span, contents View) {
				if run.First != next {
					t.Fatalf("page %d is followed by %v", next-1, run)
				}
				copy(got[(run.First-span.First)*fleet.PageSize:], contents)
				next = run.End
			}))
			if next != span.End || !bytes.Equal(got, want) {
				t.Fatalf("the reading ended at page %d, or gave other bytes than the file's", next)
			}
		}
		if now := must.Get(g.Allocated()); now != allocated {
			t.Fatalf("reading has grown the memory from %v to %v", allocated, now)
		}
	})
}

func TestAPageThatFaultsIsAnErrorAndNoCrash(t *testing.T) {
	g := newUnregisteredGuest(t, 1)
	g.ram[0] = 1
	mapped := must.Get(g.NewReader())
	defer mapped.Close()
	err := mapped.Visit(g.Whole(), func(_ Span, contents View) {
		must.Work(g.File.Truncate(0)) // gives SIGBUS, as failing RAM does
		t.Errorf("the page holds %d", contents[0])
	})
	if err == nil {
		t.Error("the reading has succeeded")
	}
}
