package plan

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/refresh"
)

// This file forecasts the drain that will take over copies which are made ahead. It takes a
// copy to lack just what has changed within some time, which it calls the copy's lag.

// A Drain is a forecast of the drain that would take over the moves of a job that copies ahead.
type Drain struct {
	Time  time.Duration
	Bytes fleet.Bytes // on the wire
}

// DrainNow forecasts a drain that takes over the moves as they are now, with the links to itself.
func DrainNow(f Fleet, moves []*Transfer) (d Drain) {
	job := &Job{Deadline: fleet.Forever}
	moves = Clone(placed(moves))
	for _, m := range moves {
		job.Pace = m.Job.Pace
		m.Job = job
		m.Share = Share{}
		m.LagRate = 0
		m.WholePath = false
	}
	played := simulate(f, moves, nil)
	for _, end := range played.ends {
		if end < fleet.Forever {
			d.Time = max(d.Time, end)
		}
	}
	d.Bytes = played.wire
	return d
}

// DrainOncePrepared forecasts the same drain for when every move is prepared, and the copies
// that are yet to be made have reached that age. It is as good as the VMs' long curves: see precopy.Profile.Stale.
func DrainOncePrepared(f Fleet, moves []*Transfer, age time.Duration) Drain {
	all := Clone(placed(moves))
	moves = slices.DeleteFunc(slices.Clone(all), (*Transfer).OnlyHoldsRoom)
	if len(moves) == 0 {
		return DrainNow(f, all)
	}
	n := newNetwork(f)
	untilWindow := moves[0].Job.UntilWindow
	oldest := age
	if slices.ContainsFunc(moves, (*Transfer).Prepared) {
		oldest = max(age, untilWindow)
	}
	shared := leastLag(refresh.SteadyLag, oldest, func(lag time.Duration) bool {
		return n.linksCarry(moves, refreshFraction, func(m *Transfer) fleet.Rate { return m.refreshRate(lag) })
	})
	inParallel(moves, forecastsPerThread, func(m *Transfer) {
		own := leastLag(refresh.SteadyLag, oldest, func(lag time.Duration) bool { return m.refreshRate(lag) <= refresh.SteadyRate(m.VM.Memory) })
		if lag := max(shared, own); m.prepared {
			m.SetPrepared(max(m.stale, m.profile.Stale(min(lag, untilWindow))))
		} else {
			m.SetPrepared(m.profile.Stale(min(lag, age)))
		}
	})
	if untilWindow > 0 {
		n.sweep(moves, oldest)
	}
	return DrainNow(f, all)
}

// sweep takes off what the moves of a job lack what their sweep will send.
func (n *network) sweep(moves []*Transfer, age time.Duration) {
	lasts := max(min(n.sweepTime(moves), age), time.Second)
	lag := leastLag(refresh.SweptLag, age, func(lag time.Duration) bool {
		return n.linksCarry(moves, 1-refreshFraction, func(m *Transfer) fleet.Rate {
			return m.refreshRate(lag) + m.compressed(max(m.stale-m.profile.Stale(lag), 0)).Per(lasts)
		})
	})
	for _, m := range moves {
		m.SetPrepared(min(m.stale, m.profile.Stale(lag)))
	}
}

// leastLag is the shortest lag, from the least on, that can be afforded. No copy lags by more than its age.
func leastLag(least, age time.Duration, affordable func(lag time.Duration) bool) time.Duration {
	lag := least
	for lag < age && !affordable(lag) {
		lag += lag / 8
	}
	return min(lag, age)
}

// refreshRate is what it takes on the wire to hold a copy at a lag. Pages leave the set that it
// lacks as fast as others enter it, and each is sent as it leaves.
func (m *Transfer) refreshRate(lag time.Duration) fleet.Rate {
	return m.compressed(m.profile.Stale(lag+lag/8) - m.profile.Stale(lag)).Per(lag / 8)
}

// linksCarry reports whether a part of every link, and all of the job's cap, allows each move its rate.
func (n *network) linksCarry(moves []*Transfer, part fleet.Rate, rate func(*Transfer) fleet.Rate) bool {
	for _, l := range n.links {
		l.given = 0
	}
	for _, m := range moves {
		path := n.cappedPath(m)
		path.give(rate(m))
		for i, l := range path {
			if l.given > l.rate || l.given > part*l.rate && i != jobLimit {
				return false
			}
		}
	}
	return true
}
