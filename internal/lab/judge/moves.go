package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A move is one attempt, pieced together from the hosts' events, the ledger and
// the witnesses. A fault can leave holes in any one of them.
type move struct {
	fleet.Move // State is the last that the ledger showed
	vm         *vm
	span       // from the start of its copy

	phases              map[trace.Phase]int64 // when each was last passed
	paused, transferred []int64               // each time, since a pause that runs late is tried again
	waits               []span                // as a prepared move, for a drain
	report              *trace.Report
	landed              uint64 // the destination's digest
	frozen              uint64 // that of the source's whole memory
	granted             bool   // ownership passed to the destination, or may have
	sequence            uint32 // that it did so with
	resumed             int64  // when the destination's copy began to run; never if it did not

	silence, unexcusedSilence, controlSilence time.Duration

	unexcused []Check // that have failed because Ferry chose its destination

	convergence time.Duration
	converged   bool
	lost        int // requests, with no excuse
	lostLate    int // of those, the ones that a quicker machine might have saved

	isExtra bool // no step asked for it, so it can only be one that makes room
}

func (c *checker) gatherMoves() {
	byID := map[string]*move{}
	find := func(name string, m fleet.Move, at time.Time) *move {
		v := c.byName[name]
		if v != nil && m.ID != "" && byID[m.ID] == nil {
			m.State = ""
			byID[m.ID] = &move{Move: m, vm: v, span: span{at.UnixNano(), never}, phases: map[trace.Phase]int64{}, resumed: never}
			c.moves = append(c.moves, byID[m.ID])
		}
		return byID[m.ID]
	}
	for _, e := range c.Trace {
		if m := find(e.VM, e.Move, e.At); m != nil {
			m.noteEvent(e)
		}
	}
	for _, change := range c.Ledger {
		if m := find(change.VM.Name, change.VM.Move, change.At); m != nil {
			m.noteRecord(change.VM, change.At.UnixNano())
		}
	}
	slices.SortStableFunc(c.moves, func(a, b *move) int { return cmp.Compare(a.from, b.from) })
	for _, m := range c.moves {
		m.vm.moves = append(m.vm.moves, m)
	}
	for _, v := range c.byName {
		v.noteResumes()
	}
}

func (m *move) noteEvent(e trace.Event) {
	m.phases[e.Phase] = e.At.UnixNano()
	switch e.Phase {
	case trace.Prepared:
		m.waits = append(m.waits, span{e.At.UnixNano(), never})
	case trace.CatchingUp:
		if len(m.waits) > 0 {
			m.waits[len(m.waits)-1].to = e.At.UnixNano()
		}
	case trace.Paused:
		m.paused, m.frozen = append(m.paused, e.At.UnixNano()), 0
	case trace.Transferred:
		m.transferred = append(m.transferred, e.At.UnixNano())
		m.landed, m.sequence = e.Digest, e.Sequence
	case trace.Committed:
		m.granted, m.sequence = true, e.Sequence
	case trace.Checked:
		m.frozen = e.Digest
	case trace.Ended:
		m.to, m.report = e.At.UnixNano(), e.Report
		// A destination that has said that it is whole may die before it hears that
		// the source has let go, and nobody can tell that from a commit.
		m.granted = m.granted || e.Report != nil && e.Report.Outcome == trace.InDoubt && len(m.transferred) > 0
	}
}

func (m *move) noteRecord(record fleet.VM, at int64) {
	if m.State == fleet.Settled {
		return // a store that was put back says older things again
	}
	m.State = record.Move.State
	if record.Host == m.To && !m.granted {
		m.granted, m.sequence = true, record.Sequence
	}
	if m.report == nil && !record.Move.UnderWay() {
		m.to = min(m.to, at)
	}
}

// noteResumes gives each copy's first run to the last move to its host that had
// begun by then. A move that never ended does so when the next one begins.
func (v *vm) noteResumes() {
	for i, m := range v.moves {
		if m.to == never && i+1 < len(v.moves) {
			m.to = v.moves[i+1].from
		}
	}
	for _, r := range v.runs {
		if r.from != r.copy.Runs[0].From.UnixNano() {
			continue
		}
		for _, m := range slices.Backward(v.moves) {
			if m.To == r.copy.Host && m.from <= r.from && m.copied() {
				m.resumed = min(m.resumed, r.from)
				break
			}
		}
	}
}

// copied reports whether the move got as far as its first pass.
func (m *move) copied() bool {
	_, ended := m.phases[trace.Ended]
	return m.granted || len(m.phases) > 1 || len(m.phases) == 1 && !ended
}

// window is the time for which the move answers.
func (m *move) window() span { return span{m.from, m.to + watchedAfterMove} }

// watched is the parts of its window in which the VM is probed every millisecond. The VM of
// a move that waits is held only to its max_silence, like any other.
func (m *move) watched() (parts []span) {
	rest := m.window()
	for _, wait := range m.waits {
		if wait.to == never && m.phases[trace.Paused] > wait.from {
			break // a wait whose end the source did not report must not hide the pause
		}
		parts = append(parts, span{rest.from, wait.from})
		rest.from = wait.to
	}
	if rest.from != never {
		parts = append(parts, rest)
	}
	return parts
}

// outcome is how the move stood when the record ended.
func (m *move) outcome() trace.Outcome {
	switch {
	case m.State == fleet.Settled:
		return trace.Moved
	case m.report != nil:
		return m.report.Outcome
	case m.State == fleet.Aborted:
		return trace.Aborted
	case m.resumed != never:
		return trace.Moved
	case m.granted:
		return trace.InDoubt
	}
	return "unfinished"
}

// moveAt is the VM's latest move whose window holds an instant, or nil.
func (v *vm) moveAt(at int64) *move {
	for _, m := range slices.Backward(v.moves) {
		if m.copied() && m.window().holds(at) {
			return m
		}
	}
	return nil
}

func (m *move) String() string { return fmt.Sprintf("%s from %s to %s", m.vm.Name, m.From, m.To) }

func (m *move) pause() Pause {
	if m.report == nil {
		return Pause{}
	}
	p := m.report.Pause
	return Pause{millis(p.Stop), millis(p.Pages), millis(p.Commit), millis(max(p.Total-p.Stop-p.Pages-p.Commit, 0)), millis(p.Total)}
}

func (m *move) summary(start int64) MoveReport {
	s := MoveReport{
		VM: m.vm.Name, From: m.From, To: m.To,
		Outcome:        string(m.outcome()),
		Sequence:       m.sequence,
		At:             time.Duration(m.from - start).Seconds(),
		Silence:        millis(m.silence),
		ControlSilence: millis(m.controlSilence),
		Convergence:    millis(m.convergence),
		Lost:           m.lost,
		Pause:          m.pause(),
	}
	if m.to != never {
		s.Seconds = m.length().Seconds()
	}
	for _, pause := range m.vm.pauses() {
		if m.holds(pause.from) && pause.to != never {
			s.Stopped = max(s.Stopped, millis(pause.length()))
		}
	}
	if r := m.report; r != nil {
		s.Reason, s.Sent, s.Rounds, s.Pauses, s.Throttle = r.Reason, int64(r.Sent), len(r.Rounds), r.Pauses, r.Throttle
		if m.outcome() != trace.Moved || s.Sequence == 0 {
			s.Sequence = r.Sequence
		}
	}
	return s
}
