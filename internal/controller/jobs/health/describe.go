package health

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file turns hosts' records into the API's messages, which are also what the ledger stores.

var phrases = map[kind]string{stall: "answered late", absence: "stopped answering", crash: "crashed", failedMoves: "failed as the destination of moves"}

// Reason says why a host is avoided, in words that follow its name. It is empty for a sound host.
func (t *Tracker) Reason(host string, now time.Time) string {
	var reasons []string
	switch r := t.records[host]; {
	case !r.isOnProbation(now):
	case len(r.failures) == 1:
		reasons = append(reasons, "has "+phrases[r.last().kind])
	default:
		reasons = append(reasons, fmt.Sprintf("has failed %d times in %v, and last %s", len(r.failures), now.Sub(r.failures[0].began).Round(time.Second), phrases[r.last().kind]))
	}
	if t.IsSlow(host) {
		reasons = append(reasons, "receives at only "+t.records[host].slow.rate.Bits())
	}
	return strings.Join(reasons, ", and ")
}

// Describe returns a host's record, or nil if it has none.
func (t *Tracker) Describe(host string, now time.Time) *ferryv1.HostHealth {
	r := t.records[host]
	if !r.hasFailed() && !t.IsSlow(host) {
		return nil
	}
	described := &ferryv1.HostHealth{Reason: t.Reason(host, now), MeasuredRate: float64(r.slow.rate)}
	for _, f := range r.failures {
		described.Failures = append(described.Failures, &ferryv1.HostFailure{Kind: string(f.kind), Began: timestamppb.New(f.began), Ended: timestamppb.New(f.ended)})
	}
	if r.isAway() {
		described.Failures[len(r.failures)-1].Ended = nil
	} else if r.isOnProbation(now) {
		described.ProbationEnds = timestamppb.New(r.probationEnds())
	}
	return described
}

// TakeChanged returns the records that have yet to be written to the ledger, by host. An empty
// record is to be deleted. A new failure is held back while PardonSharedFailures may still pardon
// it.
func (t *Tracker) TakeChanged(now time.Time) map[string]*ferryv1.HostHealth {
	unjudged := map[string]bool{}
	for _, o := range t.onsets {
		unjudged[o.host] = unjudged[o.host] || !o.judged && !t.saved[o.host]
	}
	changed := map[string]*ferryv1.HostHealth{}
	for host := range t.changed { // any order
		if unjudged[host] {
			continue
		}
		delete(t.changed, host)
		if described := t.Describe(host, now); described != nil {
			changed[host], t.saved[host] = described, true
			continue
		}
		if t.saved[host] {
			changed[host] = &ferryv1.HostHealth{}
			delete(t.saved, host)
		}
		if t.records[host].last() == nil {
			delete(t.records, host)
		}
	}
	return changed
}

// Restore takes in a record that an earlier leader has saved.
func (t *Tracker) Restore(host string, saved *ferryv1.HostHealth, now time.Time) {
	// A saved time has no monotonic reading, and this leader's clock may be behind the last one's.
	past := func(at *timestamppb.Timestamp) time.Time { return now.Add(min(at.AsTime().Sub(now), 0)) }
	r := &record{}
	for _, f := range saved.Failures[max(len(saved.Failures)-keptFailures, 0):] {
		r.failures = append(r.failures, failure{kind: kind(f.Kind), began: past(f.Began)})
		if f.Ended != nil {
			r.last().ended = past(f.Ended)
		}
	}
	if saved.MeasuredRate > 0 {
		r.slow = slowMark{fleet.Rate(saved.MeasuredRate), firstRetest, now.Add(firstRetest)}
	}
	t.records[host], t.saved[host] = r, true
}
