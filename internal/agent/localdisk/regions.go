package localdisk

import (
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// regions has a bit for each regionPages of a copy, which is set if either host may have data there.
// The copy passes over the rest, so its time goes by the data and not by the disks' sizes.
type regions []byte

// withDataOf adds the regions in which those files that are among the blocks have data now.
func (r regions) withDataOf(files []openFile, blocks *pages.Blocks) regions {
	all := make(regions, blocks.Pages()/regionPages/8+1)
	copy(all, r)
	for i, f := range files {
		span, _ := blocks.Span(f.blockName(i))
		for page := span.First; page < span.End; page = (page/regionPages + 1) * regionPages {
			data, err := unix.Seek(f.fd(), int64(page-span.First)*fleet.PageSize, unix.SEEK_DATA)
			if err == nil {
				page = span.First + int(data/fleet.PageSize)
			}
			if err == unix.ENXIO || page >= span.End {
				break
			}
			all[page/regionPages/8] |= 1 << (page / regionPages % 8)
		}
	}
	return all
}

// spans lists the regions' pages, up to an end.
func (r regions) spans(end int) (spans []memory.Span) {
	for region := 0; region*regionPages < end; region++ {
		if r[region/8]&(1<<(region%8)) != 0 {
			spans = appendSpan(spans, memory.Span{First: region * regionPages, End: min((region+1)*regionPages, end)})
		}
	}
	return spans
}

func appendSpan(spans []memory.Span, next memory.Span) []memory.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].End == next.First {
		spans[last].End = next.End
		return spans
	}
	return append(spans, next)
}
