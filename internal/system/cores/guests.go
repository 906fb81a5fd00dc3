package cores

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Survey finds the cores that a host's guests need. Its zero value is ready for use.
type Survey struct {
	guests map[int]*guest // by the pid of the hypervisor
}

type guest struct {
	ran    time.Duration // by all its threads, at the last survey
	at     time.Time
	pinned []int

	threads  map[int]time.Duration // how long each had run, when they were last listed
	listedAt time.Time
}

// Update looks at the hypervisors with those pids, and sets Reserved by what they have done since the last call.
func (s *Survey) Update(hypervisors []int) {
	all, guests := allowed(), map[int]*guest{}
	var pinned []int
	load := map[int]float64{}
	for _, pid := range hypervisors {
		g := cmp.Or(s.guests[pid], new(guest))
		g.look(pid, len(all), load)
		guests[pid], pinned = g, append(pinned, g.pinned...)
	}
	s.guests = guests
	reserved.Store(new(choose(all, pinned, load)))
}

// look adds the guest's busy threads to the load of their cores. A host has hundreds of guests' threads,
// so it lists those of a quiet guest only now and then, to see whether they are pinned.
func (g *guest) look(pid, hostCores int, load map[int]float64) {
	now, ran := time.Now(), processTime(pid)
	isBusy := float64(ran-g.ran) >= busyShare*float64(now.Sub(g.at))
	g.ran, g.at = ran, now
	if !isBusy && now.Sub(g.listedAt) < pinningLifetime {
		return
	}
	before, elapsed := g.threads, now.Sub(g.listedAt)
	g.threads, g.listedAt, g.pinned = map[int]time.Duration{}, now, nil
	threads, _ := procfs.AllThreads(pid) // the hypervisor may have ended
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err != nil {
			continue
		}
		g.threads[thread.PID] = time.Duration(stat.CPUTime() * float64(time.Second))
		if share := float64(g.threads[thread.PID]-before[thread.PID]) / float64(elapsed); share >= busyShare {
			load[int(stat.Processor)] += share
		}
		if own := Of(thread.PID); len(own) <= mostPinnedCores && len(own) < hostCores {
			g.pinned = append(g.pinned, own...)
		}
	}
}

// processTime is how long all the threads of a process have run, or zero if it has ended.
func processTime(pid int) time.Duration {
	var ran unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &ran) // the clock that clock_getcpuclockid(3) names
	return time.Duration(ran.Nano())
}

// choose picks the cores to leave to guests, the busiest first. A guest that is not pinned can go
// elsewhere, so such guests get at most half of the cores that the pinned guests leave.
func choose(all, pinned []int, load map[int]float64) (chosen []int) {
	take := func(wanted []int, keep int) {
		slices.Sort(wanted)
		slices.SortStableFunc(wanted, func(a, b int) int { return cmp.Compare(load[b], load[a]) })
		for _, core := range wanted {
			if !slices.Contains(chosen, core) && (!slices.Contains(all, core) || len(all) > keep) {
				chosen, all = append(chosen, core), without(all, []int{core})
			}
		}
	}
	take(pinned, leastCores)
	take(slices.Collect(maps.Keys(load)), max(leastCores, (len(all)+1)/2))
	return chosen
}
