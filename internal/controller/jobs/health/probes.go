package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file finds slow hosts before a VM is sent to them.
//
// A source probes a destination that nothing has lately been sent to. A slow probe does not show
// which end is slow, so a third host, the witness, probes the destination too, and then the source
// as a control. The destination is marked only after two slow probes and a fast control. Witnesses
// test it again from time to time, until it has recovered.

// A Probe has one host send to another, until that reaches the wanted rate or time is up.
type Probe struct {
	Path
	Wanted  fleet.Rate
	Subject string // the destination that is in question
}

// A slowMark says that a host receives far more slowly than its link should. It is zero otherwise.
type slowMark struct {
	rate     fleet.Rate
	interval time.Duration // between its tests
	retestAt time.Time
}

// An inquiry is the probing of one destination.
type inquiry struct {
	Probe // the latest
	stage inquiryStage
	began time.Time

	source, rack string     // empty for a retest
	ofCrawl      bool       // a move has crawled, and the source makes no probe
	found        fleet.Rate // by the fastest of the slow probes
	slowProbes   int
	controlled   bool // a witness has found the source fast
	dismissed    int  // how many witnesses could make no probe, or may be slow themselves
}

type inquiryStage int

const (
	sourceProbes inquiryStage = iota
	needsWitness
	witnessProbes
	needsControl
	controlProbes
)

// MayBegin reports whether a move may begin on a path of that rate without waiting for a probe.
// Otherwise it may return a probe for the caller to make: see NoteProbe.
func (t *Tracker) MayBegin(from *plan.Host, to string, path fleet.Rate, now time.Time) (ok bool, probe *Probe) {
	if own, slow := t.slowRacks[from.Rack]; slow {
		path = min(path, own.rate)
	}
	wanted := fleet.Rate(math.Floor(float64(min(slowFraction*path, maxProbeRate))))
	if wanted < minProbeRate || t.IsSlow(to) || now.Sub(t.provenAt[to]) < probeLifetime {
		return true, nil
	}
	var fromHost, fromRack fleet.Rate   // so that probes do not slow each other down
	for _, other := range t.inquiries { // any order: the rates are whole numbers
		if other.stage == sourceProbes && other.rack == from.Rack {
			fromRack += other.Wanted
			if other.From == from.Name {
				fromHost += other.Wanted
			}
		}
	}
	crowds := func(probing, link fleet.Rate) bool { return probing > 0 && link > 0 && probing+wanted > link/2 }
	if t.inquiries[to] != nil || crowds(fromHost, from.CopyLink()) || crowds(fromRack, from.Uplink) {
		return false, nil
	}
	probe = &Probe{Path{from.Name, to}, wanted, to}
	t.inquiries[to] = &inquiry{Probe: *probe, source: from.Name, rack: from.Rack, began: now}
	return false, probe
}

// ExamineCrawl is for a move that crawls. It has a witness probe the destination, and reports whether
// to try another destination anyway. That is so if no probe could be made, or if the crawl goes on
// although the link is fast: the destination may be short of CPU.
func (t *Tracker) ExamineCrawl(from *plan.Host, to string, path fleet.Rate, now time.Time) (tryAnother bool) {
	if t.IsSlow(to) {
		return true
	}
	if finding := t.crawls[to]; now.Sub(finding.at) < 2*crawlPatience {
		return now.Sub(finding.at) >= finding.patience
	}
	if t.inquiries[to] == nil {
		wanted := min(slowFraction*path, maxProbeRate)
		t.inquiries[to] = &inquiry{Probe: Probe{Path{from.Name, to}, wanted, to}, source: from.Name, rack: from.Rack, began: now, stage: needsWitness, ofCrawl: true}
	}
	return false
}

// IsInQuestion reports whether a probe of the host has taken so long that other moves should go first.
func (t *Tracker) IsInQuestion(host string, now time.Time) bool {
	q := t.inquiries[host]
	return q != nil && !t.IsSlow(host) && now.Sub(q.began) > promptProbe
}

