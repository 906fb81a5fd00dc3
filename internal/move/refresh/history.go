// Package refresh decides how a copy that was made ahead of its drain is kept
// fresh: which dirty pages to resend, how many, and how often to look.
//
// Whatever the VM does, the traffic and the VM's page faults stay within fixed
// bounds for as long as the copy waits. It does no I/O and reads no clock.
package refresh

import (
	"iter"

	"github.com/tallowmere/ferry/internal/fleet"
)

// PiecePages is the number of pages in a piece, which is what one step of a scan covers.
const PiecePages = 2048

// A History remembers how often each page of a VM has been written lately, as the
// page's heat. It takes two bytes a page, and nothing for a piece that has never been written.
type History struct {
	pieces  []*[PiecePages]uint16
	scans   int    // that have covered the whole memory
	hottest uint16 // the heat of a page that every one of them found written
}

// NewHistory returns the history of a memory of so many pages.
func NewHistory(pages int) *History {
	return &History{pieces: make([]*[PiecePages]uint16, (pages+PiecePages-1)/PiecePages)}
}

// cool takes one scan's part off a heat, and brings it down to zero in the end.
func cool(heat uint16) uint16 { return heat - (heat+rememberedScans-1)/rememberedScans }

// Scanned notes which pages of a piece were written since its last scan. Pieces
// are scanned in order.
func (h *History) Scanned(piece int, written []int) {
	if piece == len(h.pieces)-1 {
		h.scans, h.hottest = h.scans+1, cool(h.hottest)+heatPerWrite
	}
	if h.pieces[piece] == nil && len(written) > 0 {
		h.pieces[piece] = new([PiecePages]uint16)
	}
	if heat := h.pieces[piece]; heat != nil {
		for i := range heat {
			heat[i] = cool(heat[i])
		}
		for _, page := range written {
			heat[page%PiecePages] += heatPerWrite
		}
	}
}

// ranks is the rank of the hottest page.
const ranks = 2048

// rank is about the share of recent scans that found a page written, out of ranks.
func (h *History) rank(page int) int {
	if heat := h.pieces[page/PiecePages]; heat != nil {
		return int(heat[page%PiecePages]) * ranks / max(int(h.hottest), 1)
	}
	return 0
}

// Choose picks dirty pages for about so many bytes, at so many bytes each: those that
// are likely to stay clean the longest. It picks none that is expected to be dirty again
// within mustLast scans. The result may be called concurrently, until the next scan.
func (h *History) Choose(dirty iter.Seq[int], bytes, perPage fleet.Bytes, mustLast int) (chosen func(page int) bool) {
	count := make([]int, ranks/mustLast+1)
	for page := range dirty {
		if rank := h.rank(page); rank < len(count) {
			count[rank]++
		}
	}
	// Every page below the last rank fits, and a share of the pages in that rank.
	last, room := 0, int(max(bytes, 0)/perPage)
	for ; last < len(count) && count[last] <= room; last++ {
		room -= count[last]
	}
	var share uint32
	if last < len(count) {
		share = uint32(room << 32 / count[last])
	}
	return func(page int) bool {
		rank := h.rank(page)
		return rank < last || rank == last && scatter(page, h.scans) < share
	}
}

// scatter spreads pages evenly over all numbers, and differently after each scan.
func scatter(page, scans int) uint32 {
	const goldenRatio = 0x9e3779b9
	return uint32(page+scans*PiecePages) * goldenRatio
}
