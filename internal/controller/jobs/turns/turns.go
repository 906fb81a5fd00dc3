// Package turns decides which of the moves that are ready may pause their VMs now.
//
// VMs are handed over no faster than the reflectors can tell every endpoint, and no two VMs
// of a spread group are paused at once. A move that waits for its turn keeps running and
// converging, so waiting costs only time. The package does no I/O and reads no clock.
package turns

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// A Queue is the moves under way, of all jobs. The zero Queue is empty.
type Queue struct {
	moves     []*Ticket // oldest first
	mayFinish []int     // the numbers of those that may finish unattended, in order
	joined    int       // how many ever have
	waiting   []*Ticket // those that are ready and have no turn, in order of arrival

	leftPaused map[string]string // see SetLeftPaused

	pace       float64 // handovers a second; zero for no limit
	measuredAt time.Time
	unanswered bool          // by every reflector, at the last measurement
	recent     []measurement // of the last paceMemory, oldest first
	provedAt   time.Time     // see ProvePace
	nextTurn   time.Time     // of a steady stream of handovers at that pace
	decidedAt  time.Time

	firstMiss, lastMiss time.Time // of the latest run of calls to MissPace
}

type measurement struct {
	pace float64
	at   time.Time
}

// A Ticket is one move's place in a Queue.
type Ticket struct {
	number     int
	stage      control.Stage
	group      string // empty unless its VM's group is to be spread
	maxSilence time.Duration

	turn      control.Window // the latest that it was given
	paced     bool           // it has had a turn, and its route is counted against the pace
	routeDue  time.Time      // by when it should have used its first turn; zero once it has
	heldUntil time.Time      // its VM may be paused until then, for all that is known

	// At a very low pace: when it may pause without a controller, and how far apart such promises then were.
	promised    time.Time
	promisedGap time.Duration
}

// Join adds a move. One that another leader began may still have a turn from that leader.
func (q *Queue) Join(vm fleet.Spec, inherited bool, now time.Time) *Ticket {
	q.joined++
	t := &Ticket{number: q.joined, group: spreadGroup(vm), maxSilence: vm.Policy.MaxSilence}
	if inherited {
		t.assumeTurn(now)
	}
	q.moves = append(q.moves, t)
	return t
}

// Leave takes out a move that has ended.
func (q *Queue) Leave(t *Ticket) {
	q.noteRoute(t, q.decidedAt) // it may have ended without reporting its resume
	q.setStage(t, control.Ended)
	q.moves = without(q.moves, t)
	q.waiting = without(q.waiting, t)
}

// Report takes in how far a move has come, and its VM's present policy.
func (q *Queue) Report(t *Ticket, vm fleet.Spec, stage control.Stage, now time.Time) {
	if stage >= control.Resumed {
		q.noteRoute(t, now)
	}
	q.setStage(t, stage)
	t.maxSilence = vm.Policy.MaxSilence
	if group := spreadGroup(vm); group != t.group {
		t.group = group
		t.turn = control.Window{}
		t.assumeTurn(now)
	}
	switch {
	case stage == control.Ready && !slices.Contains(q.waiting, t) && !now.Before(t.turn.Closes):
		q.waiting = append(q.waiting, t)
	case stage != control.Ready && stage != control.Converging:
		q.waiting = without(q.waiting, t)
	}
}

func (q *Queue) setStage(t *Ticket, stage control.Stage) {
	if t.stage == control.Ended {
		return // the move has left
	}
	t.stage = stage
	if i, listed := slices.BinarySearch(q.mayFinish, t.number); listed && !t.mayFinishUnattended() {
		q.mayFinish = slices.Delete(q.mayFinish, i, i+1)
	} else if !listed && t.mayFinishUnattended() {
		q.mayFinish = slices.Insert(q.mayFinish, i, t.number)
	}
}

// SetLeftPaused names, by group, a VM that is known to be paused although its source no longer reports.
func (q *Queue) SetLeftPaused(byGroup map[string]string) { q.leftPaused = byGroup }

// LoseContact is for a move whose source no longer reports. It soon holds up no other move: its keeper
// or its destination ends most pauses in good time, and SetLeftPaused is for the rest.
func (q *Queue) LoseContact(t *Ticket) {
	q.setStage(t, min(t.stage, control.Converging))
	q.waiting = without(q.waiting, t)
}

