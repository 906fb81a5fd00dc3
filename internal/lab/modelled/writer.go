package modelled

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

// A writer counts the page writes that a stand-in would have made. It is safe for concurrent use.
type writer struct {
	guest.Expectation
	began time.Time

	mu           sync.Mutex
	last         mark
	stalled      float64 // the share of its time
	stalledUntil time.Duration
}

// A mark is an instant of a writer's life.
type mark struct {
	age    time.Duration
	writes float64 // so far
}

func (w *writer) begin(spec fleet.Spec) {
	w.Expectation, w.began = guest.Expect(spec.Workload, spec.Memory), time.Now()
}

func (w *writer) now() mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	from, to := w.last.age, time.Since(w.began)
	lost := w.stalled * (w.Writes(min(max(w.stalledUntil, from), to)) - w.Writes(from))
	w.last = mark{to, w.last.writes + w.Writes(to) - w.Writes(from) - lost}
	return w.last
}

func (w *writer) throttle(share float64, lease time.Duration) {
	now := w.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stalled, w.stalledUntil = share, now.age+lease
}

// dirtied is how much distinct memory is written between two marks.
func (w *writer) dirtied(from, to mark) fleet.Bytes {
	return fleet.Bytes(w.Pages(to.writes-from.writes, to.age-from.age) * fleet.PageSize)
}

// changedShare is the share of a dirty page's bytes that differ, between two marks. Each part of a
// page is written as the page is, but less often.
func (c *vmCopy) changedShare(from, to mark) float64 {
	part := float64(cmp.Or(c.spec.Workload.Dirty.BytesPerPage, fleet.PageSize)) / fleet.PageSize
	writes, took := to.writes-from.writes, to.age-from.age
	if writes <= 0 {
		return 0
	}
	return c.writer.Pages(part*writes, took) / c.writer.Pages(writes, took)
}

// Profile takes as long as a real one, and has no sampling error. It knows the VM's bursts at once.
func (c *vmCopy) Profile() (precopy.Profile, error) {
	profile := precopy.Profile{Memory: c.spec.Memory, NonZero: c.nonZero(), OnDisk: c.onDisk(), Compression: c.compression(), Channels: channels}
	w := &c.writer
	from := w.now()
	var to mark
	for within := firstProfilePoint; within <= profileTime; within *= 2 {
		to = mark{from.age + within, from.writes + w.Writes(from.age+within) - w.Writes(from.age)}
		profile.Curve = append(profile.Curve, precopy.Point{Within: within, Written: w.dirtied(from, to)})
	}
	profile.Changed = c.changedShare(from, to)
	if d := c.spec.Workload.Dirty; d.Burst.For > 0 {
		profile.Bursts = precopy.Bursts{
			For: d.Burst.For, Quiet: d.Burst.Every - d.Burst.For, Rate: d.Burst.Rate, QuietRate: d.Rate,
			Reach: fleet.Bytes(cmp.Or(d.WorkingSet, 1) * float64(c.spec.Memory)), Phase: w.SinceBurst(to.age),
		}
	}
	time.Sleep(profileTime)
	return profile, nil
}
