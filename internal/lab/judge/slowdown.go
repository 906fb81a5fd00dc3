package judge

import "github.com/tallowmere/ferry/internal/lab/record"

// slowdownNoise is allowed on top of a policy's max_slowdown.
const slowdownNoise = 0.05

// checkSlowdown compares, over every second, the page writes that each VM made
// with those that fell due. The VM counts both, and its replies carry them.
func (t *trial) checkSlowdown() {
	for _, v := range t.vms {
		if len(v.probes()) == 0 {
			t.cannotCheck(Slowdown, "%s was not probed", v.Name)
		}
		for _, k := range v.probes() {
			t.checkWriteSpeed(v, k)
			if n := len(k.replies); n > 0 && v.Policy.MaxSlowdown == 0 && k.replies[n-1].Stalled > 0 {
				t.fail(Slowdown, "%s was stalled for %s in all, and its max_slowdown is 0", v.Name, millis(k.replies[n-1].Stalled))
			}
		}
		for _, m := range v.moves {
			if v.Policy.MaxSlowdown == 0 && m.report != nil && m.report.Throttle > 0 {
				t.fail(Slowdown, "the move of %s throttled it by %.2f, and its max_slowdown is 0", m, m.report.Throttle)
			}
		}
	}
}

func (t *trial) checkWriteSpeed(v *vm, k talk) {
	excuses := t.clientExcuses(v, k)
	limit := v.Policy.MaxSlowdown + slowdownNoise
	worst, worstAt, next := 0.0, always, 0
	for _, first := range k.replies {
		for next < len(k.replies) && k.replies[next].At < first.At+second {
			next++
		}
		if next == len(k.replies) || k.replies[next].At > t.judged.to {
			break
		}
		last := k.replies[next]
		slowdown := slowdownBetween(first.Reply, last.Reply)
		if first.At < t.judged.from || slowdown <= min(worst, limit) {
			continue
		}
		if _, used := unexcused(span{first.At, last.At}, excuses); len(used) == 0 {
			if slowdown > worst {
				worst, worstAt = slowdown, first.At
			}
		} else if slowdown > limit {
			t.excuse(Slowdown, v, max(first.At, used[len(used)-1].fault.to), used...)
		}
	}
	t.report.Slowdown = max(t.report.Slowdown, worst)
	if worst > limit {
		t.tooSlow(Slowdown, "%s lost %.2f of its write speed in the second from %s, and its max_slowdown is %g", v.Name, worst, t.clock(worstAt), v.Policy.MaxSlowdown)
	}
}

func slowdownBetween(first, last record.Reply) float64 {
	// Counts are whole pages: a slow writer can be one short by rounding alone.
	due, done := int64(last.Due-first.Due), int64(last.Done-first.Done)
	if due <= 0 || due-done <= 1 {
		return 0
	}
	return 1 - float64(done)/float64(due)
}
