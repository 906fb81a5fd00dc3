package health

import (
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file remembers the links over which whole jobs have been slow. The ledger keeps that for later leaders.

// Remembered is the slow links. Its records never change.
type Remembered map[plan.LinkName]*ferryv1.MeasuredRate

func linkOf(record *ferryv1.MeasuredRate) plan.LinkName {
	return plan.LinkName{Owner: record.Owner, Uplink: record.Uplink, In: record.Inward}
}

// RememberRate takes in that a job has been slow over a link.
func (t *Tracker) RememberRate(link plan.LinkName, rate fleet.Rate, job string, now time.Time) {
	t.remembered[link] = &ferryv1.MeasuredRate{Owner: link.Owner, Uplink: link.Uplink, Inward: link.In, Rate: float64(rate), Job: job, At: timestamppb.New(now)}
	t.changedRates[link] = true
}

// NoteCarried forgets that a link was slow, if it has now carried clearly more.
func (t *Tracker) NoteCarried(link plan.LinkName, rate fleet.Rate) {
	if record := t.remembered[link]; record != nil && fullRateFraction*float64(rate) > record.Rate {
		t.forgetRate(link)
	}
}

func (t *Tracker) forgetRate(link plan.LinkName) {
	delete(t.remembered, link)
	t.changedRates[link] = true
}

func (t *Tracker) forgetOldRates(now time.Time) {
	for link, record := range t.remembered { // any order
		if now.Sub(record.At.AsTime()).Abs() > rememberedLifetime {
			t.forgetRate(link)
		}
	}
}

// Remembered returns a copy.
func (t *Tracker) Remembered() Remembered { return maps.Clone(t.remembered) }

// TakeChangedRates returns the records that have yet to be written to the ledger, by a key for each
// link. An empty record is to be deleted.
func (t *Tracker) TakeChangedRates() map[string]*ferryv1.MeasuredRate {
	changed := map[string]*ferryv1.MeasuredRate{}
	for link := range t.changedRates { // any order
		kind, way := "host", "out"
		if link.Uplink {
			kind = "rack"
		}
		if link.In {
			way = "in"
		}
		key := fmt.Sprintf("%s/%s/%s", kind, way, link.Owner)
		if changed[key] = t.remembered[link]; changed[key] == nil {
			changed[key] = &ferryv1.MeasuredRate{}
		}
	}
	clear(t.changedRates)
	return changed
}

// RestoreRate takes in a record that an earlier leader has saved.
func (t *Tracker) RestoreRate(saved *ferryv1.MeasuredRate) {
	if saved.Rate > 0 {
		t.remembered[linkOf(saved)] = saved
	}
}
