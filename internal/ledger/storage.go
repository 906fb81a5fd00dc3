package ledger

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
)

const storageKey = "storage"

// Storage is what the operator has said of the fleet's shared storage.
type Storage struct {
	Spare *fleet.Rate `json:"spare,omitzero"` // how fast all moves together may read it; nil if that has not been said
}

// Storage reads that record. A damaged one spares nothing, and so keeps no controller from leading.
func (c *Client) Storage(ctx context.Context) (Storage, error) {
	value, err := c.Document(ctx, storageKey)
	stored, damage := decode[Storage](storageKey, value)
	if damage != nil {
		stored.Spare = new(fleet.Rate)
	}
	return stored, err
}

// PutStorage replaces it.
func (c *Client) PutStorage(ctx context.Context, s Storage) error {
	return c.PutDocument(ctx, storageKey, encode(s))
}
