package fill

import (
	"cmp"
	"slices"
)

// A read is notes that lie close together on one disk, in the disk's order.
type read []Note

// extent returns the whole blocks that cover the read.
func (r read) extent() (offset, length int64) {
	offset = r[0].Offset / page * page
	for _, n := range r {
		length = max(length, (n.end()+page-1)/page*page-offset)
	}
	return offset, length
}

// charge is what the read counts for against the storage's rate.
func (r read) charge() int {
	_, length := r.extent()
	return int(max(length, leastCharge))
}

// cut divides the read after so many bytes of the disk, which must be at least a page.
func (r read) cut(length int64) (first, remainder read) {
	end := r[0].Offset + length
	for _, n := range r {
		pages := min(max(int(end-n.Offset)/page, 0), n.Pages)
		if pages > 0 {
			first = append(first, n.Part(n.Page, n.Page+pages))
		}
		if pages < n.Pages {
			remainder = append(remainder, n.Part(n.Page+pages, n.Page+n.Pages))
		}
	}
	slices.SortStableFunc(remainder, func(a, b Note) int { return cmp.Compare(a.Offset, b.Offset) }) // notes may overlap
	return first, remainder
}

// isSound reports whether a destination may obey an order.
func (r read) isSound() bool {
	if len(r) == 0 || CountPages(r) > mostPagesPerRead {
		return false
	}
	return !slices.ContainsFunc(r, func(n Note) bool {
		return n.Disk != r[0].Disk || n.Offset < r[0].Offset || n.end() > r[0].Offset+longestRead
	})
}

// plan returns each disk's reads: the long ones in the disk's order, and then the others, shortest last.
func plan(notes []Note) map[int][]read {
	pieces := make([]Note, 0, len(notes))
	for _, n := range notes {
		for first, end := n.Page, n.Page+n.Pages; first < end; first += longestRead / page {
			pieces = append(pieces, n.Part(first, min(first+longestRead/page, end)))
		}
	}
	slices.SortFunc(pieces, func(a, b Note) int { return cmp.Or(a.Disk-b.Disk, cmp.Compare(a.Offset, b.Offset)) })
	reads := map[int][]read{}
	for len(pieces) > 0 {
		first := pieces[0]
		count, pages, end := 1, first.Pages, first.end()
		for _, n := range pieces[1:] {
			if n.Disk != first.Disk || n.Offset > end+longestGap || n.end() > first.Offset+longestRead || pages+n.Pages > mostPagesPerRead {
				break
			}
			count, pages, end = count+1, pages+n.Pages, max(end, n.end())
		}
		reads[first.Disk], pieces = append(reads[first.Disk], pieces[:count]), pieces[count:]
	}
	yield := func(r read) int { return min(CountPages(r), leastCharge/page) }
	for _, ofDisk := range reads {
		slices.SortStableFunc(ofDisk, func(a, b read) int { return yield(b) - yield(a) })
	}
	return reads
}
