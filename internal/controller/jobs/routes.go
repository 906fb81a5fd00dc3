package jobs

import (
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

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

// A route is a source and a destination. A destination can answer the controller
// and still be of no use to one source, so it is routes that are shunned.
type route struct{ from, to string }

type shun struct {
	reason string
	span   time.Duration
	until  time.Time
}

func (r *Runner) shun(way route, least time.Duration, reason string, now time.Time) {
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

// A suspicion is that a destination takes only so much. It may be the source
// instead: a slow move does not say which of its links is to blame.
type suspicion struct {
	of    string
	rate  fleet.Rate
	since time.Time
}

// gauge compares what a move achieves with what it was granted.
func (r *Runner) gauge(t *task, now time.Time) {
	a, rate := t.attempt, fleet.Rate(t.attempt.progress.Rate)
	measurable := (t.Stage == plan.Staging || t.Stage == plan.Cold) && t.Share.Rate > 0 && now.Sub(a.granted) > lagsAfter
	if t.Lags = 0; measurable && rate < lagsBelow*t.Share.Rate {
		t.Lags = max(rate, 1)
	}
	switch crawls := measurable && rate < crawlsBelow*t.Share.Rate; {
	case crawls && a.lagging.IsZero():
		a.lagging = now
	case !crawls && (measurable || t.Stage > plan.Cold || t.Share.Rate == 0):
		a.lagging = time.Time{}
	}
	if suspect, open := r.suspected[t.From]; open && suspect.of != t.To && t.Stage == plan.Cold && rate > 3*suspect.rate+fleet.MBps {
		r.convict(suspect, now)
		delete(r.suspected, t.From)
	}
}

// convict has every plan allow for a slow destination, for a while.
func (r *Runner) convict(s suspicion, now time.Time) {
	slog.Warn("a host takes pages slowly", "host", s.of, "rate", s.rate.String())
	r.slow[s.of], r.placeAt = suspicion{s.of, s.rate, now}, time.Time{}
	for _, j := range r.running {
		for _, t := range j.tasks {
			if t.To == s.of && t.Stage == plan.Queued && !t.over() {
				t.To = ""
			}
		}
	}
}

// allowForSlowness takes what a slow host does not achieve off its link.
func (r *Runner) allowForSlowness(f plan.Fleet) {
	for name, slow := range r.slow {
		if time.Since(slow.since) > shunSlow {
			delete(r.slow, name)
		} else if h := f[name]; h != nil {
			h.In = max(h.In, h.Link-slow.rate)
		}
	}
}

// reroute calls back a move that crawls, if it has somewhere else to go. A source
// tries that on one destination: if the next is as slow, the fault is its own.
func (r *Runner) reroute(t *task, s snapshot, now time.Time) {
	a := t.attempt
	// The more has been sent, the longer a slow spell is worth waiting out.
	if a.lagging.IsZero() || now.Sub(a.lagging) < max(crawlsAfter, t.Cost().Path.Time(t.Sent)) || a.cancel != "" || t.Left < t.Sent/4 {
		return
	}
	if suspect, tried := r.suspected[t.From]; tried && suspect.of != t.To {
		delete(r.shunned, route{t.From, suspect.of})
		return
	}
	for _, other := range r.moving {
		if elsewhere := other.From != t.From && !s.in(other.To, s.Fleet[t.To].Rack); elsewhere && other.Stage == plan.Cold && !other.attempt.lagging.IsZero() {
			return // a move that shares no destination crawls too, so another would not help
		}
	}
	reason := fmt.Sprintf("the path to %s carries only %v", t.To, fleet.Rate(a.progress.GetRate()))
	moves := plan.Clone(movesOf(r.booked(s)))
	var again *plan.Move
	for _, m := range moves {
		if m.VM.Name == t.VM.Name {
			again, m.Stage, m.Sent, m.Barred = m, plan.Queued, 0, r.barred(t, now)
			m.Barred[t.To] = reason
		}
	}
	if plan.Place(s.Fleet, moves); again == nil || again.To == "" {
		a.lagging = now
		return
	}
	suspect := suspicion{of: t.To, since: now}
	for _, other := range r.moving {
		if other.To == t.To && (other.Stage == plan.Cold || other.Stage == plan.Hot) {
			suspect.rate += fleet.Rate(other.attempt.progress.GetRate())
		}
	}
	r.suspected[t.From] = suspect
	r.shun(route{t.From, t.To}, shunSlow, reason, now)
	a.abandon(reason)
}
