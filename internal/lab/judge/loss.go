package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

// checkLoss finds a move or an excuse for each request that had no reply.
func (c *checker) checkLoss() {
	for _, v := range c.vms {
		if len(v.conversations) == 0 {
			c.cannotCheck(Loss, "no client talked to %s", v.Name)
		}
		for _, k := range v.conversations {
			c.countLost(v, k)
			c.countReordered(k)
		}
		for _, m := range v.moves {
			if m.lost > 0 {
				c.judgeLoss(m)
			}
		}
	}
	for _, client := range c.Clients {
		c.report.Packets.Duplicated += len(client.Repeats)
	}
	c.countForwarded()
}

func (c *checker) countLost(v *vm, k conversation) {
	packets, excuses := &c.report.Packets, c.clientExcuses(v, k)
	var allUnexcused, outsideMoves, onOldRoute, stalled []int64
	lastLost := map[excuse]int64{}
	caught := v.caughtBehind(k, excuses)
	for _, r := range k.requests {
		if !c.judged.holds(r.Sent) {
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
		allUnexcused = append(allUnexcused, r.Sent)
		_, inStall := firstExcuse(excuses, waiting)
		inStall = inStall || caught[r]
		late := inStall || c.sentToDeadHost(v, k, waiting)
		switch m := v.moveAt(r.Sent); {
		case m != nil && late:
			m.lost, m.lostLate = m.lost+1, m.lostLate+1
		case m != nil:
			m.lost++
		case inStall:
			stalled = append(stalled, r.Sent)
		case late:
			onOldRoute = append(onOldRoute, r.Sent)
		default:
			outsideMoves = append(outsideMoves, r.Sent)
		}
	}

	c.noteLostRequests(v, k, allUnexcused)
	for _, e := range excuses {
		if last, ok := lastLost[e]; ok {
			c.excuse(Loss, v, k.heardAfter(last), e)
		}
	}
	if len(stalled) > 0 {
		c.tooSlow(Loss, "%s from %s to %s had been unanswered for over %s when a fault struck, from %s to %s",
			show.Count(len(stalled), "request"), k.client.Host, v.Name, millis(v.Policy.MaxSilence), c.formatTime(stalled[0]), c.formatTime(stalled[len(stalled)-1]))
	}
	// No excuse covers these, and only a quicker route could have saved them.
	if len(onOldRoute) > 0 {
		c.tooSlow(Loss, "%s from %s to %s followed an old route to a host that was down or cut off, from %s to %s",
			show.Count(len(onOldRoute), "request"), k.client.Host, v.Name, c.formatTime(onOldRoute[0]), c.formatTime(onOldRoute[len(onOldRoute)-1]))
	}
	if len(outsideMoves) > 0 {
		c.fail(Loss, "%s from %s to %s had no reply outside any move, from %s to %s",
			show.Count(len(outsideMoves), "request"), k.client.Host, v.Name, c.formatTime(outsideMoves[0]), c.formatTime(outsideMoves[len(outsideMoves)-1]))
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
func (c *checker) sentToDeadHost(v *vm, k conversation, waiting span) bool {
	endpoint := slices.IndexFunc(c.Hosts, func(h fleet.Host) bool { return h.Name == k.client.Host })
	if len(c.faults) == 0 || endpoint < 0 {
		return false
	}
	var sequence uint32
	for _, in := range v.tables[endpoint] {
		if in.At <= waiting.from {
			sequence = in.Sequence
		}
	}
	return slices.ContainsFunc(v.moves, func(m *move) bool {
		return m.sequence > sequence && m.resumed < waiting.to && slices.ContainsFunc(c.faults, func(f *fault) bool {
			out := f.cutsPowerOf(m.From) || f.separates(m.From, m.To) || f.separates(m.From, k.client.Host)
			// A host that has lost power has lost its routes too.
			return out && !f.planned && (f.overlaps(waiting) || f.Do.CutsPower() && span{m.resumed, waiting.to}.holds(f.from))
		})
	})
}

func (c *checker) judgeLoss(m *move) {
	window, sent := m.window().within(c.judged), 0
	for _, k := range m.vm.conversations {
		for _, r := range k.requests {
			if window.holds(r.Sent) {
				sent++
			}
		}
	}
	loss := func(lost int) time.Duration {
		return time.Duration(float64(window.length()) * float64(lost) / float64(sent))
	}
	failure := c.fail
	if loss(m.lost-m.lostLate) < lossLimit {
		failure = c.tooSlow
	}
	if loss(m.lost) >= lossLimit {
		failure(Loss, "the move of %s lost %s, which is %s of its traffic, and the limit is %s", m, show.Count(m.lost, "request"), millis(loss(m.lost)), millis(lossLimit))
	}
}

// countReordered counts the replies that came after that to a later request.
func (c *checker) countReordered(k conversation) {
	earliest := never // of the replies to later requests
	for _, r := range slices.Backward(k.requests) {
		if r.At > earliest && c.judged.holds(r.Sent) {
			c.report.Packets.Reordered++
		} else if r.At != 0 {
			earliest = min(earliest, r.At)
		}
	}
}

// countForwarded sums the forwarders' counters, which a loss of power resets.
func (c *checker) countForwarded() {
	last := map[string]record.Status{}
	for _, s := range c.Statuses {
		before := last[s.Host]
		if !before.At.IsZero() && c.powerLoss(s.Host, span{before.At.UnixNano() - second, s.At.UnixNano()}) != nil {
			before = record.Status{}
		}
		for name, n := range s.Packets {
			c.report.Packets.Forwarders[name] += n - min(n, before.Packets[name])
		}
		last[s.Host] = s
	}
	c.report.Packets.Redirected = c.report.Packets.Forwarders["redirected"]
}
