package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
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
	if err := c.addEach(ctx, pki.Revocations{holder.String(): revoked.Generation(holder)}); err != nil {
		return err
	}
	if _, err := c.addToList(ctx, revoked); err != nil {
		return err
	}
	c.id.Distrust(revoked)
	return nil
}

// addToList writes revocations into the one record that lists them all, if they fit there.
func (c *Client) addToList(ctx context.Context, revoked pki.Revocations) (fits bool, err error) {
	err = c.update(ctx, []string{ledgerv1.RevokedKey}, func(_ int, old []byte) ([]byte, error) {
		next := withRevocations(old, revoked)
		if fits = max(len(old), len(next)) <= ledgerv1.MaxRevokedBytes; !fits {
			return old, nil
		}
		return next, nil
	})
	return fits, err
}

// addEach gives each revocation a record of its own, for which no thief can take away the room.
func (c *Client) addEach(ctx context.Context, revoked pki.Revocations) error {
	for holders := range slices.Chunk(slices.Sorted(maps.Keys(revoked)), batch) {
		keys := make([]string, len(holders))
		for i, holder := range holders {
			keys[i] = ledgerv1.RevokedPrefix + holder
		}
		err := c.update(ctx, keys, func(i int, old []byte) ([]byte, error) {
			recorded, _ := decode[pki.Revocations]("", old) // a damaged record is replaced
			return encode(pki.Revocations{holders[i]: max(recorded[holders[i]], revoked[holders[i]])}), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func withRevocations(record []byte, revoked pki.Revocations) []byte {
	recorded, _ := decode[pki.Revocations]("", record) // a damaged record is replaced
	all := pki.Revocations{}
	if all.Merge(recorded); !all.Merge(revoked) {
		return record
	}
	return encode(all)
}

func (c *Client) addRevocations(ctx context.Context, revoked pki.Revocations) error {
	if fits, err := c.addToList(ctx, revoked); fits || err != nil {
		return err
	}
	return c.addEach(ctx, revoked)
}

// KnownRevocations returns those that this node has heard of, without asking the store.
func (c *Client) KnownRevocations() pki.Revocations { return c.id.Revocations() }

// PutBackRevocations takes in revocations that the store and this node may both have forgotten.
func (c *Client) PutBackRevocations(ctx context.Context, revoked pki.Revocations) error {
	if len(revoked) == 0 {
		return nil
	}
	c.id.Distrust(revoked)
	return c.addRevocations(ctx, revoked)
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

// RevocationLease is how long a node may act on what HearRevocation has told it.
const RevocationLease = 3 * time.Second

// HearRevocation returns once the client's identity knows of any revocation of the holder that was made before the call.
func (c *Client) HearRevocation(ctx context.Context, holder pki.Peer) error {
	found, err := c.readOne(ctx, ledgerv1.RevokedPrefix+holder.String())
	if err != nil {
		return fmt.Errorf("look up whether %s is revoked: %w", holder, err)
	}
	_ = Distrust(c.id, found.Records[0].Value) // a damaged record revokes nobody
	return nil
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
	maps.DeleteFunc(revoked, func(holder string, _ int) bool { return !pki.NamesAHolder(holder) })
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
