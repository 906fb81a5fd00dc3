package judge

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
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
			what += fmt.Sprintf(": stop %s, last pages %s, commit %s, resume %s", p.Stop, p.Pages, p.Commit, p.Resume)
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

// checkAnswersAtEnd asks that every VM answer its probers at the end of the run,
// unless it died with its host or is in doubt. No fault excuses any other.
func (t *trial) checkAnswersAtEnd() {
	for _, v := range t.vms {
		for _, k := range v.probes() {
			if v.mayBeSilent || k.heardAfter(t.judged.to-int64(k.client.ClockError)) != never {
				continue
			}
			last := t.judged.from
			if n := len(k.replies); n > 0 {
				last = k.replies[n-1].At
			}
			t.fail(Silence, "%s does not answer at the end of the run, and it neither died with its host nor is in doubt; it was last heard at %s", v.Name, t.clock(last))
		}
	}
}
