package maintenance

import (
	"cmp"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
)

// typedMarks is the first format whose records have fields for fleet.RolloutMarks.
const typedMarks = 1

// Earlier formats wrote the marks into the reason: "rollout ID: REASON; taken over from a rollout".
// A hold's reason could go on with "; closed for the command of ID".
const (
	oldRolloutMark  = "rollout "
	oldTakeoverMark = "; taken over from a rollout"
	oldCommandMark  = "; closed for the command of "
)

// migrateMarks takes the marks out of the reason of a record in an earlier format.
func (m *Maintenance) migrateMarks() {
	m.reason, m.marks.TakenOver = strings.CutSuffix(m.reason, oldTakeoverMark)
	named, _, _ := strings.Cut(m.reason, ": ")
	rollout, namesRollout := strings.CutPrefix(named, oldRolloutMark)
	if namesRollout && strings.HasPrefix(cmp.Or(m.job, m.Name), rollout+".") { // as each of its jobs' ids does
		m.marks.Rollout = rollout
	}
}

// marksOf returns the marks of one of the maintenance's holds. A hold in an earlier format has them
// after the maintenance's reason, so nothing in that reason passes for a mark.
func (m *Maintenance) marksOf(hold fleet.Hold) fleet.RolloutMarks {
	added, isExtended := strings.CutPrefix(hold.Reason, m.reason)
	if !isExtended {
		return hold.RolloutMarks
	}
	added, takenOver := strings.CutPrefix(added, oldTakeoverMark)
	marks := fleet.RolloutMarks{TakenOver: takenOver}
	if rollout, isMarked := strings.CutPrefix(added, oldCommandMark); isMarked {
		marks.CommandOf = rollout
	}
	return hold.With(marks)
}
