package judge

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// checkSlowdown compares, over every second, the page writes that each VM made
// with those that fell due. The VM counts both, and its replies carry them.
// A pause is silence, and no part of any such second.
func (c *checker) checkSlowdown() {
	for _, v := range c.vms {
		if len(v.probes()) == 0 {
			c.cannotCheck(Slowdown, "%s was not probed", v.Name)
		}
		for _, k := range v.probes() {
			c.checkWriteSpeed(v, k)
			if n := len(k.replies); n > 0 && v.Policy.MaxSlowdown == 0 && k.replies[n-1].Stalled > 0 {
				c.fail(Slowdown, "%s was stalled for %s in all, and its max_slowdown is 0", v.Name, millis(k.replies[n-1].Stalled))
			}
		}
		for _, m := range v.moves {
			if v.Policy.MaxSlowdown == 0 && m.report != nil && m.report.Throttle > 0 {
				c.fail(Slowdown, "the move of %s throttled the VM by %.2f, and its max_slowdown is 0", m, m.report.Throttle)
			}
		}
	}
}

func (c *checker) checkWriteSpeed(v *vm, k conversation) {
	excuses := c.clientExcuses(v, k)
	excused := excusedWrites(k, excuses, v.Policy.MaxSilence)
	limit := v.Policy.MaxSlowdown + slowdownNoise
	pauses := v.pauses()
	worst, worstAt, next := 0.0, always, 0
	for i, first := range k.replies {
		for next < len(k.replies) && withoutPauses(span{first.At, k.replies[next].At}, pauses) < time.Second {
			next++
		}
		if next == len(k.replies) || k.replies[next].At > c.judged.to {
			break
		}
		if first.At < c.judged.from {
			continue
		}
		last := k.replies[next]
		window := span{first.At, last.At}
		due, done := int64(last.Due-first.Due), int64(last.Done-first.Done)
		// A VM whose clock has stopped misses nothing by its own count.
		if configured := v.writesIn(window.length()); due < configured/2 {
			if _, used := unexcused(window, excuses); len(used) == 0 {
				due = max(due, v.writesIn(withoutPauses(window, pauses)))
			}
		}
		slowdown := shareLost(due, done+excused[next]-excused[i])
		if slowdown > worst {
			worst, worstAt = slowdown, first.At
		}
		if slowdown <= limit && shareLost(due, done) > limit {
			if _, used := unexcused(window, excuses); len(used) > 0 {
				c.excuse(Slowdown, v, max(first.At, used[len(used)-1].fault.to), used...)
			}
		}
	}
	c.report.Slowdown = max(c.report.Slowdown, worst)
	if worst > limit {
		during := span{worstAt, worstAt + second}
		over := lateness{during, time.Duration((worst - limit) * float64(time.Second)), c.hostsOf(v, k, during)}
		c.late(Slowdown, over, "%s lost %.2f of its write speed in the second from %s, and its max_slowdown is %g", v.Name, worst, c.formatTime(worstAt), v.Policy.MaxSlowdown)
	}
}

// excusedWrites counts, up to each reply, the writes that the VM missed under an
// excuse. It may count the last of them a little after the excuse has ended.
func excusedWrites(k conversation, excuses []excuse, lag time.Duration) []int64 {
	sums := make([]int64, len(k.replies))
	for i := 1; i < len(sums); i++ {
		before, now := k.replies[i-1], k.replies[i]
		sums[i] = sums[i-1]
		if _, ok := firstExcuse(excuses, span{before.At - int64(lag), now.At}); ok {
			sums[i] += int64(now.Due-before.Due) - int64(now.Done-before.Done)
		}
	}
	return sums
}

// writesIn is the least number of page writes that the VM is configured to make
// in some time.
func (v *vm) writesIn(d time.Duration) int64 {
	dirty := v.Workload.Dirty
	rate := dirty.Rate
	if dirty.Burst.For > 0 {
		rate = min(rate, dirty.Burst.Rate)
	}
	return int64(rate.In(d) / fleet.PageSize)
}

func withoutPauses(s span, pauses []span) time.Duration {
	running := s.length()
	for _, pause := range pauses {
		running -= pause.within(s).length()
	}
	return running
}

func shareLost(due, done int64) float64 {
	// Counts are whole pages: a slow writer can be one short by rounding alone.
	if due <= 0 || due-done <= 1 {
		return 0
	}
	return 1 - float64(done)/float64(due)
}
