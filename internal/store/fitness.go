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
