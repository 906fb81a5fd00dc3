package judge

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

const (
	// lossLimit is the promise: a move loses less than this much of its VM's traffic.
	lossLimit = 50 * time.Millisecond

	// slowdownNoise is allowed on top of a policy's max_slowdown.
	slowdownNoise = 0.05
)

func (v *vm) probes() []talk {
	return slices.DeleteFunc(slices.Clone(v.talks), func(k talk) bool { return !k.client.Prober })
}

// gaps yields the times between one reply and the next that touch a span. The
// first is cut off at the span's start. The last runs on to the next reply, or
// to the end of what is judged.
func (t *trial) gaps(k talk, during span) iter.Seq[span] {
	return func(yield func(span) bool) {
		during = during.within(t.judged)
		first, _ := slices.BinarySearchFunc(k.replies, during.from, func(r *record.Request, at int64) int { return cmp.Compare(r.At, at) })
		from := during.from
		for _, r := range k.replies[first:] {
			if from >= during.to || !yield(span{from, r.At}) {
				return
			}
			from = r.At
		}
		if from < during.to {
			yield(span{from, t.judged.to})
		}
	}
}

// checkSilence holds every VM to its max_silence for the whole run, and measures
// each move's silence and the control's beside it.
func (t *trial) checkSilence() {
	if t.control == nil || len(t.control.probes()) == 0 {
		t.cannotCheck(Silence, "no control VM was probed")
	}
	for _, v := range t.vms {
		if len(v.probes()) == 0 {
			t.cannotCheck(Silence, "%s was not probed", v.Name)
		}
		for _, k := range v.probes() {
			excuses := t.clientExcuses(v, k)
			for gap := range t.gaps(k, t.judged) {
				if gap.length() > v.Policy.MaxSilence {
					t.judgeSilence(v, k, gap, excuses)
				}
			}
			for _, m := range v.moves {
				if m.copied() {
					t.measureSilence(m, k, excuses)
				}
			}
		}
	}
}

func (t *trial) judgeSilence(v *vm, k talk, gap span, excuses []excuse) {
	recovered := k.heardAfter(gap.from)
	if recovered != never {
		recovered = gap.to
	}
	switch left, used := unexcused(gap, excuses); {
	case left <= v.Policy.MaxSilence:
		t.excuse(Silence, v, recovered, used...)
	case recovered == never && left > time.Second:
		t.fail(Silence, "%s fell silent at %s, and never answered again", v.Name, t.clock(gap.from))
	case len(used) > 0:
		t.tooSlow(Silence, "%s was silent %s from %s, and %s of that had no excuse, limit %s (%s)",
			v.Name, millis(gap.length()), t.clock(gap.from), millis(left), millis(v.Policy.MaxSilence), used[len(used)-1].fault)
	default:
		t.tooSlow(Silence, "%s was silent %s at %s, limit %s (%s)", v.Name, millis(left), t.clock(gap.from), millis(v.Policy.MaxSilence), t.explain(v, k, gap))
	}
}

// explain says what else is known about a silence.
func (t *trial) explain(v *vm, k talk, gap span) string {
	what := "it was not paused"
	for _, pause := range v.pauses() {
		if !pause.overlaps(gap) {
			continue
		}
		what = fmt.Sprintf("paused %s", millis(pause.within(t.judged).length()))
		if m := v.moveAt(pause.from); m != nil && m.pause().Total > 0 {
			p := m.pause()
			what += fmt.Sprintf(": stop %s, last pages %s, commit %s", p.Stop, p.Pages, p.Commit)
		}
	}
	if held := k.heldUp(gap); held > gap.length()/2 {
		what += fmt.Sprintf("; the prober itself sent nothing for %s", millis(held))
	}
	return fmt.Sprintf("%s; the control was silent %s", what, millis(t.controlSilence(gap)))
}

func (t *trial) measureSilence(m *move, k talk, excuses []excuse) {
	for gap := range t.gaps(k, m.window()) {
		m.silence = max(m.silence, gap.length())
		if gap.length() > m.unexcusedSilence {
			left, _ := unexcused(gap, excuses)
			m.unexcusedSilence = max(m.unexcusedSilence, left)
		}
	}
	m.controlSilence = t.controlSilence(m.window())
}

