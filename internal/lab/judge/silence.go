package judge

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
)

func (v *vm) probes() []conversation {
	return slices.DeleteFunc(slices.Clone(v.conversations), func(k conversation) bool { return !k.client.Prober })
}

// gaps yields the times between one reply and the next that touch a span. The
// first is cut off at the span's start. The last runs on to the next reply, or
// to the end of what is judged.
func (c *checker) gaps(k conversation, during span) iter.Seq[span] {
	return func(yield func(span) bool) {
		during = during.within(c.judged)
		first, _ := slices.BinarySearchFunc(k.replies, during.from, func(r *record.Request, at int64) int { return cmp.Compare(r.At, at) })
		from := during.from
		for _, r := range k.replies[first:] {
			if from >= during.to || !yield(span{from, r.At}) {
				return
			}
			from = r.At
		}
		if from < during.to {
			yield(span{from, c.judged.to})
		}
	}
}

// checkSilence holds every VM to its max_silence for the whole run, and measures
// each move's silence and the control's beside it.
func (c *checker) checkSilence() {
	if c.control == nil || len(c.control.probes()) == 0 {
		c.cannotCheck(Silence, "no control VM was probed")
	}
	for _, v := range c.vms {
		if len(v.probes()) == 0 {
			c.cannotCheck(Silence, "%s was not probed", v.Name)
		}
		for _, k := range v.probes() {
			excuses := c.clientExcuses(v, k)
			for gap := range c.gaps(k, c.judged) {
				if gap.length() > v.Policy.MaxSilence {
					c.judgeSilence(v, k, gap, excuses)
				}
			}
			for _, m := range v.moves {
				if m.copied() {
					c.measureSilence(m, k, excuses)
				}
			}
		}
		for _, k := range v.conversations {
			c.checkWaits(v, k)
		}
	}
}

func (c *checker) judgeSilence(v *vm, k conversation, gap span, excuses []excuse) {
	recovered := k.heardAfter(gap.from)
	if recovered != never {
		recovered = gap.to
	}
	left, used := unexcused(gap, excuses)
	if left > v.Policy.MaxSilence {
		c.noteLongGap(v, k, gap, left)
	}
	over := lateness{gap, left - v.Policy.MaxSilence, c.hostsOf(v, k, gap)}
	switch {
	case left <= v.Policy.MaxSilence:
		c.excuse(Silence, v, recovered, used...)
	case recovered == never && left > time.Second:
		c.fail(Silence, "%s fell silent at %s, and never answered again", v.Name, c.formatTime(gap.from))
	case len(used) > 0:
		c.late(Silence, over, "%s was silent for %s from %s; no fault excuses %s of that, and max_silence is %s (the fault was %s)",
			v.Name, millis(gap.length()), c.formatTime(gap.from), millis(left), millis(v.Policy.MaxSilence), used[len(used)-1].fault)
	default:
		c.late(Silence, over, "%s was silent for %s at %s, and its max_silence is %s (%s)", v.Name, millis(left), c.formatTime(gap.from), millis(v.Policy.MaxSilence), c.explain(v, k, gap))
	}
}

// checkWaits finds a VM that has fallen behind, whose replies are late although they never stop. It
// leaves out the requests that a fault held up, and the unbroken queue behind them.
//
// A client can stall between noting a request and sending it. So a wait counts from the next request,
// by when this one had surely left.
func (c *checker) checkWaits(v *vm, k conversation) {
	excuses := c.clientExcuses(v, k)
	var worst, queue, worstQueue span
	late, behindFault := 0, false
	later := k.requests
	for _, r := range k.requests {
		for len(later) > 0 && later[0].Sent <= r.Sent { // a batch is noted at one instant
			later = later[1:]
		}
		if r.At == 0 || !c.judged.holds(r.Sent) || len(later) == 0 {
			continue
		}
		wait := span{later[0].Sent, r.At}
		_, excused := firstExcuse(excuses, span{r.Sent, r.At})
		tooLong := wait.length() > v.Policy.MaxSilence
		if behindFault = excused || behindFault && tooLong; behindFault {
			continue
		}
		c.report.LongestWait = max(c.report.LongestWait, millis(wait.length()))
		if !tooLong {
			continue
		}
		if late++; wait.from > queue.to {
			queue.from = wait.from
		}
		queue.to = max(queue.to, wait.to)
		if wait.length() > worst.length() {
			worst, worstQueue = wait, queue
		}
	}
	if late > 0 && !c.silentDuring(v, worst) {
		c.late(Silence, lateness{worstQueue, worst.length() - v.Policy.MaxSilence, c.hostsOf(v, k, worst)},
			"%s from %s to %s waited longer than its max_silence of %s; the longest waited %s, from %s",
			show.Count(late, "request"), k.client.Host, v.Name, millis(v.Policy.MaxSilence), millis(worst.length()), c.formatTime(worst.from))
	}
}

// silentDuring reports whether a gap between replies accounts for a wait. Such a gap is judged already.
func (c *checker) silentDuring(v *vm, wait span) bool {
	for _, k := range v.probes() {
		for gap := range c.gaps(k, wait) {
			if gap.length() > max(v.Policy.MaxSilence, wait.length()-v.Policy.MaxSilence) {
				return true
			}
		}
	}
	return false
}

// explain says what else is known about a silence.
func (c *checker) explain(v *vm, k conversation, gap span) string {
	what := "the VM was not paused"
	for _, pause := range v.pauses() {
		if !pause.overlaps(gap) {
			continue
		}
		what = fmt.Sprintf("the VM was paused for %s", millis(pause.within(c.judged).length()))
		if m := v.moveAt(pause.from); m != nil && m.pause().Total > 0 {
			p := m.pause()
			what += fmt.Sprintf(": stop %s, last pages %s, commit %s, resume %s", p.Stop, p.Pages, p.Commit, p.Resume)
		}
	}
	if held := k.longestSendGap(gap); held > gap.length()/2 {
		what += fmt.Sprintf("; the prober itself sent nothing for %s", millis(held))
	}
	return fmt.Sprintf("%s; the control VM was silent for %s", what, millis(c.controlSilence(gap)))
}

func (c *checker) measureSilence(m *move, k conversation, excuses []excuse) {
	for _, part := range m.watched() {
		for gap := range c.gaps(k, part) {
			m.silence = max(m.silence, gap.length())
			if gap.length() > m.unexcusedSilence {
				left, _ := unexcused(gap, excuses)
				m.unexcusedSilence = max(m.unexcusedSilence, left)
			}
		}
		m.controlSilence = max(m.controlSilence, c.controlSilence(part))
	}
}

func (c *checker) controlSilence(during span) (longest time.Duration) {
	if c.control == nil {
		return 0
	}
	for _, k := range c.control.probes() {
		for gap := range c.gaps(k, during) {
			longest = max(longest, gap.length())
		}
	}
	return longest
}

// checkAnswersAtEnd asks that every VM answer its probers at the end of the run,
// unless it died with its host or is in doubt. No fault excuses any other.
func (c *checker) checkAnswersAtEnd() {
	for _, v := range c.vms {
		for _, k := range v.probes() {
			if v.mayBeSilent || k.heardAfter(c.judged.to-int64(k.client.ClockError)) != never {
				continue
			}
			last := c.judged.from
			if n := len(k.replies); n > 0 {
				last = k.replies[n-1].At
			}
			c.fail(Silence, "%s does not answer at the end of the run, and it neither died with its host nor is in doubt; it was last heard at %s", v.Name, c.formatTime(last))
		}
	}
}
