package localvm

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
)

// ErrStoreUnavailable marks a failure that trying again may cure.
var ErrStoreUnavailable = errors.New("cannot reach the ledger")

// A Ledger is the part of the store's client that an agent's copies use. A write
// that fails may still land, at any later time.
type Ledger interface {
	VM(ctx context.Context, name string) (ledger.Entry, error)
	Swap(ctx context.Context, old ledger.Entry, next fleet.VM) (now ledger.Entry, swapped bool, err error)
	Host(ctx context.Context, name string) (fleet.Host, error)
	HearRevocation(ctx context.Context, holder pki.Peer) error
}

// Records reads and writes the ledger in the handover's terms, with a time limit
// on every call.
type Records struct{ Ledger Ledger }

// Read returns a VM's record.
func (r Records) Read(ctx context.Context, vm string) (handover.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	entry, err := r.Ledger.VM(ctx, vm)
	return handover.Record(entry), unavailable(err)
}

// HearRevocation returns once this host knows of any revocation of another that was made before the call.
func (r Records) HearRevocation(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(ledger.Routine(ctx), ledger.RevocationLease)
	defer cancel()
	return unavailable(r.Ledger.HearRevocation(ctx, pki.Peer{Role: pki.Host, Name: host}))
}

// Swap returns the record as it is afterwards, whether or not it was swapped.
func (r Records) Swap(ctx context.Context, old handover.Record, next fleet.VM) (handover.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	entry, _, err := r.Ledger.Swap(ctx, ledger.Entry(old), next)
	if ledger.Denied(err) {
		return handover.Record{}, err
	}
	return handover.Record(entry), unavailable(err)
}

// Host returns another host's record.
func (r Records) Host(ctx context.Context, name string) (fleet.Host, error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	host, err := r.Ledger.Host(ctx, name)
	return host, unavailable(err)
}

func unavailable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrStoreUnavailable, err)
	}
	return nil
}
