package events

import (
	"cmp"
	"context"
	"maps"
	"math"
	"strconv"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const moveDraft = "move/"

// permitDetail is where a move's draft keeps its PermitSerial.
const permitDetail = "permit"

// The kinds of a move's events. Every move has one or both of the first two, and then its outcome.
const (
	MovePrepare = "move.prepare"
	MoveNotice  = "move.notice"
	MoveOutcome = "move.outcome"
)

// An Announcement is what is told of one attempt to move a VM.
type Announcement struct {
	fleet.Move
	VM          fleet.Spec
	Author, Job string
	Record      fleet.VM // as it is now, which tells how an earlier move has ended

	// PermitSerial is kept for the next leader, which may have to revoke the permit. No event has it.
	PermitSerial int64

	MakesRoom  bool     // the VM moves only to make room for others
	Overridden []string // see ferryv1.Task

	// Ahead means that the move only copies ahead, and will not pause its VM without another notice.
	Ahead bool
}

func (m Announcement) kind() string {
	if m.Ahead {
		return MovePrepare
	}
	return MoveNotice
}

// An owed is a move that has had its notice, and not yet its last outcome.
type owed struct {
	notice  *ferryv1.Event
	written <-chan struct{}

	// unwatchedSince is when the log inherited the move from an earlier leader. It is
	// zero once a job follows the move.
	unwatchedSince time.Time
}

func (o *owed) id() string { return o.notice.Details["move"] }

func (o *owed) permitSerial() int64 {
	serial, _ := strconv.ParseInt(o.notice.Details[permitDetail], 10, 64) // an older release kept none
	return serial
}

// Owed returns the moves that have had a notice and no outcome. Of each VM it gives only the name.
func (l *Log) Owed() (moves []Announcement) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for vm, o := range fleet.InOrder(l.moves) {
		details := o.notice.Details
		move := fleet.Move{ID: o.id(), From: details["from"], To: details["to"]}
		moves = append(moves, Announcement{Move: move, VM: fleet.Spec{Name: vm}, Job: details["job"], PermitSerial: o.permitSerial()})
	}
	return moves
}

// Announce appends a move's notice unless it has had that notice, and returns when the
// ledger has it. It must be called before the source is told to go on, and End after that.
func (l *Log) Announce(ctx context.Context, m Announcement) error {
	notice := &ferryv1.Event{
		Author: m.Author, Kind: m.kind(), Subjects: []string{m.VM.Name},
		Details: map[string]string{
			"move": m.ID, "job": m.Job, "from": m.From, "to": m.To,
			"tenant": m.VM.Tenant, "max_silence": m.VM.Policy.MaxSilence.String(),
		},
	}
	if m.MakesRoom {
		notice.Details["makes_room"] = "true"
	}
	if len(m.Overridden) > 0 {
		notice.Details["overridden"] = strings.Join(m.Overridden, ",")
	}
	written, err := l.announce(ctx, notice, m)
	if err != nil {
		return err
	}
	return l.await(ctx, written)
}

// Owes reports whether the move has had a notice of any kind, and no outcome.
func (l *Log) Owes(m Announcement) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.moves[m.VM.Name]
	return o != nil && o.id() == m.ID
}

// Announced reports whether the ledger has the move's notice.
func (l *Log) Announced(m Announcement) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.moves[m.VM.Name]
	if o == nil || o.id() != m.ID || o.notice.Kind != m.kind() {
		return false
	}
	select {
	case <-o.written:
		return true
	default:
		return false
	}
}

func (l *Log) announce(ctx context.Context, notice *ferryv1.Event, m Announcement) (<-chan struct{}, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err() // the move may have had its outcome already
	}
	vm := notice.Subjects[0]
	switch earlier := l.moves[vm]; {
	case earlier == nil:
	case earlier.id() != notice.Details["move"]:
		l.finish(earlier, earlier.outcomeBy(m.Record))
	case earlier.notice.Kind == notice.Kind:
		earlier.unwatchedSince = time.Time{}
		return earlier.written, nil
	}
	l.add(notice)
	notice.Details[permitDetail] = strconv.FormatInt(m.PermitSerial, 10)
	if m.VM.Hypervisor.Abilities().Engine == fleet.StreamEngine {
		notice.Details["memory"] = ferryv1.MemoryUnverified // for an outcome without a digest
	}
	l.setDraft(moveDraft+vm, notice)
	l.moves[vm] = &owed{notice: notice, written: l.newest.written}
	return l.newest.written, nil
}

// End appends the outcome of a move that the ledger has closed. It does not wait for the ledger.
func (l *Log) End(vm, move string, report trace.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := l.moves[vm]; o != nil && o.id() == move {
		l.finish(o, report)
	}
}

// NoteDoubt appends the outcome of a move that is in doubt. Another follows when the doubt has ended.
func (l *Log) NoteDoubt(vm, move string, report trace.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := l.moves[vm]; o != nil && o.id() == move {
		l.add(outcomeEvent(o.notice, report))
	}
}

func (l *Log) finish(o *owed, report trace.Report) {
	vm := o.notice.Subjects[0]
	l.add(outcomeEvent(o.notice, report))
	l.setDraft(moveDraft+vm, nil)
	delete(l.moves, vm)
}