func (t *trial) controlSilence(during span) (longest time.Duration) {
	if t.control == nil {
		return 0
	}
	for _, k := range t.control.probes() {
		for gap := range t.gaps(k, during) {
			longest = max(longest, gap.length())
		}
	}
	return longest
}

// longestStall is how long unanswered requests are taken to be waiting, while no
// later one has been answered.
const longestStall = time.Second

// checkLoss finds a move or an excuse for each request that had no reply.
func (t *trial) checkLoss() {
	for _, v := range t.vms {
		if len(v.talks) == 0 {
			t.cannotCheck(Loss, "no client talked to %s", v.Name)
		}
		for _, k := range v.talks {
			t.countLost(v, k)
			t.countReordered(k)
		}
		for _, m := range v.moves {
			if m.lost > 0 {
				t.judgeLoss(m)
			}
		}
	}
	for _, c := range t.Clients {
		t.report.Packets.Duplicated += len(c.Repeats)
	}
	t.countForwarded()
}

func (t *trial) countLost(v *vm, k talk) {
	packets, excuses := &t.report.Packets, t.clientExcuses(v, k)
	var strays []int64
	lastLost := map[excuse]int64{}
	for _, r := range k.requests {
		if !t.judged.holds(r.Sent) {
			continue
		}
		packets.Sent++
		if r.At != 0 {
			continue
		}
		packets.Lost++
		// A request may wait for max_silence, so a fault can catch it that late. So
		// it can in a longer stall, which is then the silence's to answer for.
		waiting := span{r.Sent, max(r.Sent+int64(v.Policy.MaxSilence), min(k.heardAfter(r.Sent), r.Sent+int64(longestStall)))}
		if i := slices.IndexFunc(excuses, func(e excuse) bool { return e.overlaps(waiting) }); i >= 0 {
			packets.LostExcused++
			lastLost[excuses[i]] = r.Sent
		} else if m := v.moveAt(r.Sent); m != nil {
			m.lost++
		} else {
			strays = append(strays, r.Sent)
		}
	}
	for _, e := range excuses {
		if last, ok := lastLost[e]; ok {
			t.excuse(Loss, v, k.heardAfter(last), e)
		}
	}
	if len(strays) > 0 {
		t.fail(Loss, "%s from %s to %s had no reply outside any move, from %s to %s",
			count(len(strays), "request"), k.client.Host, v.Name, t.clock(strays[0]), t.clock(strays[len(strays)-1]))
	}
}

func (t *trial) judgeLoss(m *move) {
	window, sent := m.window().within(t.judged), 0
	for _, k := range m.vm.talks {
		for _, r := range k.requests {
			if window.holds(r.Sent) {
				sent++
			}
		}
	}
	if loss := time.Duration(float64(window.length()) * float64(m.lost) / float64(sent)); loss >= lossLimit {
		t.fail(Loss, "the move of %s lost %s, %s of its traffic, limit %s", m, count(m.lost, "request"), millis(loss), millis(lossLimit))
	}
}

// countReordered counts the replies that came after that to a later request.
func (t *trial) countReordered(k talk) {
	earliest := never // of the replies to later requests
	for _, r := range slices.Backward(k.requests) {
		if r.At > earliest && t.judged.holds(r.Sent) {
			t.report.Packets.Reordered++
		} else if r.At != 0 {
			earliest = min(earliest, r.At)
		}
	}
}

// countForwarded sums the forwarders' counters, which a loss of power resets.
func (t *trial) countForwarded() {
	last := map[string]record.Status{}
	for _, s := range t.Statuses {
		before := last[s.Host]
		if !before.At.IsZero() && t.powerLoss(s.Host, span{before.At.UnixNano() - second, s.At.UnixNano()}) != nil {
			before = record.Status{}
		}
		for name, n := range s.Packets {
			t.report.Packets.Forwarders[name] += n - min(n, before.Packets[name])
		}
		last[s.Host] = s
	}
	t.report.Packets.Redirected = t.report.Packets.Forwarders["redirected"]
}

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
