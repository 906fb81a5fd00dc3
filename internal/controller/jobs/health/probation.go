package health

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
)

// This file keeps each host's failures, and works out its probation from them.

// A kind is a way in which a host fails. The values are the API's.
type kind string

const (
	stall       kind = "stall"        // it answered a poll late
	absence     kind = "absence"      // it did not answer
	crash       kind = "crash"        // its agent has restarted, and nobody had stopped the last one
	failedMoves kind = "failed-moves" // moves to it have failed, from more than one source
)

// A failure is one incident, however many polls and moves it has spoilt.
type failure struct {
	kind  kind
	began time.Time
	ended time.Time // zero while the host is away
}

// A record is what counts against one host. A sound host has none.
type record struct {
	failures []failure // oldest first
	slow     slowMark
}

// A sighting is what the last poll of a host has shown.
type sighting struct {
	rack   string
	run    uint64
	silent bool
	heldAt time.Time // when it was last in maintenance; zero once it has answered since
}

// An onset is the beginning of a failure, which may turn out not to be its host's own.
type onset struct {
	host           string
	began, noticed time.Time
	answering      int // how many hosts answered until then
	judged         bool
}

// A Poll is one call for a host's status, or else a gap in its pulse.
type Poll struct {
	Host, Rack   string
	Asked, Ended time.Time
	IsGap        bool
	Answered     bool
	Run          uint64 // differs for each run of the agent; zero if it does not say
	AfterStop    bool   // the run before this one was stopped on purpose
	Held         bool   // the host is in maintenance, and may be switched off at any time
}

// NotePoll takes in a poll. Each host's polls must come in the order in which they were asked.
func (t *Tracker) NotePoll(p Poll) {
	last, known := t.sightings[p.Host]
	if p.IsGap {
		if !p.Held && last.heldAt.IsZero() {
			t.charge(p.Host, failure{stall, p.Asked, p.Ended}, p.Ended)
		}
		return
	}
	restarted := p.Answered && last.run != 0 && p.Run != last.run
	r := t.records[p.Host]
	switch {
	case !last.heldAt.IsZero() && last.silent && p.Answered && p.Run == last.run && r.isOnProbation(p.Ended) && r.last().kind != crash:
		t.charge(p.Host, failure{absence, p.Asked, p.Ended}, p.Ended) // it was not switched off, and still flaps
	case !known && r == nil, p.Held, !last.heldAt.IsZero():
	case restarted && p.AfterStop && r.isAway():
		t.pardon(p.Host, r.last().began)
	case restarted && !p.AfterStop:
		t.charge(p.Host, failure{crash, p.Asked, p.Ended}, p.Ended)
	case last.silent:
	case !p.Answered:
		t.charge(p.Host, failure{kind: absence, began: p.Asked}, p.Ended)
	case known && p.Ended.Sub(p.Asked) > lateAnswer:
		t.charge(p.Host, failure{stall, p.Asked, p.Ended}, p.Ended)
	}
	if r := t.records[p.Host]; r.isAway() && (p.Answered || p.Held) {
		r.last().ended = p.Ended
		t.changed[p.Host] = true
	}
	if p.Held && !p.Answered {
		t.suspendProbation(p.Host, p.Ended)
	}

	next := sighting{p.Rack, last.run, !p.Answered, last.heldAt}
	if known && !last.silent {
		t.answering--
	}
	if p.Answered {
		t.answering++
		next.run = p.Run
	}
	if p.Held {
		next.heldAt = p.Ended
	} else if p.Answered && p.Asked.After(last.heldAt) {
		next.heldAt = time.Time{}
	}
	t.sightings[p.Host], t.racks[p.Rack] = next, true
}

// suspendProbation stops a crashed host's probation from running out while the host is powered off.
// That time does not show that the host has stopped crashing.
func (t *Tracker) suspendProbation(host string, now time.Time) {
	r := t.records[host]
	if r.isOnProbation(now) && r.last().kind == crash && now.Sub(r.last().ended) > suspensionStep {
		r.last().ended = now
		t.changed[host] = true
	}
}

