package pages

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// recentRuns lists the runs of written pages that one channel's hot passes have found, oldest first.
type recentRuns struct {
	runs    []memory.Span
	earlier int // how many are from before the latest pass
}

func (r *recentRuns) beginPass() {
	r.runs = r.runs[max(len(r.runs)-keptRecentRuns, 0):]
	r.earlier = len(r.runs)
}

// CheckRecent is a partial CheckPaused, for a pause that is too short to read the whole memory. It
// checks the pages that the VM has written most recently, and stops at until. Those pages are where
// a late device, or a stale mapping, would write. It skips the pages of the last pass, which were
// read in the pause already.
func (s *Sender) CheckRecent(until time.Time) error {
	return s.eachChannel(func(c *channelSender) error {
		checked := make(map[memory.Span]bool, min(c.recent.earlier, mostRecentPieces)) // the hottest pages are in every pass
		for _, run := range slices.Backward(c.recent.runs[:c.recent.earlier]) {
			for piece := range run.Pieces(recentCheckPages) {
				if len(checked) == mostRecentPieces || time.Now().After(until) {
					return nil
				}
				if checked[piece] {
					continue
				}
				checked[piece] = true
				if err := s.checkPiece(c.check, s.source, piece, true); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
