package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A move goes through the stages of package control as its grant allows, and only counts bytes.
// Its handover takes one step, and cannot fail halfway: package handover explores that.
type move struct {
	fleet.Move
	w        *world
	from, to *host
	spec     fleet.Spec
	permit   fleet.Permit
	started  time.Time

	source, staged *vmCopy

	grant     control.Grant
	grantedBy []*order // the orders that would allow its latest grant
	stage     control.Stage
	ahead     bool // it has been told to copy ahead, and has not caught up since
	sent      fleet.Bytes
	sentAhead fleet.Bytes
	filled    fleet.Bytes
	left      fleet.Bytes
	cancelled error
	report    *trace.Report
	changed   wait.News
}

const (
	openTimeout = 5 * time.Second
	hotShare    = 16 // one page in so many is sent again
)

func (m *move) enter(stage control.Stage) {
	m.stage = stage
	m.changed.Tell()
}

func (m *move) setGrant(g control.Grant) {
	m.grant = g
	m.ahead = m.ahead || g.Mode == control.Prepare
}

// advance is one tick of the move.
func (m *move) advance(elapsed time.Duration) {
	switch {
	case m.stage == control.Ended, m.stage == control.Paused:
	case m.stage == control.Resumed:
		m.awaitSettlement()
	case m.stage > control.Staging && m.lostDestination():
		m.blameDestination(trace.Aborted, "lost "+m.To)
	case m.cancelled != nil:
		m.abort(m.cancelled)
	case time.Until(m.grant.Deadline) < m.spec.Policy.MaxSilence:
		m.abort(fmt.Errorf("the move needs more time, and %s 0s", trace.TooLate))
	case m.stage == control.Staging:
		m.setUp()
	default:
		m.copyPages(elapsed)
	}
}

func (m *move) setUp() {
	c := m.from.copies[m.spec.Name]
	switch {
	case c == nil || c.gate != fleet.Running:
		m.abort(errors.New("the VM has gone"))
	case c.move != nil && c.move != m: // it waits for the earlier move to end
	case !m.from.reachesStore() || !m.to.reachesStore() && m.from.reaches(m.to) && m.source != nil:
		if time.Since(m.started) > openTimeout {
			m.abort(errors.New("cannot reach the ledger"))
		}
	case m.source == nil:
		m.open(c)
	default:
		m.stageCopy()
	}
}

func (m *move) open(c *vmCopy) {
	m.source = c
	c.move = m
	record, err := m.from.claim(c)
	if err == nil {
		err = m.from.swap(record, handover.Open(record, m.permit))
	}
	if err == nil && !c.label.Opened(m.from.record(c.spec.Name), m.ID) {
		err = errors.New("the record changed while the move was being opened")
	}
	if err != nil {
		m.abort(err)
		return
	}
	m.w.checkNotSaidOver(m, "opened")
}

func (m *move) stageCopy() {
	record := m.to.record(m.spec.Name)
	switch {
	case !m.from.reaches(m.to):
		m.blameDestination(trace.Aborted, "lost "+m.To)
	case !handover.Names(record, m.Move):
		m.blameDestination(trace.Refused, "the ledger does not name the move")
	case m.to.refusesVMs > 0 || m.to.copies[m.spec.Name] != nil || m.to.used()+m.spec.Memory > m.to.Memory:
		m.w.count("refusals by a destination")
		m.blameDestination(trace.Refused, m.To+" has no room for the VM")
	case m.from.disks[m.spec.Name].label.AwaitsPeer() && time.Since(m.started) < openTimeout:
	default:
		m.spec = record.VM.Spec
		if err := m.beginCopyOfDisk(); err != nil {
			m.blameDestination(trace.Refused, err.Error())
			return
		}
		label := handover.Label{Sequence: record.VM.Sequence + 1, Incarnation: record.Incarnation, Move: m.Move, Permit: m.permit}
		m.staged = &vmCopy{spec: m.spec, gate: fleet.Staged, label: label, move: m}
		m.to.copies[m.spec.Name] = m.staged
		m.left = m.spec.Memory
		m.enter(control.Staged)
	}
}

func (m *move) hasDisk() bool { return m.spec.Guest.Disk != "" }

func (m *move) beginCopyOfDisk() error {
	if !m.hasDisk() {
		return nil
	}
	if err := m.from.offerDisk(m.spec.Name, m.ID, m.To); err != nil {
		return err
	}
	return m.to.acceptDisk(m.spec.Name, m.From, m.from.disks[m.spec.Name].label)
}

func (m *move) copyPages(elapsed time.Duration) {
	if m.stage.Sending() {
		m.fill(elapsed)
		sent := min(m.left, fleet.Bytes(float64(m.rate())*elapsed.Seconds()))
		m.sent += sent
		m.left -= sent
	}
	if m.grant.Mode == control.Prepare {
		m.sentAhead = m.sent
	}
	for next := m.nextStage(); next != m.stage; next = m.nextStage() {
		if next == control.Prepared || next == control.Copied {
			m.left = m.spec.Memory / hotShare
		}
		m.ahead = m.ahead && next != control.CatchingUp
		m.enter(next)
	}
	if m.stage == control.Paused {
		m.w.checkPause(m)
		time.AfterFunc(m.w.dice.between(time.Millisecond, m.spec.Policy.MaxSilence), m.endPause)
	}
}

