package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// caughtBehind finds the lost requests that were in a VM's queue until a fault struck. That does not
// excuse them, since the VM should not have been behind, but it tells slowness from loss.
func (v *vm) caughtBehind(k conversation, excuses []excuse) map[*record.Request]bool {
	caught := map[*record.Request]bool{}
	for i, ahead := range k.requests {
		if ahead.At-ahead.Sent <= int64(v.Policy.MaxSilence) {
			continue
		}
		lost, next := k.requests[i+1:], &record.Request{Reply: record.Reply{At: never}}
		if n := slices.IndexFunc(lost, func(r *record.Request) bool { return r.At != 0 }); n >= 0 {
			lost, next = lost[:n], lost[n]
		}
		// The fault must have struck while the VM was still working through its queue.
		struck := span{ahead.At, min(next.At, ahead.At+int64(longestStall))}
		fault, ok := firstExcuse(excuses, struck)
		if !ok || len(lost) == 0 {
			continue
		}
		// A copy that ran on has kept its queue, so what it never carried out was lost before the fault.
		ranOn := slices.ContainsFunc(v.runs, func(r run) bool { return r.holds(ahead.At) && r.holds(next.At) })
		neverQueued := ranOn && next.Value < ahead.Value+v.fewestWrites(ahead.Sent, min(next.Sent, fault.from))
		// A VM that is catching up answers more in a fault than was sent in as long.
		left, _ := unexcused(span{ahead.At, next.At}, excuses)
		repliesTaken := left <= v.Policy.MaxSilence && v.carriedOutAllBetween(ahead, next)
		for _, r := range lost {
			due := r.Sent + ahead.At - ahead.Sent
			_, dueInFault := firstExcuse(excuses, span{due, min(due+int64(v.Policy.MaxSilence), next.At)})
			caught[r] = repliesTaken || dueInFault && !neverQueued
		}
	}
	return caught
}

// carriedOutAllBetween reports whether the VM's counter proves that it had the requests that were sent
// between two answered ones.
func (v *vm) carriedOutAllBetween(first, last *record.Request) bool {
	writes := v.fewestWrites(first.Sent, last.Sent)
	return writes > 0 && last.Value >= first.Value+writes
}

// fewestWrites counts those that were sent between two times, but for each client's first and last,
// which may have crossed those times on the way.
func (v *vm) fewestWrites(after, before int64) uint64 {
	writes := -2 * len(v.conversations)
	for _, k := range v.conversations {
		for _, r := range k.requests {
			if r.Write && after < r.Sent && r.Sent < before {
				writes++
			}
		}
	}
	return uint64(max(writes, 0))
}
