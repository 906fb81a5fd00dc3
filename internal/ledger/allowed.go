package ledger

import (
	"context"
	"fmt"
)

// allowedKey is no document, so any host may read it. No host may write it.
const allowedKey = "domains-may-use"

// Allowed is what the fleet lets arriving domains use, as entries of package mayuse.
type Allowed struct {
	// Serial is the time of the last change in microseconds, raised if need be. Of two lists, the
	// one with the higher serial counts.
	Serial  int64    `json:"serial"`
	Entries []string `json:"entries,omitempty"`
}

// Allowed reads the entries as they are now.
func (c *Client) Allowed(ctx context.Context) ([]string, error) {
	found, err := c.read(ctx, hedgeOrdinary, allowedKey)
	if err != nil {
		return nil, fmt.Errorf("read what domains may use: %w", err)
	}
	if len(found.Records[0].Value) == 0 {
		return nil, nil
	}
	list, err := decode[Allowed](allowedKey, found.Records[0].Value)
	return list.Entries, err
}

// UpdateAllowed changes the list atomically, and returns it. edit may be called again, even with its
// own result. It must raise the serial, or else nothing is written.
func (c *Client) UpdateAllowed(ctx context.Context, edit func(*Allowed) error) (list Allowed, err error) {
	err = c.update(ctx, []string{allowedKey}, func(_ int, old []byte) ([]byte, error) {
		var err error
		if list, err = decode[Allowed](allowedKey, old); err != nil {
			list = Allowed{} // absent or damaged, and so older than any that a controller remembers
		}
		before := list.Serial
		if err := edit(&list); err != nil || list.Serial == before {
			return old, err
		}
		return encode(list), nil
	})
	return list, err
}