// NoteProbe takes in the rate that a probe has reached. Zero means that the probe could not be
// made, as with an agent that is too old. That holds nothing against the destination.
func (t *Tracker) NoteProbe(p Probe, rate fleet.Rate, now time.Time) {
	q := t.inquiries[p.Subject]
	slow, isControl := 0 < rate && rate < p.Wanted, q.stage == controlProbes
	switch {
	case isControl:
		q.controlled = !slow
	case slow:
		q.found = max(q.found, rate)
		q.slowProbes++
	}
	switch inQuestion := slow != isControl; {
	case (rate == 0 && q.stage == witnessProbes || slow && isControl) && q.dismissed < spareWitnesses:
		q.dismissed++
		q.stage = needsWitness
	case !inQuestion:
		t.acquit(q, rate, now)
	case q.source == "" || q.controlled && q.slowProbes > 1:
		delete(t.inquiries, q.Subject)
		t.MarkSlow(q.Subject, q.found, now)
	case q.stage == witnessProbes:
		q.stage = needsControl
	default:
		q.stage = needsWitness
	}
}

// acquit ends an inquiry whose last probe, of that rate, has spoken for its destination or not at all.
func (t *Tracker) acquit(q *inquiry, rate fleet.Rate, now time.Time) {
	delete(t.inquiries, q.Subject)
	switch {
	case q.source == "":
		t.edit(q.Subject).slow = slowMark{}
	case q.ofCrawl && rate == 0:
		t.crawls[q.Subject] = crawlFinding{now, 0}
	case q.ofCrawl && q.stage == controlProbes: // other hosts are no faster
		t.crawls[q.Subject] = crawlFinding{now, fleet.Forever}
	case q.ofCrawl:
		t.crawls[q.Subject] = crawlFinding{now, crawlPatience}
	default:
		t.provenAt[q.Subject] = now
		if q.found > 0 {
			t.slowRacks[q.rack] = slowLink{rate: q.found, since: now}
		}
	}
}

// A crawlFinding says how long moves should go on crawling to a host that witnesses have not found slow.
type crawlFinding struct {
	at       time.Time
	patience time.Duration
}

// WitnessProbes returns the probes that witnesses should make now. One that has no witness lacks
// a source, and is to be answered like any that cannot be made.
func (t *Tracker) WitnessProbes(f plan.Fleet, now time.Time) (probes []Probe) {
	for name, r := range t.records { // any order
		if h := f[name]; r.slow.rate > 0 && now.After(r.slow.retestAt) && t.inquiries[name] == nil && h != nil && !h.Silent {
			wanted := min(slowFraction*narrowestLink(h), maxProbeRate)
			t.inquiries[name] = &inquiry{Probe: Probe{Wanted: wanted, Subject: name}, began: now, stage: needsWitness}
		}
	}
	for _, q := range fleet.InOrder(t.inquiries) {
		switch q.stage {
		case needsWitness:
			q.Path, q.stage = Path{t.pickWitness(f, q), q.Subject}, witnessProbes
		case needsControl:
			q.To, q.stage = q.source, controlProbes
		default:
			continue
		}
		probes = append(probes, q.Probe)
	}
	return probes
}

// pickWitness returns a sound host whose probe crosses none of the source's links, or an empty
// name. It prefers one outside the destination's rack, whose uplink may be what is slow. Hosts
// take turns, since a witness may be slow itself.
func (t *Tracker) pickWitness(f plan.Fleet, q *inquiry) string {
	var outside, inside []string
	for name, h := range f { // any order
		switch {
		case f[q.Subject] == nil, name == q.Subject, name == q.source, h.Silent, h.Down, h.Health != plan.Sound:
		case narrowestLink(h) < 2*q.Wanted:
		case h.Rack == f[q.Subject].Rack:
			inside = append(inside, name)
		case h.Rack != q.rack:
			outside = append(outside, name)
		}
	}
	if len(outside) == 0 {
		outside = inside
	}
	if len(outside) == 0 {
		return ""
	}
	slices.Sort(outside)
	t.witnesses++
	const stride = 7919 // a prime, so that neighbours, which may share a fault, do not follow each other
	return outside[t.witnesses*stride%len(outside)]
}

func narrowestLink(h *plan.Host) fleet.Rate { return min(h.CopyLink(), cmp.Or(h.Uplink, h.CopyLink())) }

// MarkSlow notes that a host receives at only that rate.
func (t *Tracker) MarkSlow(host string, rate fleet.Rate, now time.Time) {
	r := t.edit(host)
	interval := min(max(2*r.slow.interval, firstRetest), longestRetest)
	r.slow = slowMark{max(rate, minLinkRate), interval, now.Add(interval)}
	delete(t.provenAt, host)
}

// IsSlow reports whether the host is marked slow.
func (t *Tracker) IsSlow(host string) bool {
	return t.records[host] != nil && t.records[host].slow.rate > 0
}
