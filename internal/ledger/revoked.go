package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Revoke ends all of a holder's certificates. Every node with an open Client
// hears of it within moments, and its identity refuses them from then on.
func (c *Client) Revoke(ctx context.Context, holder pki.Peer) error {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.RevokedKey)
	if err != nil {
		return fmt.Errorf("look up revoked certificates: %w", err)
	}
	_ = Distrust(c.id, found.Records[0].Value) // a thief who has damaged the record must not be safe
	revoked := c.id.Revocations()
	revoked.Revoke(holder)
	// The holder's certificate may be from after an earlier revocation that every node has
	// forgotten, as when all control machines are rebuilt. The time passes that generation too.
	revoked.Merge(pki.Revocations{holder.String(): int(time.Now().UnixMilli())})
	if err := c.addRevocations(ctx, revoked); err != nil {
		return err
	}
	c.id.Distrust(revoked)
	return nil
}

func (c *Client) addRevocations(ctx context.Context, revoked pki.Revocations) error {
	return c.update(ctx, []string{ledgerv1.RevokedKey}, func(_ int, old []byte) ([]byte, error) {
		recorded, _ := decode[pki.Revocations](ledgerv1.RevokedKey, old) // a damaged record is replaced
		all := pki.Revocations{}
		if all.Merge(recorded); !all.Merge(revoked) {
			return old, nil
		}
		return encode(all), nil
	})
}

// KeepRevocations puts back into the ledger each revocation that this node remembers and the
// store has forgotten, until ctx ends.
func (c *Client) KeepRevocations(ctx context.Context) {
	for ctx.Err() == nil {
		restarted, revoked := c.nextHint(), c.id.NextRevocation()
		if err := c.addRevocations(ctx, c.id.Revocations()); err != nil {
			wait.For(ctx, reconnectAtMost)
			continue
		}
		select {
		case <-restarted:
		case <-revoked:
		case <-ctx.Done():
		}
	}
}

// Revocations returns those in the ledger, and any that this node remembers and
// a restored store has forgotten.
func (c *Client) Revocations(ctx context.Context) (pki.Revocations, error) {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.RevokedKey)
	if err != nil {
		return nil, fmt.Errorf("look up revoked certificates: %w", err)
	}
	err = Distrust(c.id, found.Records[0].Value)
	return c.id.Revocations(), err
}

// Distrust has an identity refuse what the record at RevokedKey lists.
func Distrust(id *pki.Identity, record []byte) error {
	revoked, err := decode[pki.Revocations](ledgerv1.RevokedKey, record)
	id.Distrust(revoked)
	return err
}

// Distrusted is all that an identity refuses, in the form of the record at RevokedKey.
func Distrusted(id *pki.Identity) []byte {
	if revoked := id.Revocations(); len(revoked) > 0 {
		return encode(revoked)
	}
	return nil
}
