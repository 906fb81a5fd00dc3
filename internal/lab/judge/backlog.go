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
		if _, ok := firstExcuse(excuses, struck); !ok || len(lost) == 0 {
			continue
		}
		// A VM that is catching up answers more in a fault than was sent in as long.
		left, _ := unexcused(span{ahead.At, next.At}, excuses)
		repliesTaken := left <= v.Policy.MaxSilence && v.carriedOutAllBetween(ahead, next)
		for _, r := range lost {
			due := r.Sent + ahead.At - ahead.Sent
			_, dueInFault := firstExcuse(excuses, span{due, min(due+int64(v.Policy.MaxSilence), next.At)})
			caught[r] = repliesTaken || dueInFault
		}
	}
	return caught
}

// carriedOutAllBetween reports whether the VM's counter proves that it had the requests that were sent
// between two answered ones. Each client's first and last may have crossed those two on the way.
func (v *vm) carriedOutAllBetween(first, last *record.Request) bool {
	writes, crossing := 0, 2*len(v.conversations)
	for _, k := range v.conversations {
		for _, r := range k.requests {
			if r.Write && first.Sent < r.Sent && r.Sent < last.Sent {
				writes++
			}
		}
	}
	return writes > crossing && last.Value >= first.Value+uint64(writes-crossing)
}
