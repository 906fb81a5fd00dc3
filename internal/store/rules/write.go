// Package rules decides which writes the store accepts.
//
// A host may only describe itself and take the steps of a handover. Nobody may bring back a deleted
// VM, or send a VM to a closed host. While the store recovers from a loss, no command may give out
// a name, an address or a disk. Storing the records is left to package store.
package rules

import (
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// Records are the ledger's, as one member has them.
type Records interface {
	Read(ctx context.Context, keys []string) (*ledgerv1.ReadResponse, error)

	// Write makes all the changes, or returns the records that they name.
	Write(ctx context.Context, changes []*ledgerv1.Change) (*ledgerv1.ReadResponse, error)
}

// A Write has passed the checks that need no record.
type Write struct {
	caller   pki.Peer
	req      *ledgerv1.WriteRequest
	added    []newRoute
	arrivals []arrival
	grants   grants
	unsigned string // see unsignedVMOf
}

// Check fails unless a write is well formed, and the caller may make it. self verifies permits.
func Check(self *pki.Identity, caller pki.Peer, req *ledgerv1.WriteRequest) (Write, error) {
	added, err := checkWrite(self, caller, req)
	if err != nil {
		return Write{}, err
	}
	return Write{caller, req, added, arrivalsOf(caller, req), grantsOf(req), unsignedVMOf(caller, req)}, nil
}

// Apply makes the write, unless other records forbid it. If its conditions do not hold, Apply
// returns the records that it names.
func (w Write) Apply(ctx context.Context, r Records, incarnation string) (*ledgerv1.ReadResponse, error) {
	changes := w.req.Changes
	if w.req.Incarnation != incarnation {
		return r.Read(ctx, keysOf(changes))
	}
	if w.caller.Role == pki.Host {
		if found, err := checkAgainstRecords(ctx, r.Read, changes); found != nil || err != nil {
			return found, err
		}
	}
	if err := w.grants.check(ctx, r, incarnation); err != nil {
		return nil, err
	}
	guards, err := aboveTombstones(ctx, r, w.added)
	if err != nil {
		return nil, err
	}
	if w.unsigned != "" {
		if err := checkNotMigrated(ctx, r, incarnation, w.caller.Name, w.unsigned); err != nil {
			return nil, err
		}
	}
	hosts, err := notOnHeldHosts(ctx, r.Read, w.arrivals)
	if err != nil {
		return nil, err
	}
	found, err := r.Write(ctx, slices.Concat(changes, guards, hosts))
	if found != nil {
		found.Records = found.Records[:len(changes)]
	}
	return found, err
}

func keysOf(changes []*ledgerv1.Change) (keys []string) {
	for _, change := range changes {
		keys = append(keys, change.Old.Key)
	}
	return keys
}