func (m *move) nextStage() control.Stage {
	g := m.grant
	finishing := m.stage == control.Converging || m.stage == control.Ready
	switch {
	case m.stage == control.Staged && g.Rate > 0:
		return control.Copying
	case m.stage == control.Copying && m.left == 0, m.stage == control.CatchingUp && m.left == 0, finishing && !g.MayFinish():
		return control.Copied
	case m.stage == control.Copied && m.ahead:
		return control.Prepared
	case m.stage == control.Prepared && g.Mode != control.Prepare && g.Rate > 0:
		return control.CatchingUp
	case m.stage == control.Copied && g.MayFinish():
		return control.Converging
	case finishing && m.left == 0 && g.HasTurn(time.Now()):
		return control.Paused
	case finishing && m.left == 0:
		return control.Ready
	}
	return m.stage
}

func (m *move) lostDestination() bool {
	return !m.from.reaches(m.to) || m.to.copies[m.spec.Name] != m.staged
}

func (m *move) endPause() {
	switch {
	case m.stage != control.Paused:
	case m.lostDestination():
		m.blameDestination(trace.Aborted, "lost "+m.To)
	case m.hasDisk() && (m.from.completeCopy(m.spec.Name, m.ID, m.to) != nil || m.to.arriveDisk(m.spec.Name, m.ID) != nil):
		m.abort(errors.New("the move of the disk has ended"))
	default:
		m.handOver()
	}
}

func (m *move) handOver() {
	m.source.gate = fleet.Released
	m.w.checkNotSaidOver(m, "handed over")
	m.w.handedOver[m.ID], m.w.movedTo[m.spec.Name+" "+m.To] = true, true
	m.w.noteMoved(m)
	m.to.run(m.staged)
	m.enter(control.Resumed)
}

// awaitSettlement lets the source delete its copy once it can know that the destination has
// claimed the VM. If the destination has died first, the VM is in doubt.
func (m *move) awaitSettlement() {
	heard := m.from.reaches(m.to) || m.from.reachesStore()
	settled := m.staged.claimed || m.staged.gate == fleet.Released
	switch {
	case heard && settled:
		delete(m.from.copies, m.spec.Name)
		if name := m.spec.Name; m.hasDisk() && m.from.reaches(m.to) {
			m.from.settleDisk(name, m.To, m.to.disks[name].label)
			m.to.settleDisk(name, m.From, m.from.disks[name].label)
		}
		m.end(trace.Report{Outcome: trace.Moved, Sequence: m.staged.label.Sequence, Digest: 1, Frozen: 1 + m.w.missedWrites})
	case m.hasDisk() && m.inDoubt() && m.from.reachesStore() && m.from.record(m.spec.Name).VM.Host == m.To: // the record has followed the disk
		m.from.discard(m.spec.Name)
	case m.report == nil && m.inDoubt():
		m.w.count("moves in doubt")
		m.report = &trace.Report{Outcome: trace.InDoubt, Reason: m.To + " vanished", Started: m.started}
		m.changed.Tell()
	}
}

func (m *move) inDoubt() bool {
	return m.stage == control.Resumed && !m.staged.claimed && m.to.copies[m.spec.Name] != m.staged
}

func abortedReport(reason string) trace.Report {
	return trace.Report{Outcome: trace.Aborted, Reason: reason}
}

func (m *move) abort(why error) { m.unwind(abortedReport(why.Error())) }

func (m *move) blameDestination(outcome trace.Outcome, reason string) {
	m.unwind(trace.Report{Outcome: outcome, Reason: reason, DestinationFailed: true})
}

// unwind ends a move whose VM has stayed. Its source then claims the record, which aborts the move there.
func (m *move) unwind(report trace.Report) {
	if m.staged != nil && m.to.copies[m.spec.Name] == m.staged {
		delete(m.to.copies, m.spec.Name)
		m.to.stopFilling(m.spec.Name)
		m.to.discarded = append(m.to.discarded, m.ID)
	}
	if c := m.source; c != nil {
		c.move = nil
		c.claimed = false
		if m.from.reachesStore() && m.from.copies[m.spec.Name] == c {
			defer m.from.claim(c)
		}
	}
	m.end(report)
}

func (m *move) end(report trace.Report) {
	if m.stage == control.Ended {
		return
	}
	m.w.note("%s: move of %s to %s: %s %s", m.From, m.spec.Name, m.To, report.Outcome, report.Reason)
	report.Started = m.started
	report.Took = time.Since(m.started)
	report.Sent = m.sent
	m.report = &report
	m.enter(control.Ended)
}
