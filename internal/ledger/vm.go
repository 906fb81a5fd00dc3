package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// An Entry is what the ledger held under one VM's name at one instant.
type Entry struct {
	VM          fleet.VM
	Exists      bool
	Incarnation string // the store's
}

// A Tombstone marks a deleted VM's route. The store refuses a new VM with the
// same VNI and MAC unless its sequence is higher.
type Tombstone struct {
	Name string `json:"name"`
	fleet.NIC
	Sequence uint32 `json:"sequence"` // one above the VM's last

	PermitSerial int64 `json:"permit_serial,omitzero"` // at least that of the VM's last permit, if that is known
}

// ErrExists is in the error of a Create that found a name taken.
var ErrExists = errors.New("there is already a VM of that name")

// VM reads a VM's entry.
func (c *Client) VM(ctx context.Context, name string) (Entry, error) {
	found, err := c.readOne(ctx, ledgerv1.VMPrefix+name)
	if err != nil {
		return Entry{}, fmt.Errorf("look up %s: %w", name, err)
	}
	return entryOf(found)
}

// VMs reads every VM's record.
func (c *Client) VMs(ctx context.Context) ([]fleet.VM, error) {
	all, err := c.list(ctx, ledgerv1.VMPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the VMs: %w", err)
	}
	return decodeAll[fleet.VM](all.Records), nil
}

// Swap writes next if the record, or its absence, and the store's incarnation
// are still as in old. Either way it returns the entry as it now is, after one
// round trip, or two for a change that mayBeUndone. Finding next already there counts as having swapped.
func (c *Client) Swap(ctx context.Context, old Entry, next fleet.VM) (now Entry, swapped bool, err error) {
	record := old.record(next.Name)
	var found *ledgerv1.ReadResponse
	if old.Exists && mayBeUndone(old.VM, next) {
		record.Revision, err = c.revisionOf(ctx, record)
	}
	if err == nil {
		found, err = c.writeOne(ctx, old.Incarnation, change(record, encode(next)))
	}
	if err != nil {
		return Entry{}, false, fmt.Errorf("swap the record of %s: %w", next.Name, err)
	}
	if found == nil {
		return Entry{VM: next, Exists: true, Incarnation: old.Incarnation}, true, nil
	}
	now, err = entryOf(found)
	return now, false, err
}

// mayBeUndone reports whether a change leaves alone all that only ever goes forward, as a change of
// policy does. The record can then come back to its old value, which a late duplicate must not match.
func mayBeUndone(old, next fleet.VM) bool {
	return old.Sequence == next.Sequence && old.Incarnation == next.Incarnation && old.Permit == next.Permit && old.Move == next.Move
}

// revisionOf gives the revision at which the record took its value. If it has another value, the
// result is one that no later change will have.
func (c *Client) revisionOf(ctx context.Context, record *ledgerv1.Record) (int64, error) {
	found, err := c.readOne(ctx, record.Key)
	if err != nil {
		return 0, err
	}
	if bytes.Equal(found.Records[0].Value, record.Value) {
		return found.Records[0].Revision, nil
	}
	return found.Revision, nil
}

// Create adds VMs whose names are free. Their Incarnation must be the store's.
// Up to 500 are added all or none; more than that go in several such batches.
// Repeating a call is harmless.
func (c *Client) Create(ctx context.Context, vms ...fleet.VM) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4) // enough to overlap encoding, syncing and applying
	for vms := range slices.Chunk(vms, batch) {
		group.Go(func() error { return c.create(ctx, vms) })
	}
	return group.Wait()
}

func (c *Client) create(ctx context.Context, vms []fleet.VM) error {
	changes := make([]*ledgerv1.Change, len(vms))
	for i, vm := range vms {
		changes[i] = change(Entry{}.record(vm.Name), encode(vm))
	}
	found, err := c.write(ctx, hedgeFor(len(vms)), vms[0].Incarnation, changes...)
	if err != nil {
		return fmt.Errorf("create %s: %w", vms[0].Name, err)
	}
	for i, record := range found.GetRecords() {
		if len(record.Value) > 0 {
			return fmt.Errorf("create %s: %w", vms[i].Name, ErrExists)
		}
	}
	if found != nil {
		return fmt.Errorf("create %s: the ledger changed meanwhile; try again", vms[0].Name)
	}
	return nil
}

