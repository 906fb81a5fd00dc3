package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A Floor is one tombstone for every MAC that no VM has, and lets the tombstones below it go.
type Floor struct {
	// Sequence is below that of every VM and every tombstone that has been added since it was set.
	// The store refuses any other VM, so one that was deleted before cannot come back.
	Sequence uint32 `json:"sequence"`

	// PermitSerial is at least that of every permit of those deleted VMs. A host may put back a VM with a
	// later one at any sequence: it was created in a ledger that lacked this floor, before a backup was restored.
	PermitSerial int64 `json:"permit_serial"`

	// Dropped is an earlier Sequence. Every table has had all the tombstones up to it, and may forget them.
	Dropped uint32 `json:"dropped"`
}

// floorIn takes a damaged record for none, which keeps every tombstone.
func floorIn(value []byte) Floor {
	floor, _ := decode[Floor]("", value)
	return floor
}

// Floor reads the floor, which is zero until the ledger has had many tombstones.
func (c *Client) Floor(ctx context.Context) (Floor, error) {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.FloorKey)
	if err != nil {
		return Floor{}, fmt.Errorf("look up the lowest sequence for a new VM: %w", err)
	}
	return floorIn(found.Records[0].Value), nil
}

// SwapFloor writes next if the floor and the store's incarnation are still the ones given.
func (c *Client) SwapFloor(ctx context.Context, incarnation string, old, next Floor) error {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.FloorKey)
	if err == nil && floorIn(found.Records[0].Value) == old {
		found, err = c.write(ctx, hedgeOrdinary, incarnation, change(found.Records[0], encode(next)))
	}
	if err == nil && found != nil {
		err = errors.New("the ledger changed meanwhile")
	}
	if err != nil {
		return fmt.Errorf("raise the floor of sequences: %w", err)
	}
	return nil
}

// DropTombstones deletes those of the tombstones that the floor says are dropped.
func (c *Client) DropTombstones(ctx context.Context, tombstones []Tombstone) error {
	for some := range slices.Chunk(tombstones, tombstonesPerWrite) {
		err := c.updateTombstones(ctx, some, func(_ int, old []byte, floor Floor) []byte {
			if now, _ := decode[Tombstone]("", old); now.Sequence > floor.Dropped {
				return old
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("delete old tombstones: %w", err)
		}
	}
	return nil
}

// tombstonesPerWrite leaves a place for the floor.
const tombstonesPerWrite = batch - 1

// updateTombstones edits the records of some tombstones, while the floor stays as edit has seen it.
func (c *Client) updateTombstones(ctx context.Context, some []Tombstone, edit func(i int, old []byte, floor Floor) []byte) error {
	keys := []string{ledgerv1.FloorKey}
	for _, t := range some {
		keys = append(keys, ledgerv1.TombstoneKey(t.NIC))
	}
	var floor Floor
	return c.update(ctx, keys, func(i int, old []byte) ([]byte, error) {
		if i == 0 {
			floor = floorIn(old)
			return old, nil
		}
		return edit(i-1, old, floor), nil
	})
}
