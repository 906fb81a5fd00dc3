package agentv1

import "github.com/tallowmere/ferry/internal/fleet"

// EditionOf puts an edition on the wire.
func EditionOf(e fleet.Edition) *Edition { return &Edition{Founded: e.Founded, Number: e.Number} }

// Fleet takes an edition off the wire.
func (e *Edition) Fleet() fleet.Edition {
	return fleet.Edition{Founded: e.GetFounded(), Number: e.GetNumber()}
}
