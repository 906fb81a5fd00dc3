package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A move is one attempt, as its hosts traced it.
type move struct {
	fleet.Move
	vm     string
	at     map[trace.Phase]time.Time // when it first passed each, or last paused
	report *trace.Report
}

// movesIn lists the attempts whose source has reported their end, in order of their start.
func movesIn(events []trace.Event) (moves []*move) {
	byID := map[string]*move{}
	for _, e := range events {
		m := byID[e.Move.ID]
		if m == nil {
			m = &move{Move: e.Move, vm: e.VM, at: map[trace.Phase]time.Time{}}
			byID[e.Move.ID], moves = m, append(moves, m)
		}
		if m.at[e.Phase].IsZero() || e.Phase == trace.Paused {
			m.at[e.Phase] = e.At
		}
		m.report = cmp.Or(e.Report, m.report)
	}
	moves = slices.DeleteFunc(moves, func(m *move) bool { return m.report == nil })
	slices.SortStableFunc(moves, func(l, m *move) int { return l.begun().Compare(m.begun()) })
	return moves
}

func (m *move) begun() time.Time { return m.at[trace.Ended].Add(-m.report.Took) }

func (m *move) committed() bool { return m.report.Outcome == trace.Moved }

// partNames name the times between a move's edges.
var partNames = [...]string{"staging, and waiting for a share of the links", "first pass", "later passes, and waiting for a turn", "pause", "check of the old memory"}

// edges are in order. A part that the move did not reach, or that nobody reported, takes no time.
func (m *move) edges() (edges [len(partNames) + 1]time.Time) {
	edges = [...]time.Time{m.begun(), m.at[trace.Copying], {}, m.at[trace.Paused], {}, m.at[trace.Ended]}
	if rounds := m.report.Rounds; len(rounds) > 0 && !edges[1].IsZero() {
		edges[2] = edges[1].Add(rounds[0].Took)
	}
	if m.committed() && !m.at[trace.Paused].IsZero() { // by the source's clock, like the others
		edges[4] = m.at[trace.Paused].Add(m.report.Pause.Total)
	}
	for i := len(edges) - 2; i >= 0; i-- {
		if edges[i].IsZero() || edges[i].After(edges[i+1]) {
			edges[i] = edges[i+1]
		}
	}
	return edges
}

func (m *move) firstPassEnd() time.Time { return m.edges()[2] }
func (m *move) resumed() time.Time      { return m.edges()[4] }

// A host is a source.
type host struct {
	name     string
	attempts []*move // in order of their start
}

// last is when its last committed move passed an edge.
func (h *host) last(edge func(*move) time.Time) (latest time.Time) {
	for _, m := range h.attempts {
		if m.committed() && edge(m).After(latest) {
			latest = edge(m)
		}
	}
	return latest
}

func (h *host) empty() time.Time { return h.last((*move).resumed) }

// A state is what a host is doing. With several moves under way, the first of their states counts.
type state int

const (
	inFirstPass state = iota
	inLaterPasses
	staging
	beforeFirstMove
	betweenMoves
	stateCount
)

var stateNames = [stateCount]string{"sending a first pass", "only later passes and pauses", "staged, and waiting for a share of the links", "waiting for its first move", "waiting for its next move"}

func (h *host) stateAt(at time.Time) state {
	s := beforeFirstMove
	if !at.Before(h.attempts[0].begun()) {
		s = betweenMoves
	}
	for _, m := range h.attempts {
		switch edges := m.edges(); {
		case at.Before(edges[0]) || !at.Before(edges[4]):
		case at.Before(edges[1]):
			s = min(s, staging)
		case at.Before(edges[2]):
			s = min(s, inFirstPass)
		default:
			s = min(s, inLaterPasses)
		}
	}
	return s
}

// spent divides the time between two instants in which the host still had VMs.
func (h *host) spent(from, to time.Time) (spent [stateCount]time.Duration) {
	if empty := h.empty(); empty.Before(to) {
		to = empty
	}
	changes := []time.Time{to}
	for _, m := range h.attempts {
		edges := m.edges()
		changes = append(changes, edges[:]...)
	}
	slices.SortFunc(changes, time.Time.Compare)
	for _, next := range changes {
		if next.After(from) && !next.After(to) {
			spent[h.stateAt(from)] += next.Sub(from)
			from = next
		}
	}
	return spent
}
