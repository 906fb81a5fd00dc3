package health

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file measures what links really carry. It compares what moves send with what the schedule
// expects of them, so a host that is short of CPU counts like one with a slow link.

// A linkID names one direction of a host's link, or of a rack's uplink.
type linkID struct {
	owner      string
	uplink, in bool
}

// A gauge holds sums over the moves on one link, in which older reports count for ever less.
type gauge struct {
	sent, expected float64 // bytes
	watched        float64 // seconds
	at             time.Time
}

// NoteRate takes in the rate at which a move has sent for some time, in which it had pages to send.
func (t *Tracker) NoteRate(path Path, expected plan.Expectation, rate fleet.Rate, span time.Duration, now time.Time) {
	links := []linkID{{path.From, false, false}, {path.To, false, true}}
	if expected.FromRack != expected.ToRack {
		links = append(links, linkID{expected.FromRack, true, false}, linkID{expected.ToRack, true, true})
	}
	for _, id := range links {
		g := t.gauges[id]
		elapsed := now.Sub(g.at)
		kept := math.Exp(-elapsed.Seconds() / gaugeMemory.Seconds())
		t.gauges[id] = gauge{
			sent:     kept*g.sent + float64(rate)*span.Seconds(),
			expected: kept*g.expected + float64(expected.Rate)*span.Seconds(),
			watched:  kept*g.watched + min(span, elapsed).Seconds(),
			at:       now,
		}
	}
}

// shortfall is the part of its rate that the link has lately not carried. It is rounded, since
// each new value costs a forecast for every move.
func (g gauge) shortfall(now time.Time) float64 {
	if g.watched < minGaugedTime.Seconds() || now.Sub(g.at) > gaugeLifetime || g.sent >= fullRateFraction*g.expected {
		return 0
	}
	return 1 - max(math.Round(g.sent/g.expected/gaugeStep), 1)*gaugeStep
}

// ShowRates sets the shortfalls of the fleet's links.
func (t *Tracker) ShowRates(f plan.Fleet, now time.Time) {
	for _, h := range f { // any order
		h.ShortIn, h.ShortOut = plan.Shortfall{}, plan.Shortfall{}
	}
	for id, g := range t.gauges { // any order
		h := f[id.owner]
		if h == nil || id.uplink {
			continue
		}
		shortfall := plan.Shortfall{Link: g.shortfall(now), Uplink: t.gauges[linkID{h.Rack, true, id.in}].shortfall(now)}
		if id.in {
			h.ShortIn = shortfall
		} else {
			h.ShortOut = shortfall
		}
	}
	for name, r := range t.records { // any order
		if h := f[name]; h != nil && 0 < r.slow.rate && r.slow.rate < h.Link {
			h.ShortIn.Link = float64(1 - r.slow.rate/h.Link)
		}
	}
}
