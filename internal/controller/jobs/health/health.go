// Package health remembers which hosts and paths have failed or are slow, so that moves go elsewhere.
//
//	probation.go  a host's failures, and for how long they count against it
//	probes.go     slow hosts, found before a VM is sent to them
//	health.go     paths on which moves have failed or crawled
//	rates.go      what links and CPUs really carry
//	remembered.go what they carried for earlier jobs
//
// All that it knows is inferred, and may be wrong. So its callers use it to choose destinations and
// to order moves, and never to refuse a job. Only a long Spell ends a move. The package does no I/O and reads no
// clock. Whether a host's agent answers now is for package inventory to say.
package health

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Path is a source and a destination. A destination can answer the controller and
// still be unreachable from one source, so failures count against the path.
type Path struct{ From, To string }

// A Tracker holds what polls, probes and moves have shown. It is not safe for concurrent use. Its
// work in a turn of the runner's loop grows with the hosts that are sick or busy, and not with the fleet.
type Tracker struct {
	records map[string]*record // by host, as are the other maps with names for keys
	changed map[string]bool    // since TakeChanged
	saved   map[string]bool    // the ledger has a record
	version int

	sightings map[string]sighting
	racks     map[string]bool // of the sightings
	answering int             // how many of the sightings are not silent
	onsets    []onset         // of the latest failures, in the order in which they were noticed
	accusers  map[string]accuser

	inquiries map[string]*inquiry
	provenAt  map[string]time.Time // when the host was last seen to receive fast enough
	slowRacks map[string]slowLink  // those whose own probes were slow, by rack
	crawls    map[string]crawlFinding
	witnesses int // how many have been picked

	backoffs map[Path]backoff
	suspects map[string][]slowLink // by the source whose moves crawled to them, oldest first
	blamed   map[string]slowLink   // the sources that have crawled wherever they tried

	gauges       map[plan.LinkName]gauge
	remembered   Remembered
	changedRates map[plan.LinkName]bool // since TakeChangedRates
}

// A backoff keeps moves off a path for a while.
type backoff struct {
	reason string
	length time.Duration
	until  time.Time
}

// A slowLink is a host whose link has seemed to carry only so much.
type slowLink struct {
	host  string
	rate  fleet.Rate
	since time.Time
}

// NewTracker returns a tracker to which all hosts and paths are healthy.
func NewTracker() *Tracker {
	return &Tracker{
		records: map[string]*record{}, changed: map[string]bool{}, saved: map[string]bool{},
		sightings: map[string]sighting{}, racks: map[string]bool{}, accusers: map[string]accuser{},
		inquiries: map[string]*inquiry{}, provenAt: map[string]time.Time{}, slowRacks: map[string]slowLink{},
		backoffs: map[Path]backoff{}, suspects: map[string][]slowLink{}, blamed: map[string]slowLink{},
		crawls: map[string]crawlFinding{}, gauges: map[plan.LinkName]gauge{}, remembered: Remembered{}, changedRates: map[plan.LinkName]bool{},
	}
}

// BackOffPath keeps moves off a path on which one has failed, for twice as long each time.
func (t *Tracker) BackOffPath(path Path, reason string, now time.Time) {
	t.backOff(path, failedPathBackoff, reason, now)
}

func (t *Tracker) backOff(path Path, least time.Duration, reason string, now time.Time) {
	if last := t.backoffs[path]; now.After(last.until) {
		length := min(max(2*last.length, least), maxPathBackoff)
		t.backoffs[path] = backoff{reason, length, now.Add(length)}
	}
}

// BackoffReason says why moves should keep off the path now. It is empty if they need not.
func (t *Tracker) BackoffReason(path Path, now time.Time) string {
	if b := t.backoffs[path]; now.Before(b.until) {
		return b.reason
	}
	return ""
}

// Avoided returns, by source, the destinations that it should keep away from now, and why.
func (t *Tracker) Avoided(now time.Time) map[string]map[string]string {
	avoided := map[string]map[string]string{}
	for path, b := range t.backoffs { // any order
		if !now.Before(b.until) {
			continue
		}
		if avoided[path.From] == nil {
			avoided[path.From] = map[string]string{}
		}
		avoided[path.From][path.To] = b.reason
	}
	return avoided
}

// Insist is for a move that has no other path. It says from when the move may use
// this one: a short backoff is waited out, and a long one is dropped.
func (t *Tracker) Insist(path Path) (notBefore time.Time) {
	if t.backoffs[path].length >= slowPathBackoff {
		delete(t.backoffs, path)
	}
	return t.backoffs[path].until
}

