package diskqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

type cappedJob struct{ limit fleet.Rate }

func (j *cappedJob) CopyCap() fleet.Rate { return j.limit }

var now = time.Unix(1e9, 0)

func copyOf(vm, from, to string, job Job) Copy {
	return Copy{VM: vm, From: from, To: to, Job: job, Size: fleet.GiB, Link: fleet.Gbit}
}

func begins(q *Queue, p *Place) bool {
	_, begun := q.Begin(p, now)
	return begun
}

func TestARestartTakesItsHostsFromAStoppedVMBeforeItsShutdown(t *testing.T) {
	var q Queue
	archive, elsewhere := q.Join(copyOf("archive", "a", "c", &cappedJob{})), q.Join(copyOf("old", "x", "y", &cappedJob{}))
	if !begins(&q, archive) || !begins(&q, elsewhere) {
		t.Fatal("copies between different hosts wait for each other")
	}
	db := copyOf("db", "b", "c", &cappedJob{})
	db.Restart = true
	if wait, first := q.WaitOf(db, now); wait != 0 {
		t.Errorf("the restart would wait %v for %s", wait, first)
	}
	q.Reserve(db)
	if !q.MustYield(archive) || q.MustYield(elsewhere) {
		t.Fatal("the restart does not interrupt exactly the copy that shares its destination")
	}
	place := q.Join(db)
	if begins(&q, place) {
		t.Error("the restart's copy begins before the other has stopped")
	}
	if q.Pause(archive); begins(&q, archive) || !begins(&q, place) {
		t.Error("the stopped VM goes first")
	}
	if q.Leave(place); !begins(&q, archive) {
		t.Error("the stopped VM's copy does not go on")
	}
}

func TestNoVMShutsDownBehindACopyOfUnknownLength(t *testing.T) {
	for name, size := range map[string]fleet.Bytes{"an earlier leader began it": 0, "it is overdue": fleet.MiB} {
		var q Queue
		first := copyOf("first", "a", "b", &cappedJob{})
		first.Restart, first.Size = true, size
		begins(&q, q.Join(first))
		if wait, _ := q.WaitOf(copyOf("next", "a", "c", first.Job), now.Add(time.Minute)); wait != fleet.Forever {
			t.Errorf("if %s, the wait is %v", name, wait)
		}
	}
}

// Copies come and go at random, while their jobs' caps change.
func TestNoHostCopiesTwiceAndNoCapIsExceededAndEveryCopyEnds(t *testing.T) {
	hosts, limits := []string{"a", "b", "c", "d", "e", "f", "g", "h"}, []fleet.Rate{0, 10 * fleet.Mbit, fleet.Gbit, 2 * fleet.Gbit}
	for seed := range uint64(200) {
		random, jobs := rand.New(rand.NewPCG(seed, 0)), []*cappedJob{{}, {}}
		var q Queue
		for step := 0; step < 60 || len(q.places) > 0; step++ {
			if step > 1000 {
				t.Fatalf("seed %d: %d copies never end", seed, len(q.places))
			}
			if step < 60 {
				pair := random.Perm(len(hosts))
				c := copyOf(string(rune('A'+step)), hosts[pair[0]], hosts[pair[1]], jobs[random.IntN(2)])
				if c.Restart = random.IntN(2) == 0; c.Restart {
					q.Reserve(c)
				} else {
					q.Join(c)
				}
				jobs[random.IntN(2)].limit = limits[random.IntN(len(limits))]
			}
			playStep(&q, random)
			busy, used := map[string]bool{}, map[Job]fleet.Rate{}
			for _, p := range q.places {
				if p.phase != Copying {
					continue
				}
				used[p.Job] += p.rate
				if limit := p.Job.CopyCap(); busy[p.From] || busy[p.To] || limit > 0 && used[p.Job] > limit {
					t.Fatalf("seed %d, step %d: %s is one copy too many", seed, step, p.VM)
				}
				busy[p.From], busy[p.To] = true, true
			}
		}
	}
}

func playStep(q *Queue, random *rand.Rand) {
	for _, p := range slices.Clone(q.places) {
		switch isDue := random.IntN(3) == 0; {
		case p.phase == ShuttingDown && isDue:
			q.Join(p.Copy)
		case p.phase == Waiting:
			begins(q, p)
		case p.phase == Copying && q.MustYield(p):
			q.Pause(p)
		case p.phase == Copying && isDue:
			q.Leave(p)
		}
	}
}