// NeedsPace reports whether any move may soon be handed over.
func (q *Queue) NeedsPace() bool {
	return slices.ContainsFunc(q.moves, func(t *Ticket) bool { return t.stage != control.Prepared && t.stage < control.Paused })
}

// UsualPace is the median of the handovers a second that the reflectors have lately allowed.
// Zero is no limit. Turns go by the latest measurements, but an estimate should not: one
// stall during a probe made a drain of 76 s look like 187 s.
func (q *Queue) UsualPace() float64 {
	var paces []float64
	for _, m := range q.recent {
		if !m.at.Before(q.provedAt) {
			paces = append(paces, m.pace)
		}
	}
	if len(paces) == 0 {
		return 0
	}
	slices.Sort(paces)
	return paces[len(paces)/2]
}

// ProvePace is SetPace for an answer that the reflectors have probed their links for. If it is higher
// than usual, estimates no longer go by the earlier answers, which were of idle links.
func (q *Queue) ProvePace(pace float64, now time.Time) {
	if pace > q.UsualPace() {
		q.provedAt = now
	}
	q.SetPace(pace, now)
}

// SetPace takes in the reflectors' answer. If none has answered, which is zero, the last pace stands.
func (q *Queue) SetPace(pace float64, now time.Time) {
	// A missed answer in between does not count, or each would put off the next turn again.
	wasKnownLow := q.pace < oneAtATimeBelow && len(q.recent) > 0 && now.Sub(q.recent[len(q.recent)-1].at) <= paceLifetime
	q.measuredAt = now
	if q.unanswered = pace <= 0; q.unanswered {
		q.nextTurn = earlier(q.nextTurn, now.Add(maxBlindSpacing))
		return
	}
	q.recent = slices.DeleteFunc(q.recent, func(m measurement) bool { return now.Sub(m.at) > paceMemory })
	q.recent = append(q.recent, measurement{pace, now})
	for i, m := range q.recent {
		if now.Sub(m.at) < paceRiseDelay || len(q.recent)-i <= paceRiseReadings {
			pace = min(pace, m.pace)
		}
	}
	if q.pace > 0 && q.nextTurn.After(now) {
		q.nextTurn = now.Add(time.Duration(float64(q.nextTurn.Sub(now)) * q.pace / pace))
	}
	q.pace = pace
	if q.isOneAtATime() && !wasKnownLow { // a route would wait behind the traffic that has shown this
		q.nextTurn = later(q.nextTurn, now.Add(min(q.spacing(), maxBlindSpacing)))
	}
}

// MissPace is SetPace for a question that no reflector has answered in time. They may be down, but on
// a very thin link their answers queue too. So if the pace is not known, turns wait a while for one.
func (q *Queue) MissPace(now time.Time) {
	if now.Sub(q.lastMiss) > paceLifetime {
		q.firstMiss = now
	}
	q.lastMiss = now
	if now.Sub(q.measuredAt) <= paceLifetime || now.Sub(q.firstMiss) >= firstPaceWait {
		q.SetPace(0, now)
	}
}

// Decide gives out the turns that are due, and returns the moves whose sources must be told.
// It must be called again by the time that it returns, and after any other change.
func (q *Queue) Decide(now time.Time) (given []*Ticket, again time.Time) {
	if now.Sub(q.decidedAt) > stallTimeout {
		// This controller has been frozen. Another may have led meanwhile, and given turns.
		for _, t := range q.moves {
			t.assumeTurn(now)
		}
	}
	q.decidedAt = now
	again = now.Add(tick)
	if now.Sub(q.measuredAt) > paceLifetime {
		return nil, again
	}
	// A move must not overtake another of its group, or it could keep the group to itself by
	// letting one turn after another run out.
	heldUp := map[string]bool{}
	for _, t := range slices.Clone(q.waiting) {
		if heldUp[t.group] || q.groupIsBusy(t, now) {
			heldUp[t.group] = true
			continue
		}
		if due := q.nextTurn.Add(-burst); due.After(now) {
			return given, earlier(again, due)
		}
		if !t.paced && q.isOneAtATime() && q.routeIsComing(now) {
			return given, again
		}
		if !t.paced {
			q.nextTurn = later(q.nextTurn, now).Add(q.spacing())
			t.paced = true
			t.routeDue = now.Add(t.turnLength())
		}
		q.waiting = without(q.waiting, t)
		t.giveTurn(now)
		given = append(given, t)
	}
	return given, again
}

