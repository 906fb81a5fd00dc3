package health

import (
	"maps"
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
		g, spell := t.gauges[id], t.spells[id]
		t.gauges[id] = g.add(math.Exp(-now.Sub(g.at).Seconds()/gaugeMemory.Seconds()), rate, expected.Rate, span, now)
		if now.Sub(spell.at) > gaugeLifetime {
			spell = gauge{}
		}
		t.spells[id] = spell.add(1, rate, expected.Rate, span, now)
	}
}

// add returns the gauge with one more report, beside which that part of the earlier ones is kept.
func (g gauge) add(kept float64, rate, expected fleet.Rate, span time.Duration, now time.Time) gauge {
	return gauge{
		sent:     kept*g.sent + float64(rate)*span.Seconds(),
		expected: kept*g.expected + float64(expected)*span.Seconds(),
		watched:  kept*g.watched + min(span, now.Sub(g.at)).Seconds(),
		at:       now,
	}
}

// shortfall is the part of its rate that the link has lately not carried.
func (g gauge) shortfall(now time.Time) float64 {
	return g.shortfallIf(minGaugedTime, gaugeLifetime, now)
}

// shortfallIf is zero unless the gauge has watched for long enough, and lately enough. It is rounded,
// since each new value costs a forecast for every move.
func (g gauge) shortfallIf(watched, lifetime time.Duration, now time.Time) float64 {
	if g.watched < watched.Seconds() || now.Sub(g.at) > lifetime || g.sent >= fullRateFraction*g.expected {
		return 0
	}
	return 1 - max(math.Round(g.sent/g.expected/gaugeStep), 1)*gaugeStep
}

// AsLastMeasured returns a fleet whose links carry what they did in their last spell of moves. It
// returns nil if each of them then carried its full rate.
func (t *Tracker) AsLastMeasured(f plan.Fleet, now time.Time) (measured plan.Fleet) {
	if len(t.spells) == 0 {
		return nil
	}
	for name, h := range f { // any order
		shortfall := func(in bool) plan.Shortfall {
			return plan.Shortfall{
				Link:   t.spells[linkID{name, false, in}].shortfallIf(minSpell, spellLifetime, now),
				Uplink: t.spells[linkID{h.Rack, true, in}].shortfallIf(minSpell, spellLifetime, now),
			}
		}
		in, out := shortfall(true), shortfall(false)
		if in == (plan.Shortfall{}) && out == in {
			continue
		}
		if measured == nil {
			measured = maps.Clone(f)
		}
		measured[name] = new(*h)
		measured[name].ShortIn, measured[name].ShortOut = in, out
	}
	return measured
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