// NoteFailedMove records that a move has lost its destination. The destination is charged with a
// failure only once two sound sources have said so, because a single source may be at fault itself,
// or be lying.
func (t *Tracker) NoteFailedMove(path Path, now time.Time) {
	if t.Health(path.From, now) != plan.Sound {
		return
	}
	earlier, accused := t.accusers[path.To]
	t.accusers[path.To] = accuser{path.From, now}
	if accused && earlier.host != path.From && now.Sub(earlier.at) < shortMemory && t.Health(earlier.host, now) == plan.Sound {
		t.charge(path.To, failure{failedMoves, earlier.at.Add(-failedMoveDelay), now}, now)
		delete(t.accusers, path.To)
	}
}

// An accuser is the source of the last move that failed at some destination.
type accuser struct {
	host string
	at   time.Time
}

// charge adds a failure to a host's record, or merges it with the last failure if they overlap. A
// late answer only prolongs a probation, because one busy minute can bring dozens.
func (t *Tracker) charge(host string, f failure, now time.Time) {
	r := t.edit(host)
	prolongs := f.kind == stall && len(r.failures) > 1 && r.isOnProbation(now)
	if last := r.last(); last != nil && (prolongs || r.isAway() || f.began.Before(last.ended.Add(sameIncident))) {
		if !r.isAway() {
			last.ended = f.ended
		}
		if last.kind == stall || f.kind == crash {
			last.kind = f.kind
		}
		return
	}
	r.failures = append(r.failures[max(len(r.failures)-keptFailures+1, 0):], f)
	if n := len(t.onsets); n > 0 && now.Before(t.onsets[n-1].noticed) {
		now = t.onsets[n-1].noticed // so that they stay in order
	}
	t.onsets = append(t.onsets, onset{host: host, began: f.began, noticed: now, answering: t.answering})
}

// pardon takes back the host's failure that began then.
func (t *Tracker) pardon(host string, began time.Time) {
	r := t.edit(host)
	r.failures = slices.DeleteFunc(r.failures, func(f failure) bool { return f.began.Equal(began) })
}

// edit returns a host's record, to be changed.
func (t *Tracker) edit(host string) *record {
	if t.records[host] == nil {
		t.records[host] = &record{}
	}
	t.changed[host] = true
	t.version++
	return t.records[host]
}

// PardonSharedFailures removes the failures that hosts all over the fleet had at once, because it
// is far likelier that the controller itself was cut off, or short of CPU. It keeps crashes, which
// the controller cannot have caused.
func (t *Tracker) PardonSharedFailures(now time.Time) {
	firstAt := func(at time.Time) int {
		i, _ := slices.BinarySearchFunc(t.onsets, at, func(o onset, at time.Time) int { return o.noticed.Compare(at) })
		return i
	}
	for i := range firstAt(now.Add(-atOnce)) {
		o := &t.onsets[i]
		if o.judged {
			continue
		}
		o.judged = true
		together := t.onsets[firstAt(o.noticed.Add(-atOnce)):firstAt(o.noticed.Add(atOnce))]
		if last := t.records[o.host].last(); last != nil && last.kind != crash && t.areEverywhere(together) {
			t.pardon(o.host, o.began)
		}
	}
	t.onsets = t.onsets[firstAt(now.Add(-2*atOnce)):]
}

// areEverywhere reports whether failures are too widespread for a few racks' power or switches.
func (t *Tracker) areEverywhere(together []onset) bool {
	if len(together) > max(together[0].answering/2, 1) {
		return true
	}
	if len(together) <= mostFailingTogether {
		return false
	}
	racks := map[string]bool{}
	return slices.ContainsFunc(together, func(o onset) bool {
		racks[t.sightings[o.host].rack] = true
		return len(racks) > min(len(t.racks)/2, mostRacksFailingTogether)
	})
}