// Delete replaces a VM's record by a tombstone for each of its NICs, if it is still as in old.
// It puts the documents in the same write.
func (c *Client) Delete(ctx context.Context, old Entry, documents ...Document) (now Entry, deleted bool, err error) {
	vm := old.VM
	nics := vm.Identities()
	keys := []string{ledgerv1.VMPrefix + vm.Name, ledgerv1.FloorKey}
	for _, nic := range nics {
		keys = append(keys, ledgerv1.TombstoneKey(nic))
	}
	for _, document := range documents {
		keys = append(keys, ledgerv1.DocumentPrefix+document.Key)
	}
	// The swap compares the stored bytes, so it works however they were encoded.
	found, err := c.read(ctx, hedgeOrdinary, keys...)
	if err == nil {
		if now, err = entryOf(found); err != nil || now != old {
			return now, false, err
		}
		next := min(max(vm.Sequence, floorIn(found.Records[1].Value).Sequence), math.MaxUint32-1) + 1
		changes := []*ledgerv1.Change{change(found.Records[0], nil), {Old: found.Records[1]}}
		for i, record := range found.Records[2:][:len(nics)] {
			earlier, _ := decode[Tombstone]("", record.Value) // a damaged one is replaced
			changes = append(changes, change(record, encode(Tombstone{vm.Name, nics[i], max(next, earlier.Sequence), vm.Permit.Serial})))
		}
		for i, record := range found.Records[2+len(nics):] {
			changes = append(changes, change(record, documents[i].Value))
		}
		found, err = c.write(ctx, hedgeOrdinary, old.Incarnation, changes...)
	}
	if err != nil {
		return Entry{}, false, fmt.Errorf("delete the record of %s: %w", vm.Name, err)
	}
	if found == nil {
		return Entry{Incarnation: old.Incarnation}, true, nil
	}
	now, err = entryOf(found)
	return now, false, err
}

// Bury writes tombstones for routes whose VMs the ledger does not know. It lowers none.
func (c *Client) Bury(ctx context.Context, tombstones ...Tombstone) error {
	for some := range slices.Chunk(tombstones, tombstonesPerWrite) {
		err := c.updateTombstones(ctx, some, func(i int, old []byte, floor Floor) []byte {
			next := some[i]
			next.Sequence = max(next.Sequence, floor.Sequence+1)
			if earlier, _ := decode[Tombstone]("", old); earlier.Sequence > next.Sequence {
				return old
			}
			return encode(next)
		})
		if err != nil {
			return fmt.Errorf("write tombstones: %w", err)
		}
	}
	return nil
}

// Tombstone reads the tombstone of a route. Its Sequence is 0 if there is none.
func (c *Client) Tombstone(ctx context.Context, nic fleet.NIC) (Tombstone, error) {
	key := ledgerv1.TombstoneKey(nic)
	found, err := c.read(ctx, hedgeOrdinary, key)
	if err != nil {
		return Tombstone{}, fmt.Errorf("look up %s: %w", key, err)
	}
	return decode[Tombstone](key, found.Records[0].Value)
}

// Tombstones reads every tombstone.
func (c *Client) Tombstones(ctx context.Context) ([]Tombstone, error) {
	all, err := c.list(ctx, ledgerv1.TombstonePrefix)
	if err != nil {
		return nil, fmt.Errorf("list the tombstones: %w", err)
	}
	return decodeAll[Tombstone](all.Records), nil
}

func (e Entry) record(name string) *ledgerv1.Record {
	record := &ledgerv1.Record{Key: ledgerv1.VMPrefix + name}
	if e.Exists {
		record.Value = encode(e.VM)
	}
	return record
}

func entryOf(found *ledgerv1.ReadResponse) (Entry, error) {
	record := found.Records[0]
	vm, err := decode[fleet.VM](record.Key, record.Value)
	exists := len(record.Value) > 0
	// Every version writes the fields that it knows in the same way, and omits those that are zero.
	vm.TooNew = exists && err == nil && len(encode(vm)) < len(record.Value)
	return Entry{VM: vm, Exists: exists, Incarnation: found.Incarnation}, err
}
