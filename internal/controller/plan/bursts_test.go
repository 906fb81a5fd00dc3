package plan

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// inBurst is a VM that has just begun to write twice as fast as a link, for ten seconds.
func (w *world) inBurst(host string) *Transfer {
	k := kind{"batch", fleet.GiB, 2500 * fleet.MBps, 0.5, unthrottled}
	m, p := w.run(k, 1, host)[0], k.profile()
	p.Bursts = precopy.Bursts{For: 10 * time.Second, Quiet: 10 * time.Second, Rate: k.writes, QuietRate: fleet.MBps, Reach: k.memory / 2}
	m.SetProfile(p)
	return m
}

func TestAJobIsAdmittedIfABurstEndsBeforeItsDeadline(t *testing.T) {
	for deadline, admitted := range map[time.Duration]bool{15 * time.Second: true, 8 * time.Second: false} {
		w := newWorld(2, 1, 8*fleet.GiB, 10*fleet.Gbit)
		w.job.Deadline = deadline
		w.drain([]*Transfer{w.inBurst("r0h0")})
		v := Admit(w.Fleet, nil, w.moves)
		if len(v.Blockers) == 0 != admitted || v.Estimate < 10*time.Second || v.Estimate > 11*time.Second {
			t.Errorf("with a deadline of %v: %+v", deadline, v)
		}
	}
}

func TestAMoveThatWaitsOutABurstGetsOnlyAnIdleLink(t *testing.T) {
	for _, others := range []int{0, 1} {
		w := newWorld(2, 1, 8*fleet.GiB, 10*fleet.Gbit)
		waiting := w.inBurst("r0h0")
		w.drain(append(w.run(quiet("web", fleet.GiB), others, "r0h0"), waiting))
		Place(w.Fleet, w.moves)
		waiting.Stage, waiting.Bursting, waiting.Share = Copying, true, Share{Rate: fleet.Gbit, Finish: true}
		for _, grant := range Schedule(w.Fleet, w.moves) {
			grant.Transfer.Share = grant.Share
		}
		if waiting.Share.Finish || waiting.Share.Rate > 0 != (others == 0) {
			t.Errorf("beside %d other moves, its share is %+v", others, waiting.Share)
		}
	}
}
