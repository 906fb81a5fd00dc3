package jobs

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// What the runner learns from moves that fail or crawl, so that the next go elsewhere.

const (
	// A move lags if it achieves less than lagsBelow of a share that it has had
	// for lagsAfter. The schedule then gives the rest to others.
	lagsBelow = 0.6
	lagsAfter = 250 * time.Millisecond

	// Below crawlsBelow for crawlsAfter, it is worth trying another destination.
	crawlsBelow = 0.25
	crawlsAfter = time.Second

	// A destination that fails a source is shunned by it, for twice as long each
	// time. Finding out that one is slow costs more, so that is tried less often.
	shunFailed, shunSlow, shunMost = time.Second, 10 * time.Second, 30 * time.Second
)

// A path is a source and a destination. A destination can answer the controller
// and still be of no use to one source, so it is paths that are shunned.
type path struct{ from, to string }

type shun struct {
	reason string
	span   time.Duration
	until  time.Time
}

func (r *Runner) shun(way path, least time.Duration, reason string, now time.Time) {
	if before := r.shunned[way]; now.After(before.until) {
		span := min(max(2*before.span, least), shunMost)
		r.shunned[way] = shun{reason, span, now.Add(span)}
	}
}

// barred is the hosts that a task may not go to now. A named host is never
// among them for having failed: there is no other.
func (r *Runner) barred(t *task, now time.Time) map[string]string {
	barred := map[string]string{}
	maps.Copy(barred, t.obstacles)
	for way, s := range r.shunned {
		if way.from == t.From && way.to != t.Within && now.Before(s.until) {
			barred[way.to] = s.reason
		}
	}
	return barred
}

// A suspicion is that a host's link carries only so much. A slow move does not
// say which of its links is to blame, so a source suspects its destination first,
// and itself if the next is as slow.
type suspicion struct {
	of    string
	rate  fleet.Rate
	since time.Time
}

// gauge compares what a move achieves with what it was granted.
func (r *Runner) gauge(t *task, now time.Time) {
	a, rate := t.attempt, fleet.Rate(t.attempt.progress.Rate)
	measurable := (t.Stage == plan.Staging || t.Stage == plan.Cold) && t.Share.Rate > 0 && now.Sub(a.granted) > lagsAfter
	t.Lags = 0
	if measurable && rate < lagsBelow*t.Share.Rate {
		t.Lags = max(rate, 1)
	}
	switch crawls := measurable && rate < crawlsBelow*t.Share.Rate; {
	case crawls && a.crawling.IsZero():
		a.crawling, a.crawledFrom = now, t.Sent
	case !crawls && (measurable || t.Stage > plan.Cold || t.Share.Rate == 0):
		a.crawling = time.Time{}
	}
	if suspect, open := r.suspected[t.From]; open && suspect.of != t.To && rate > max(3*suspect.rate, crawlsBelow*t.Cost().Path) {
		delete(r.suspected, t.From)
		// One that took next to nothing had stalled, or was still setting up. That
		// says nothing of its link.
		if suspect.of != t.From && suspect.rate >= fleet.Mbit {
			r.convict(suspect, now)
		}
	}
}

// convict has every plan allow for a slow destination, for a while.
func (r *Runner) convict(s suspicion, now time.Time) {
	slog.Warn("a host takes pages slowly", "host", s.of, "rate", s.rate.String())
	r.slow[s.of] = suspicion{s.of, s.rate, now}
	r.reconsider(s.of)
}

// acquit ends that, and with it the forecasts that were made at the slow rate.
func (r *Runner) acquit(host string) {
	if _, slow := r.slow[host]; slow {
		delete(r.slow, host)
		r.reconsider(host)
	}
}

// reconsider has the moves that are queued for a host placed afresh.
func (r *Runner) reconsider(host string) {
	r.placeAt = time.Time{}
	for _, j := range r.running {
		for _, t := range j.tasks {
			if t.To == host && t.Stage == plan.Queued && !t.over() {
				t.To = ""
			}
		}
	}
}

// allowForSlowness is the fleet with the links that slow hosts seem to have. That
// serves to choose among hosts, so one that some move cannot avoid is acquitted.
func (r *Runner) allowForSlowness(f plan.Fleet, now time.Time) plan.Fleet {
	if len(r.slow) == 0 {
		return f
	}
	for _, t := range r.acting() {
		r.acquit(t.From)
		r.acquit(t.Within)
	}
	seeming := maps.Clone(f)
	for name, slow := range r.slow {
		if now.Sub(slow.since) > shunSlow {
			r.acquit(name)
		} else if f[name] != nil {
			h := *f[name]
			h.Link, h.In, h.Out = min(h.Link, slow.rate), 0, 0
			seeming[name] = &h
		}
	}
	return seeming
}

// divert calls back a move that crawls, if another destination might be faster.
func (r *Runner) divert(t *task, s snapshot, now time.Time) {
	a := t.attempt
	// The more has been sent, the longer a slow spell is worth waiting out.
	if a.crawling.IsZero() || now.Sub(a.crawling) < max(crawlsAfter, t.Cost().Path.Time(t.Sent)) || a.cancel != "" || t.Left < t.Sent/4 {
		return
	}
	if suspect, tried := r.suspected[t.From]; tried && suspect.of != t.To {
		delete(r.shunned, path{t.From, suspect.of})
		r.suspected[t.From] = suspicion{t.From, suspect.rate, now}
		return
	}
	suspect := suspicion{of: t.To, since: now}
	for _, other := range r.moving {
		switch b := other.attempt; {
		case b.crawling.IsZero():
		case b.To == t.To:
			suspect.rate += (other.Sent - b.crawledFrom).Per(now.Sub(b.crawling))
		case b.From != t.From && other.Stage == plan.Cold && !s.in(b.To, s.Fleet[t.To].Rack):
			return // a move that has nothing to do with this one crawls too
		}
	}
	reason := fmt.Sprintf("the path to %s carries only %v", t.To, suspect.rate)
	if !r.hasElsewhere(t, s, now) {
		a.crawling, a.crawledFrom = now, t.Sent
		return
	}
	r.suspected[t.From] = suspect
	r.shun(path{t.From, t.To}, shunSlow, reason, now)
	a.abandon(reason)
}

// hasElsewhere reports whether another host would take the task's VM, and no other
// VM would have to take its place.
func (r *Runner) hasElsewhere(t *task, s snapshot, now time.Time) bool {
	tasks := r.booked(s)
	i := slices.Index(tasks, t)
	if i < 0 {
		return false
	}
	moves := plan.Clone(movesOf(tasks))
	moves[i].Stage, moves[i].Sent, moves[i].Barred = plan.Queued, 0, r.barred(t, now)
	moves[i].Barred[t.To] = "it is slow"
	plan.Place(s.Fleet, moves)
	for k, m := range moves {
		if m.To == t.To && tasks[k].To != t.To {
			return false
		}
	}
	return moves[i].To != ""
}
