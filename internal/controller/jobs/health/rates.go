package health

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file measures what links really carry. It compares what moves send with what the schedule
// expects of them, so a host that is short of CPU counts like one with a slow link.

// A gauge holds sums over the moves on one link, in which older reports count for ever less.
type gauge struct {
	sent, expected float64 // bytes
	watched        float64 // seconds
	at             time.Time

	// While the link has carried less than its rate, but never nothing for long: since when, and the most.
	slowSince time.Time
	peak      fleet.Rate
	sentAt    time.Time
}

// NoteRate takes in the rate at which a move has sent for some time, in which it had pages to send.
func (t *Tracker) NoteRate(path Path, expected plan.Expectation, rate fleet.Rate, span time.Duration, now time.Time) {
	links := []plan.LinkName{{Owner: path.From}, {Owner: path.To, In: true}}
	if expected.FromRack != expected.ToRack {
		links = append(links, plan.LinkName{Owner: expected.FromRack, Uplink: true}, plan.LinkName{Owner: expected.ToRack, Uplink: true, In: true})
	}
	for _, link := range links {
		g := t.gauges[link]
		g.add(rate, expected.Rate, span, now)
		t.gauges[link] = g
	}
}

func (g *gauge) add(rate, expected fleet.Rate, span time.Duration, now time.Time) {
	kept := math.Exp(-now.Sub(g.at).Seconds() / gaugeMemory.Seconds())
	g.sent = kept*g.sent + float64(rate)*span.Seconds()
	g.expected = kept*g.expected + float64(expected)*span.Seconds()
	g.watched = kept*g.watched + min(span, now.Sub(g.at)).Seconds()
	g.at = now

	if g.shortfall(now) == 0 || now.Sub(g.sentAt) > longestLull {
		g.slowSince, g.peak = now, 0
	} else {
		g.peak = max(g.peak, fleet.Rate(g.sent/g.watched))
	}
	if rate > 0 {
		g.sentAt = now
	}
}

// shortfall is the part of its rate that the link has lately not carried. It is rounded, since each new
// value costs a forecast for every move.
func (g *gauge) shortfall(now time.Time) float64 {
	if g.watched < minGaugedTime.Seconds() || now.Sub(g.at) > gaugeLifetime || g.sent >= fullRateFraction*g.expected {
		return 0
	}
	return 1 - max(math.Round(g.sent/g.expected/gaugeStep), 1)*gaugeStep
}

// A Spell is a time, up to now, in which a link has been slow without a break.
type Spell struct {
	Length time.Duration
	Peak   fleet.Rate // the most that all its moves together have sent

	// Recurs means that an earlier job found the link as slow, and none has found it faster since.
	Recurs bool
}

// SlowSpell is that of a move's source, or of its uplink if that is slow too. It is zero unless the source's is.
func (t *Tracker) SlowSpell(from string, expected plan.Expectation, now time.Time) Spell {
	spell := func(link plan.LinkName) (s Spell) {
		if g := t.gauges[link]; g.peak > 0 && now.Sub(g.sentAt) <= longestLull {
			earlier := t.remembered[link]
			s = Spell{now.Sub(g.slowSince), g.peak, earlier != nil && fullRateFraction*earlier.Rate <= float64(g.peak)}
		}
		return s
	}
	own := spell(plan.LinkName{Owner: from})
	if shared := spell(plan.LinkName{Owner: expected.FromRack, Uplink: true}); own.Peak > 0 && shared.Peak > 0 && expected.FromRack != expected.ToRack {
		return Spell{shared.Length, max(shared.Peak, own.Peak), shared.Recurs || own.Recurs}
	}
	return own
}

// ShowRates sets the shortfalls of the fleet's links.
func (t *Tracker) ShowRates(f plan.Fleet, now time.Time) {
	for _, h := range f { // any order
		h.ShortIn, h.ShortOut = plan.Shortfall{}, plan.Shortfall{}
	}
	for link, g := range t.gauges { // any order
		h := f[link.Owner]
		if h == nil || link.Uplink {
			continue
		}
		uplink := t.gauges[plan.LinkName{Owner: h.Rack, Uplink: true, In: link.In}]
		shortfall := plan.Shortfall{Link: g.shortfall(now), Uplink: uplink.shortfall(now)}
		if link.In {
			h.ShortIn = shortfall
		} else {
			h.ShortOut = shortfall
		}
	}
	for name, r := range t.records { // any order
		if h := f[name]; h != nil && 0 < r.slow.rate && r.slow.rate < h.CopyLink() {
			h.ShortIn.Link = float64(1 - r.slow.rate/h.CopyLink())
		}
	}
}
