// Package health remembers which paths have failed and which hosts are slow, so
// that later moves go elsewhere.
//
// All that it knows is inferred from moves, may be wrong, and soon expires. So its
// callers use it only to choose among destinations, and never to refuse a job or
// give up a move. The package does no I/O and reads no clock. Whether a host's agent
// answers at all is for package inventory to say.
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

// A Tracker holds what recent moves have shown. It is not safe for concurrent use.
type Tracker struct {
	backoffs map[Path]backoff
	suspects map[string]slowLink // by the source whose move crawled
	slow     map[string]slowLink // by host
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
	return &Tracker{backoffs: map[Path]backoff{}, suspects: map[string]slowLink{}, slow: map[string]slowLink{}}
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

// Avoided returns the destinations that a source should keep away from now, and why.
func (t *Tracker) Avoided(from string, now time.Time) map[string]string {
	avoided := map[string]string{}
	for path, b := range t.backoffs {
		if path.From == from && now.Before(b.until) {
			avoided[path.To] = b.reason
		}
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

// A move that crawls does not show which of its two hosts is slow. So the destination
// is suspected first, and the source tries another. If that move is fast, the suspect
// is marked slow. If that move crawls too, the source is to blame.

// Suspect notes that a move crawled at that rate, and keeps its source off the path.
func (t *Tracker) Suspect(path Path, rate fleet.Rate, reason string, now time.Time) {
	t.suspects[path.From] = slowLink{path.To, rate, now}
	t.backOff(path, slowPathBackoff, reason, now)
}

// BlameSource is for a move that crawls. If its source has already crawled to another
// destination, BlameSource clears that destination and reports true.
func (t *Tracker) BlameSource(path Path, now time.Time) bool {
	suspect, exists := t.suspects[path.From]
	if !exists || suspect.host == path.To {
		return false
	}
	delete(t.backoffs, Path{path.From, suspect.host})
	t.suspects[path.From] = slowLink{path.From, suspect.rate, now}
	return true
}

// ConfirmSuspect is for a move that does not crawl. If the move is much faster than
// one that its source gave up, ConfirmSuspect marks that one's destination slow, and
// returns it with its rate. Otherwise the host that it returns is empty.
func (t *Tracker) ConfirmSuspect(path Path, rate fleet.Rate, now time.Time) (slowHost string, slowRate fleet.Rate) {
	suspect, exists := t.suspects[path.From]
	if !exists || suspect.host == path.To || rate <= confirmingSpeedup*suspect.rate {
		return "", 0
	}
	delete(t.suspects, path.From)
	if suspect.host == path.From {
		return "", 0
	}
	t.MarkSlow(suspect.host, suspect.rate, now)
	return suspect.host, suspect.rate
}

// MarkSlow makes Derate show the host with a link of that rate, for a while.
func (t *Tracker) MarkSlow(host string, rate fleet.Rate, now time.Time) {
	t.slow[host] = slowLink{host, max(rate, minLinkRate), now}
}

// ClearSlow undoes MarkSlow, and reports whether the host was marked.
func (t *Tracker) ClearSlow(host string) bool {
	_, marked := t.slow[host]
	delete(t.slow, host)
	return marked
}

// ExpireSlow clears the hosts that were marked slow long enough ago, and names them.
func (t *Tracker) ExpireSlow(now time.Time) (cleared []string) {
	for host, link := range t.slow {
		if now.Sub(link.since) > slowHostExpiry {
			delete(t.slow, host)
			cleared = append(cleared, host)
		}
	}
	return cleared
}

// SlowSince says whether the host is marked slow, and since when.
func (t *Tracker) SlowSince(host string) (since time.Time, slow bool) {
	link, slow := t.slow[host]
	return link.since, slow
}

// SlowHosts names the hosts that are marked slow.
func (t *Tracker) SlowHosts() []string { return slices.Collect(maps.Keys(t.slow)) }

// Derate returns the fleet with the link rates that its slow hosts seem to have.
func (t *Tracker) Derate(f plan.Fleet) plan.Fleet {
	if len(t.slow) == 0 {
		return f
	}
	derated := maps.Clone(f)
	for name, link := range t.slow {
		if f[name] != nil {
			h := *f[name]
			h.Link, h.In, h.Out = min(h.Link, link.rate), 0, 0
			derated[name] = &h
		}
	}
	return derated
}

// AllHealthy reports whether no path has lately been backed off and no host is marked slow.
func (t *Tracker) AllHealthy() bool { return len(t.backoffs)+len(t.slow) == 0 }

// Prune forgets backoffs and suspects that are too old to be of use.
func (t *Tracker) Prune(now time.Time) {
	maps.DeleteFunc(t.backoffs, func(_ Path, b backoff) bool { return now.Sub(b.until) > maxPathBackoff })
	maps.DeleteFunc(t.suspects, func(_ string, s slowLink) bool { return now.Sub(s.since) > maxPathBackoff })
}
