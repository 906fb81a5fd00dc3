package reach

import (
	"slices"
	"time"
)

// The decisions in this file do no I/O and read no clock.

// standbyIsBetter reports whether a standby should lead, given the hosts that each of
// the two cannot reach. The hosts that jobs need count first, and then all the others.
//
// A tie leaves the leader in office. Every change of leader thus lowers one of the two
// counts, and while the network and the jobs stay the same it cannot be undone.
func standbyIsBetter(leaderLacks, standbyLacks []string, needed map[string]bool) bool {
	cost := func(lacks []string) []int {
		blocking := 0
		for _, host := range lacks {
			if needed[host] {
				blocking++
			}
		}
		return []int{blocking, len(lacks)}
	}
	return slices.Compare(cost(standbyLacks), cost(leaderLacks)) < 0
}

// A holdDown keeps a controller that has yielded from taking the lead back, for twice
// as long each time. Without it, a fault that follows the leader, as overload does,
// would pass the lead to and fro. It never delays taking over from a leader that is dead.
type holdDown struct {
	length time.Duration
	until  time.Time
}

func (h *holdDown) noteYield(now time.Time) {
	if now.Sub(h.until) > maxHoldDown {
		h.length = 0
	}
	h.length = min(max(2*h.length, firstHoldDown), maxHoldDown)
	h.until = now.Add(h.length)
}

func (h *holdDown) active(now time.Time) bool { return now.Before(h.until) }

// A schedule says when a leader asks the standbys.
type schedule struct {
	asked []string // the hosts of the last question, sorted
	ended time.Time
	took  time.Duration
}

// due is given the hosts that the leader cannot reach, and whether any job is open.
func (s schedule) due(lacks []string, busy bool, now time.Time) bool {
	isNew := func(host string) bool {
		_, asked := slices.BinarySearch(s.asked, host)
		return !asked
	}
	rest := idleAskInterval
	if slices.ContainsFunc(lacks, isNew) {
		rest = 0
	} else if busy {
		rest = busyAskInterval
	}
	return len(lacks) > 0 && now.Sub(s.ended) >= max(rest, s.took)
}

// sample picks the hosts that a question names: those that jobs need, and then any. It
// is given them in random order, so that dead hosts cannot always crowd out the others.
func sample(shuffled []string, needed map[string]bool) []string {
	var first, rest []string
	for _, host := range shuffled {
		if needed[host] {
			first = append(first, host)
		} else {
			rest = append(rest, host)
		}
	}
	return slices.Concat(first, rest)[:min(len(shuffled), maxHostsInQuestion)]
}
