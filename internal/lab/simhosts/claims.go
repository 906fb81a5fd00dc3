package simhosts

import (
	"context"
	"io"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// claims are what simulated hosts tell a store that has restarted. They have a process of their own:
// beside the hosts' tables, their garbage kept the collector running, and routes were 90 s late.
type claims struct {
	Store     []netip.Addr
	Authority string
	Fillers   map[string][]string // their names, by host
}

// serve gives every vmsPerAgent fillers their own connections to the store, so that it is
// loaded as by real hosts, however few the simulated ones are. It returns when in ends.
func (c *claims) serve(in io.Reader) error {
	authority, err := pki.LoadAuthority(c.Authority)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for host, all := range c.Fillers {
		id, err := authority.Identity(pki.Host, host)
		if err != nil {
			return err
		}
		for fillers := range slices.Chunk(all, vmsPerAgent) {
			go keepClaimed(ctx, id, host, c.Store, fillers)
		}
	}
	_, err = io.Copy(io.Discard, in)
	return err
}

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