const missedWrite = "the whole-memory check failed: a write was missed, so the VM's memory may be corrupt"

// NoteDamaged appends an event for each of the VMs, unless this term has.
func (l *Log) NoteDamaged(vms []fleet.VM) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, vm := range vms {
		if key := vm.Name + "/" + vm.Host; !l.damaged[key] {
			l.damaged[key] = true
			l.add(&ferryv1.Event{
				Author: Ferry, Kind: "vm.damaged", Subjects: []string{vm.Name}, Reason: missedWrite,
				Details: map[string]string{"tenant": vm.Tenant, "host": vm.Host, "memory": "damaged"},
			})
		}
	}
}

// NoteCheck appends the result of a memory check that has come after its move had ended.
func (l *Log) NoteCheck(vm fleet.Spec, job string, move *ferryv1.Attempt) {
	event := &ferryv1.Event{
		Author: Ferry, Kind: "vm.checked", Subjects: []string{vm.Name},
		Details: map[string]string{"tenant": vm.Tenant, "move": move.Id, "job": job, "memory": move.MemoryCheck},
	}
	if move.MemoryCheck == ferryv1.MemoryDamaged {
		event.Reason = missedWrite
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(event)
}

func outcomeEvent(notice *ferryv1.Event, report trace.Report) *ferryv1.Event {
	details := maps.Clone(notice.Details)
	delete(details, "max_silence")
	delete(details, permitDetail)
	if frames := report.Frames; frames != nil {
		details["dropped"] = strconv.FormatUint(frames.Dropped, 10)
		details["longest_wait"] = frames.LongestWait.Round(time.Millisecond).String()
	}
	if longest := max(report.Pause.Total, report.CalledOff.Total); longest > 0 {
		details["pause"] = longest.Round(time.Microsecond).String()
	}
	if report.Throttle > 0 || details["pause"] != "" {
		details["slowdown"] = strconv.FormatFloat(math.Ceil(report.Throttle*1000)/1000, 'f', -1, 64)
	}
	if report.Digest != 0 {
		delete(details, "memory")
	}
	if details["memory"] = cmp.Or(details["memory"], report.MemoryCheck()); report.Outcome != trace.Moved {
		delete(details, "memory")
	}
	if details["memory"] == ferryv1.MemoryDamaged {
		report.Reason = missedWrite
	}
	return &ferryv1.Event{
		Author: notice.Author, Kind: MoveOutcome, Subjects: notice.Subjects, Details: details,
		Outcome: clip(string(report.Outcome)), Reason: clip(report.Reason),
	}
}

// outcomeBy is how a move has ended, as far as its VM's record shows. A VM can also come to the
// move's destination by being stopped and given to that host.
func (o *owed) outcomeBy(record fleet.VM) trace.Report {
	switch recorded := record.Move.ID == o.id(); {
	case recorded && record.Move.State == fleet.Settled:
		return trace.Report{Outcome: trace.Moved}
	case !recorded && record.Host == o.notice.Details["to"]:
		return trace.Report{Outcome: Unknown, Reason: "the move ended while no controller followed it; the VM now belongs to its destination"}
	case !recorded && o.permitSerial() != 0 && record.Permit.Serial > o.permitSerial():
		return trace.Report{Outcome: Unknown, Reason: "the move ended while no controller followed it, and the VM's record has been replaced since"}
	}
	return trace.Report{Outcome: trace.Aborted, Reason: "the move ended while no controller followed it"}
}

func (l *Log) inheritMove(notice *ferryv1.Event, restored bool) {
	written := make(chan struct{})
	close(written)
	o := &owed{notice: notice, written: written, unwatchedSince: time.Now()}
	l.moves[notice.Subjects[0]] = o
	if restored {
		l.finish(o, trace.Report{Outcome: Unknown, Reason: "the store has begun again, after a restart or a restore, and may have lost the end of the move; see `ferry vm list` for where the VM runs"})
	}
}

// watchMoves appends the outcome of each move that ends while no job follows it, as one
// does between two leaders. It returns when the term ends.
func (l *Log) watchMoves(recordOf func(vm string) (fleet.VM, bool)) {
	for wait.For(l.term, watchMovesInterval) {
		for vm, o := range l.unwatched() {
			record, _ := recordOf(vm)
			l.finishIfEnded(vm, o, record)
		}
	}
}

func (l *Log) unwatched() map[string]*owed {
	l.mu.Lock()
	defer l.mu.Unlock()
	moves := maps.Clone(l.moves)
	maps.DeleteFunc(moves, func(_ string, o *owed) bool { return o.unwatchedSince.IsZero() })
	return moves
}

func (l *Log) finishIfEnded(vm string, o *owed, record fleet.VM) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.moves[vm] != o || o.unwatchedSince.IsZero() {
		return
	}
	opened := record.Move.ID == o.id()
	closed := opened && !record.Move.UnderWay()
	neverOpened := !opened && time.Since(o.unwatchedSince) > moveOpeningTimeout
	if closed || neverOpened {
		l.finish(o, o.outcomeBy(record))
	}
}