// TurnOf is what a grant that is sent now should say about the move's turn.
//
// A move should end even if every controller dies. So one that has no turn yet is promised one
// for later, which each grant puts off again. Those promises are as far apart as the pace asks.
// A VM of a spread group gets none: only a controller knows when the others are paused.
func (q *Queue) TurnOf(t *Ticket, now time.Time) control.Window {
	if t.group != "" || now.Before(t.turn.Closes) {
		return t.turn
	}
	if q.isOneAtATime() && t.mayFinishUnattended() {
		return control.Window{Opens: q.promise(t, now), Closes: now.Add(endless)}
	}
	ahead, _ := slices.BinarySearch(q.mayFinish, t.number)
	return control.Window{Opens: now.Add(unattendedWait + time.Duration(ahead)*q.spacing()), Closes: now.Add(endless)}
}

// promise keeps the moves' promises apart, although their grants are sent at different times.
// One that is about to fall due goes behind all others.
func (q *Queue) promise(t *Ticket, now time.Time) time.Time {
	// One that was made at a much lower pace would hold up the drain for no reason.
	stands := func(t *Ticket) bool { return t.promisedGap <= 2*q.spacing() }
	first := now.Add(unattendedWait)
	if stands(t) && !t.promised.Before(first) {
		return t.promised
	}
	t.promised, t.promisedGap = first, q.spacing()
	for _, other := range q.moves {
		if other != t && !other.paced && stands(other) {
			t.promised = later(t.promised, other.promised.Add(q.spacing()))
		}
	}
	return t.promised
}

// mayFinishUnattended includes a move that last said that it was staged, which may have been let go since.
func (t *Ticket) mayFinishUnattended() bool {
	return t.stage != control.Prepared && t.stage >= control.Staged && t.stage < control.Paused
}

func (q *Queue) spacing() time.Duration {
	if q.pace == 0 {
		return 0
	}
	most := maxSpacing
	if q.unanswered {
		most = maxBlindSpacing
	}
	return time.Duration(min(float64(time.Second)/q.pace, float64(most)))
}

// isOneAtATime reports whether the pace is so low that each handover waits for the route of the last.
func (q *Queue) isOneAtATime() bool { return !q.unanswered && q.pace > 0 && q.pace < oneAtATimeBelow }

// noteRoute takes in that a move's route has set out, which may be long after its turn.
func (q *Queue) noteRoute(t *Ticket, now time.Time) {
	if !t.routeDue.IsZero() && q.isOneAtATime() {
		q.nextTurn = later(q.nextTurn, now.Add(q.spacing()))
	}
	t.routeDue = time.Time{}
}

// routeIsComing reports whether a move has had its turn, and is about to resume its VM.
func (q *Queue) routeIsComing(now time.Time) bool {
	return slices.ContainsFunc(q.moves, func(t *Ticket) bool { return now.Before(t.routeDue) })
}

// groupIsBusy reports whether another VM of the move's spread group may be paused.
func (q *Queue) groupIsBusy(t *Ticket, now time.Time) bool {
	if q.leftPaused[t.group] != "" {
		return true
	}
	return t.group != "" && slices.ContainsFunc(q.moves, func(other *Ticket) bool {
		return other != t && other.group == t.group && other.mayBePaused(now)
	})
}

func (t *Ticket) mayBePaused(now time.Time) bool {
	return t.stage == control.Paused || t.stage < control.Paused && now.Before(t.heldUntil)
}

// giveTurn lets the move pause. A move makes one route however often it pauses, so a turn
// needs an end only if others of its group are waiting.
func (t *Ticket) giveTurn(now time.Time) {
	t.turn = control.Window{Opens: now, Closes: now.Add(endless)}
	if t.group != "" {
		t.turn.Closes = now.Add(t.turnLength())
	}
	t.assumeTurn(now)
}

// assumeTurn allows for a turn that begins now, and a pause that begins as it ends.
func (t *Ticket) assumeTurn(now time.Time) {
	t.heldUntil = now.Add(t.turnLength() + t.maxSilence + pauseMargin)
}

// turnLength leaves time for one more pass, which takes less than max_silence.
func (t *Ticket) turnLength() time.Duration { return minTurn + t.maxSilence }

func spreadGroup(vm fleet.Spec) string {
	if !vm.MustSpread() {
		return ""
	}
	return vm.Group
}

func without(tickets []*Ticket, t *Ticket) []*Ticket {
	return slices.DeleteFunc(tickets, func(other *Ticket) bool { return other == t })
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
