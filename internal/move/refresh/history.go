// Package refresh decides how a copy that was made ahead of its drain is kept
// fresh: which dirty pages to resend, how many, and how often to look.
//
// Whatever the VM does, the traffic and the VM's page faults stay within fixed
// bounds for as long as the copy waits. It does no I/O and reads no clock.
package refresh

import "iter"

// A Policy ranks dirty pages by a record that it keeps for each.
type Policy interface {
	// Aged is the record of a page after a scan, and Written what it then becomes if
	// the scan found the page written.
	Aged(record uint16) uint16
	Written(record uint16) uint16

	// Rank is lowest for the pages to send first. Those of rank ranks or more are not sent.
	Rank(record uint16, scans int) int
}

const ranks = 256

// InOrder resends every dirty page in turn.
type InOrder struct{}

func (InOrder) Aged(record uint16) uint16    { return record }
func (InOrder) Written(record uint16) uint16 { return record }
func (InOrder) Rank(uint16, int) int         { return 0 }

// LongestQuiet resends the pages whose last write is the oldest, and none that
// was written in the last two scans.
type LongestQuiet struct{}

func (LongestQuiet) Aged(record uint16) uint16     { return max(record, 1) - 1 }
func (LongestQuiet) Written(uint16) uint16         { return ranks + 1 }
func (LongestQuiet) Rank(record uint16, _ int) int { return int(record) }

// LeastWritten resends the pages that the fewest recent scans found written.
type LeastWritten struct{}

func (LeastWritten) Aged(record uint16) uint16    { return cool(record) }
func (LeastWritten) Written(record uint16) uint16 { return record + heatPerWrite }
func (LeastWritten) Rank(record uint16, scans int) int {
	return int(record) * ranks * worthScans / hottest[min(scans, len(hottest)-1)]
}

func cool(heat uint16) uint16 { return heat - (heat+memoryScans-1)/memoryScans }

var hottest = func() (after [4 * memoryScans]int) {
	after[0] = 1
	for scans, heat := 1, uint16(0); scans < len(after); scans++ {
		heat = cool(heat) + heatPerWrite
		after[scans] = int(heat)
	}
	return after
}()

// Default is the policy of a new History.
var Default Policy = LeastWritten{}

// PiecePages is the number of pages in a piece, which is what one step of a scan covers.
const PiecePages = 2048

// A History remembers how often each page of a VM has been written lately. It
// takes two bytes a page, and nothing for a piece that has long been quiet.
type History struct {
	policy Policy
	pieces []*[PiecePages]uint16
	scans  int // that have covered the whole memory
}

// NewHistory returns the history of a memory of so many pages.
func NewHistory(pages int) *History {
	return &History{policy: Default, pieces: make([]*[PiecePages]uint16, (pages+PiecePages-1)/PiecePages)}
}

// Scanned notes which pages of a piece were written since its last scan. Pieces
// are scanned in order.
func (h *History) Scanned(piece int, written iter.Seq[int]) {
	heat := h.pieces[piece]
	var warm uint16
	if heat != nil {
		for i := range heat {
			heat[i] = h.policy.Aged(heat[i])
			warm |= heat[i]
		}
	}
	for page := range written {
		if heat == nil {
			heat = new([PiecePages]uint16)
		}
		heat[page%PiecePages], warm = h.policy.Written(heat[page%PiecePages]), 1
	}
	if h.pieces[piece] = heat; warm == 0 {
		h.pieces[piece] = nil
	}
	if piece == len(h.pieces)-1 {
		h.scans++
	}
}

func (h *History) rank(page int) int {
	if heat := h.pieces[page/PiecePages]; heat != nil {
		return h.policy.Rank(heat[page%PiecePages], h.scans)
	}
	return h.policy.Rank(0, h.scans)
}

// Choose picks about so many of the dirty pages: those that are likely to stay clean
// the longest. The result may be called concurrently, until the next scan.
func (h *History) Choose(dirty iter.Seq[int], most int) (chosen func(page int) bool) {
	var count [ranks]int
	for page := range dirty {
		if rank := h.rank(page); rank < ranks {
			count[rank]++
		}
	}
	// Every page below the last rank fits, and a share of the pages in it.
	last := 0
	for ; last < ranks && count[last] <= most; last++ {
		most -= count[last]
	}
	var share uint32
	if last < ranks {
		share = uint32(max(most, 0) << 32 / count[last])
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