// last returns the latest failure, or nil if there is none. r may be nil.
func (r *record) last() *failure {
	if r == nil || len(r.failures) == 0 {
		return nil
	}
	return &r.failures[len(r.failures)-1]
}

func (r *record) isAway() bool { return r.last() != nil && r.last().ended.IsZero() }

// hasFailed reports whether the record has more than a single late answer, which any host gives now
// and then.
func (r *record) hasFailed() bool {
	return r.last() != nil && (len(r.failures) > 1 || r.last().kind != stall)
}

// outages counts the failures that were worse than a late answer.
func (r *record) outages() (n int) {
	for _, f := range r.failures {
		if f.kind != stall {
			n++
		}
	}
	return n
}

// FailedSince reports whether the host has been away or late at any time since then.
func (t *Tracker) FailedSince(host string, since time.Time) bool {
	r := t.records[host]
	return r.isAway() || r.last() != nil && r.last().ended.After(since)
}

// HasOnlyStalled reports whether nothing but late answers counts against the host.
func (t *Tracker) HasOnlyStalled(host string) bool {
	return t.records[host] != nil && t.records[host].outages() == 0 && !t.IsSlow(host)
}

// probationEnds returns the end of the probation of a host that has failed and is back. Each
// failure doubles the probation.
func (r *record) probationEnds() time.Time {
	return r.last().ended.Add(firstProbation << (len(r.failures) - 1))
}

func (r *record) isOnProbation(now time.Time) bool {
	return r.hasFailed() && (r.isAway() || now.Before(r.probationEnds()))
}

// Health says how far a host is to be avoided now.
func (t *Tracker) Health(host string, now time.Time) plan.Health {
	switch r := t.records[host]; {
	case r.isOnProbation(now) && r.outages() > 1:
		return plan.Failing
	case r.isOnProbation(now), t.IsSlow(host):
		return plan.Suspect
	}
	return plan.Sound
}

// ShowHealth sets the health of the fleet's hosts, and names the hosts whose health has changed.
func (t *Tracker) ShowHealth(f plan.Fleet, now time.Time) (changed []string) {
	for name := range t.records { // any order
		if h, health := f[name], t.Health(name, now); h != nil && h.Health != health {
			h.Health, changed = health, append(changed, name)
		}
	}
	slices.Sort(changed)
	return changed
}

// Version changes whenever a host's health may have become worse.
func (t *Tracker) Version() int { return t.version }

// WatchList names the hosts to poll more often than the rest: those that have just failed for the
// first time. In a large fleet, the routine polls would miss most of a host's flapping.
func (t *Tracker) WatchList(now time.Time) (hosts []string) {
	for name, r := range t.records { // any order
		if len(r.failures) == 1 && !r.isAway() && now.Sub(r.last().ended) < shortMemory {
			hosts = append(hosts, name)
		}
	}
	slices.Sort(hosts)
	return hosts[:min(len(hosts), maxWatched)]
}

// forgetFailures forgets the failures that are too old to count.
func (t *Tracker) forgetFailures(now time.Time) {
	maps.DeleteFunc(t.accusers, func(_ string, a accuser) bool { return now.Sub(a.at) > shortMemory })
	for name, r := range t.records { // any order
		memory := shortMemory
		if r.hasFailed() {
			memory = longMemory
		}
		for len(r.failures) > 0 && !r.failures[0].ended.IsZero() && now.Sub(r.failures[0].ended) > memory {
			r.failures = r.failures[1:]
			t.changed[name] = true
		}
	}
}

// KeepOnly forgets the hosts that have left the fleet.
func (t *Tracker) KeepOnly(exists func(host string) bool) {
	for name := range t.records { // any order
		if !exists(name) {
			*t.edit(name) = record{}
		}
	}
}
