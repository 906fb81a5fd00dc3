package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// cordonsKey is the key of the fleet.RackCordons.
const cordonsKey = ledgerv1.DocumentPrefix + "cordons"

// UpdateHolds is UpdateHosts for an edit that reads or changes the racks' cordons, in the same write.
func (c *Client) UpdateHolds(ctx context.Context, names []string, edit func(*fleet.Host, *fleet.RackCordons)) error {
	for names := range slices.Chunk(names, batch-1) {
		err := c.updateTogether(ctx, append(hostKeys(names), cordonsKey), func(values [][]byte) (err error) {
			last := len(names)
			values[last] = editCordons(values[last], func(cordons *fleet.RackCordons) {
				for i := 0; i < last && err == nil; i++ {
					values[i], err = editHost(names[i], values[i], func(h *fleet.Host) { edit(h, cordons) })
				}
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("update hosts: %w", err)
		}
	}
	return nil
}

// PutCordons replaces the racks' cordons, unless the ledger has a later record.
func (c *Client) PutCordons(ctx context.Context, next fleet.RackCordons) error {
	return c.update(ctx, []string{cordonsKey}, func(_ int, old []byte) ([]byte, error) {
		return editCordons(old, func(cordons *fleet.RackCordons) {
			if cordons.Serial <= next.Serial {
				*cordons = next
			}
		}), nil
	})
}

// editCordons returns the record after an edit. Any change raises its serial above all that a restore can have lost.
func editCordons(value []byte, edit func(*fleet.RackCordons)) []byte {
	cordons := cordonsIn(value)
	before := encode(cordons)
	if edit(&cordons); bytes.Equal(encode(cordons), before) {
		return value
	}
	cordons.Serial = max(cordons.Serial+1, time.Now().UnixMicro())
	return encode(cordons)
}

// cordonsIn takes a damaged record for an empty one, which the next leader fills from the hosts' holds.
func cordonsIn(value []byte) fleet.RackCordons {
	cordons, err := decode[fleet.RackCordons](cordonsKey, value)
	if err != nil {
		return fleet.RackCordons{}
	}
	return cordons
}
