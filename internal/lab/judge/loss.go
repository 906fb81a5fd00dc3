package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// lossLimit is the promise: a move loses less than this much of its VM's traffic.
const lossLimit = 50 * time.Millisecond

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
	var strays, misled, stalled []int64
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
		// A request may wait for max_silence, so a fault can catch it that late. It
		// can in a longer stall too, but nothing excuses the stall.
		allowed := span{r.Sent, r.Sent + int64(v.Policy.MaxSilence)}
		waiting := span{r.Sent, max(allowed.to, min(k.heardAfter(r.Sent), r.Sent+int64(longestStall)))}
		if e, ok := firstExcuse(excuses, allowed); ok {
			packets.LostExcused++
			lastLost[e] = r.Sent
			continue
		}
		_, inStall := firstExcuse(excuses, waiting)
		late := inStall || t.sentToDeadHost(v, k, waiting)
		switch m := v.moveAt(r.Sent); {
		case m != nil && late:
			m.lost, m.lostLate = m.lost+1, m.lostLate+1
		case m != nil:
			m.lost++
		case inStall:
			stalled = append(stalled, r.Sent)
		case late:
			misled = append(misled, r.Sent)
		default:
			strays = append(strays, r.Sent)
		}
	}

	for _, e := range excuses {
		if last, ok := lastLost[e]; ok {
			t.excuse(Loss, v, k.heardAfter(last), e)
		}
	}
	if len(stalled) > 0 {
		t.tooSlow(Loss, "%s from %s to %s had been unanswered for over %s when a fault struck, from %s to %s",
			show.Count(len(stalled), "request"), k.client.Host, v.Name, millis(v.Policy.MaxSilence), t.clock(stalled[0]), t.clock(stalled[len(stalled)-1]))
	}
	// No excuse covers these, and only a quicker route could have saved them.
	if len(misled) > 0 {
		t.tooSlow(Loss, "%s from %s to %s followed an old route to a host that was down or cut off, from %s to %s",
			show.Count(len(misled), "request"), k.client.Host, v.Name, t.clock(misled[0]), t.clock(misled[len(misled)-1]))
	}
	if len(strays) > 0 {
		t.fail(Loss, "%s from %s to %s had no reply outside any move, from %s to %s",
			show.Count(len(strays), "request"), k.client.Host, v.Name, t.clock(strays[0]), t.clock(strays[len(strays)-1]))
	}
}

func firstExcuse(excuses []excuse, during span) (excuse, bool) {
	if i := slices.IndexFunc(excuses, func(e excuse) bool { return e.overlaps(during) }); i >= 0 {
		return excuses[i], true
	}
	return excuse{}, false
}

// sentToDeadHost reports whether a request went by way of a host that the VM had
// left, and that a fault kept from redirecting it.
func (t *trial) sentToDeadHost(v *vm, k talk, waiting span) bool {
	endpoint := slices.IndexFunc(t.Hosts, func(h fleet.Host) bool { return h.Name == k.client.Host })
	if len(t.faults) == 0 || endpoint < 0 {
		return false
	}
	var sequence uint32
	for _, in := range v.tables[endpoint] {
		if in.At <= waiting.from {
			sequence = in.Sequence
		}
	}
	return slices.ContainsFunc(v.moves, func(m *move) bool {
		return m.sequence > sequence && m.resumed < waiting.to && slices.ContainsFunc(t.faults, func(f *fault) bool {
			out := f.cutsPowerOf(m.From) || f.separates(m.From, m.To) || f.separates(m.From, k.client.Host)
			// A host that has lost power has lost its routes too.
			return out && !f.planned && (f.overlaps(waiting) || f.Do.CutsPower() && span{m.resumed, waiting.to}.holds(f.from))
		})
	})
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
	loss := func(lost int) time.Duration {
		return time.Duration(float64(window.length()) * float64(lost) / float64(sent))
	}
	failure := t.fail
	if loss(m.lost-m.lostLate) < lossLimit {
		failure = t.tooSlow
	}
	if loss(m.lost) >= lossLimit {
		failure(Loss, "the move of %s lost %s, %s of its traffic, limit %s", m, show.Count(m.lost, "request"), millis(loss(m.lost)), millis(lossLimit))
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
