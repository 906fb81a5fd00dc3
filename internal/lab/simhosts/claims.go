package simhosts

import (
	"context"
	"net/netip"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// keepClaimed claims the named fillers under each new incarnation of the store, with the
// calls that an agent makes for its VMs.
func keepClaimed(ctx context.Context, id *pki.Identity, host string, store []netip.Addr, fillers []string) {
	client := ledger.Open(id, store)
	defer client.Close()
	ctx = ledger.Routine(ctx)
	known, err := client.NextIncarnation(ctx, "")
	for err == nil {
		known, err = client.NextIncarnation(ctx, known)
		backoff := wait.Backoff{First: firstClaimRetry, Last: lastClaimRetry}
		claimOne := func(vm string) error { return claim(ctx, client, host, vm) }
		for err == nil && wait.Each(fillers, claimOne) != nil && wait.For(ctx, backoff.Next()) {
		}
	}
}

// claim takes the record for the filler's label, since a filler never moves.
func claim(ctx context.Context, client *ledger.Client, host, vm string) error {
	entry, err := client.VM(ctx, vm)
	for err == nil {
		label := handover.Label{Sequence: entry.VM.Sequence, Permit: entry.VM.Permit}
		want, conflict := handover.Claim(handover.Record(entry), entry.VM.Spec, label, host)
		if conflict != nil || want == entry.VM {
			return nil // a filler that the store has lost stays lost
		}
		entry, _, err = client.Swap(ctx, entry, want)
	}
	return err
}
