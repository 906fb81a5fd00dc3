package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/store/roster"
)

// checkFitness fails while the member cannot use its disk. One that stands aside does so until
// any founding is over, since its return with the best disk would end that.
func (m *member) checkFitness(others []roster.Report) error {
	if err := m.disk.CheckRoom(m.replica != nil); err != nil {
		return err
	}
	founding := slices.ContainsFunc(roster.Working(m.self, others), func(r roster.Report) bool { return r.Stage == roster.Founding })
	if time.Since(m.failedAt) > standAsideFor && (!founding || time.Since(m.failedAt) > 10*standAsideFor) {
		m.failure = nil
	}
	return m.failure
}

// standAside lets the others go on without a member that cannot use its disk. Were it to end,
// it would be missing, or be restarted and chosen again.
func (m *member) standAside(cause error) {
	m.Log.Error("this member cannot use its disk, and stands aside", "error", cause)
	m.failure = fmt.Errorf("%w; the member will try again (if the disk is damaged, stop the member and empty %s)", cause, m.Data)
	m.failedAt, m.failedJoins = time.Now(), 0
	m.leave(roster.Unfit)
}

// noteProgress counts each round as progress, unless the member has a leader and has yet to catch up.
func (m *member) noteProgress(self roster.Report, others []roster.Report) {
	leads := func(r roster.Report) bool { return r.Leads && r.Cluster.Incarnation == self.Cluster.Incarnation }
	if self.Stage != roster.Learning || !slices.ContainsFunc(others, leads) {
		m.stuckFor.Store(0)
	}
}

// watchProgress raises stuckFor, which noteProgress clears. It counts ticks and does not read the
// clock, so that a member that was frozen does not take itself for stuck.
func (m *member) watchProgress(ctx context.Context) {
	for tick := time.Tick(idleRound); ctx.Err() == nil; <-tick {
		m.stuckFor.Add(int64(idleRound))
	}
}

// watchDisk tells a slow member from a stuck one, which the others pass over although it may have
// the only copy of a write. Every write to a replica is progress. A database is also read for
// long stretches with no write, so a member with a large one gets more time.
func (m *member) watchDisk(ctx context.Context) {
	var last int64
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		mark, size := m.disk.Activity()
		m.timeToRead.Store(int64(size/slowestRead) * int64(time.Second))
		if mark != last {
			m.stuckFor.Store(0)
		}
		last = mark
	}
}

func (m *member) stuck() bool { return m.stuckFor.Load() > int64(stuckAfter)+m.timeToRead.Load() }
