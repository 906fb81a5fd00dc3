package ledger

import (
	"slices"
	"testing"
)

// A call names one incarnation. A swap from before a restore must not pass under a later one's name,
// because the restored store may hold the very bytes that the swap expects.
func TestSwapsOfTwoIncarnationsShareNoCall(t *testing.T) {
	var b batcher
	for _, incarnation := range []string{"new", "new", "old", "new"} {
		b.waiting = append(b.waiting, request{ctx: t.Context(), incarnation: incarnation})
	}
	taken := 0
	for call := b.take(); len(call) > 0; call = b.take() {
		taken += len(call)
		if slices.ContainsFunc(call, func(r request) bool { return r.incarnation != call[0].incarnation }) {
			t.Errorf("a call of the %s incarnation has a swap of another", call[0].incarnation)
		}
	}
	if taken != 4 {
		t.Errorf("%d of 4 swaps were sent", taken)
	}
}