// A move that crawls does not show which of its two hosts is slow. If no probe shows it either, the
// destination is suspected first, and the source tries another, and another. If one of those moves
// is fast, the suspects are marked slow. If none is, the source is to blame.
//
// A move that has sent nothing at all is more likely waiting for the store, or for its
// copy to be staged. That marks no host slow, and is tried elsewhere only once.

// Suspect notes that a move crawled at that rate, and keeps its source off the path.
func (t *Tracker) Suspect(path Path, rate fleet.Rate, reason string, now time.Time) {
	suspects := t.suspects[path.From]
	if n := len(suspects); n > 0 && suspects[n-1].host == path.To {
		suspects = suspects[:n-1] // moves that crawl together count once
	}
	t.suspects[path.From] = append(suspects, slowLink{path.To, rate, now})
	t.backOff(path, slowPathBackoff, reason, now)
}

// BlameSource is for a move that crawls. It reports true if the source has already
// crawled to so many other destinations that trying one more is not worth it.
func (t *Tracker) BlameSource(path Path, now time.Time) bool {
	if link, blamed := t.blamed[path.From]; blamed {
		t.blamed[path.From] = slowLink{path.From, link.rate, now}
		return true
	}
	if suspects := t.suspects[path.From]; len(suspects) > 0 && suspects[len(suspects)-1].rate == 0 {
		return t.blameAfter(1, path, now)
	}
	return t.blameAfter(maxSuspects, path, now)
}

// NoteNoAlternative is for a move that crawls, and has no other destination left to try.
// If it has tried any, the source is blamed.
func (t *Tracker) NoteNoAlternative(path Path, now time.Time) { t.blameAfter(1, path, now) }

// blameAfter blames the source, and clears its suspects, if it has so many besides the
// path's destination.
func (t *Tracker) blameAfter(count int, path Path, now time.Time) bool {
	others := slices.DeleteFunc(slices.Clone(t.suspects[path.From]), func(s slowLink) bool { return s.host == path.To })
	if len(others) < count {
		return false
	}
	for _, suspect := range others {
		delete(t.backoffs, Path{path.From, suspect.host})
	}
	delete(t.suspects, path.From)
	t.blamed[path.From] = slowLink{path.From, others[len(others)-1].rate, now}
	return true
}

// ConfirmSuspects is for a move that does not crawl. It marks slow each destination that
// the source has given up at a much lower rate, and returns those with their rates.
func (t *Tracker) ConfirmSuspects(path Path, rate fleet.Rate, now time.Time) map[string]fleet.Rate {
	if rate > confirmingSpeedup*t.blamed[path.From].rate {
		delete(t.blamed, path.From)
	}
	t.provenAt[path.To] = now
	confirmed := map[string]fleet.Rate{}
	left := slices.DeleteFunc(t.suspects[path.From], func(suspect slowLink) bool {
		if suspect.host == path.To || rate <= confirmingSpeedup*suspect.rate {
			return false
		}
		if suspect.rate > 0 {
			t.MarkSlow(suspect.host, suspect.rate, now)
			confirmed[suspect.host] = suspect.rate
		}
		return true
	})
	t.suspects[path.From] = left
	if len(left) == 0 {
		delete(t.suspects, path.From)
	}
	return confirmed
}

// HasBackoffs reports whether any path has lately been backed off.
func (t *Tracker) HasBackoffs() bool { return len(t.backoffs) > 0 }

// AllHealthy reports whether no path has lately been backed off, and no host has a record.
func (t *Tracker) AllHealthy() bool { return len(t.backoffs)+len(t.records) == 0 }

// Prune forgets what is too old to be of use.
func (t *Tracker) Prune(now time.Time) {
	t.forgetFailures(now)
	maps.DeleteFunc(t.provenAt, func(_ string, at time.Time) bool { return now.Sub(at) > probeLifetime })
	maps.DeleteFunc(t.crawls, func(_ string, c crawlFinding) bool { return now.Sub(c.at) > 2*crawlPatience })
	maps.DeleteFunc(t.slowRacks, func(_ string, s slowLink) bool { return now.Sub(s.since) > probeLifetime })
	maps.DeleteFunc(t.gauges, func(_ plan.LinkName, g gauge) bool { return now.Sub(g.at) > gaugeLifetime })
	t.forgetOldRates(now)
	maps.DeleteFunc(t.backoffs, func(_ Path, b backoff) bool { return now.Sub(b.until) > maxPathBackoff })
	maps.DeleteFunc(t.suspects, func(_ string, s []slowLink) bool { return now.Sub(s[len(s)-1].since) > maxPathBackoff })
	maps.DeleteFunc(t.blamed, func(_ string, s slowLink) bool { return now.Sub(s.since) > maxPathBackoff })
}
