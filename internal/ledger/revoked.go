package ledger

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// Revoke ends all of a holder's certificates. Every node with an open Client
// hears of it within moments, and its identity refuses them from then on.
func (c *Client) Revoke(ctx context.Context, holder pki.Peer) error {
	revoked, err := c.Revocations(ctx)
	if err != nil {
		return err
	}
	revoked.Revoke(holder)
	return c.update(ctx, []string{ledgerv1.RevokedKey}, func(_ int, old []byte) ([]byte, error) {
		meanwhile, err := decode[pki.Revocations](ledgerv1.RevokedKey, old)
		revoked.Merge(meanwhile)
		return encode(revoked), err
	})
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
