package reach

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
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

// A finding is the result of asking one standby once. It is zero if none was better.
type finding struct {
	standby                   ledger.Leader
	leaderLacks, standbyLacks []string
}

// onlyStandbyReaches names the hosts that speak for a change of leader.
func (f finding) onlyStandbyReaches() []string {
	return slices.DeleteFunc(slices.Clone(f.leaderLacks), func(host string) bool { return slices.Contains(f.standbyLacks, host) })
}

// Evidence is an unbroken run of findings for one standby. One finding may be luck, as
// when both controllers lose packets. So a host counts against the leader only if it failed
// every time, and against the standby if it failed even once.
type evidence struct {
	finding
	since  time.Time
	rounds int

	silent   []string             // at the last look
	returned map[string]time.Time // when each host was last found not to be cut off, after a silence
}

func (e *evidence) forget() {
	e.finding = finding{}
	e.rounds = 0
}

// noteSilent is given the hosts that the leader cannot reach, at every look.
func (e *evidence) noteSilent(silent []string, now time.Time) {
	if e.returned == nil {
		e.returned = map[string]time.Time{}
	}
	silent = slices.Sorted(slices.Values(silent))
	answers := func(host string) bool {
		_, found := slices.BinarySearch(silent, host)
		return !found
	}
	for _, host := range e.silent {
		if answers(host) {
			e.returned[host] = now
		}
	}
	e.silent = silent
	e.leaderLacks = slices.DeleteFunc(e.leaderLacks, answers)
	if len(e.leaderLacks) == 0 {
		e.forget()
	}
}

// noteLossy is for a path that fails calls and yet carries some packets, and so is not cut.
func (e *evidence) noteLossy(now time.Time) {
	for _, host := range e.onlyStandbyReaches() {
		e.returned[host] = now
	}
}

func (e *evidence) add(f finding, needed map[string]bool, now time.Time) {
	if e.rounds == 0 || f.standby != e.standby {
		e.forget()
		e.finding = f
		e.since = now
	}
	e.rounds++
	e.leaderLacks = slices.DeleteFunc(slices.Clone(e.leaderLacks), func(host string) bool { return !slices.Contains(f.leaderLacks, host) })
	e.standbyLacks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.standbyLacks, f.standbyLacks))))
	if !standbyIsBetter(e.leaderLacks, e.standbyLacks, needed) {
		e.forget()
	}
}

// lasting reports whether the leader should yield. It is quick only when it is busy, and
// only for what looks like a cut: hosts that come and go are more likely losing packets.
func (e *evidence) lasting(busy bool, now time.Time) bool {
	seemsCutOff := func(host string) bool { return now.Sub(e.returned[host]) > unsteadyFor }
	enough := longEvidence
	if busy && slices.ContainsFunc(e.onlyStandbyReaches(), seemsCutOff) {
		enough = shortEvidence
	}
	return e.rounds >= leastRounds && now.Sub(e.since) >= enough
}

// loneCauses says when each host was last the only cause of a change of leader. A host
// that has been broken into can ignore whichever controller leads, so alone it is believed once.
type loneCauses map[string]time.Time

// admit reports whether the hosts may cause a change of leader, and notes it if so.
func (l loneCauses) admit(hosts []string, now time.Time) bool {
	if len(hosts) != 1 || hosts[0] == Reflectors {
		return true
	}
	maps.DeleteFunc(l, func(_ string, at time.Time) bool { return now.Sub(at) > loneCauseMemory })
	if _, believedBefore := l[hosts[0]]; believedBefore {
		return false
	}
	l[hosts[0]] = now
	return true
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
