package localvm

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Claim makes the ledger agree with a running copy, and advertises the copy. That
// settles the move that brought the VM here, and aborts one that was to take it
// away. Only the copy's goroutine may call it.
func (c *Copy) Claim(ctx context.Context) (handover.Record, error) {
	label, self := c.State().Label, c.host.Self.Name
	record, err := c.SyncRecord(ctx)
	if err == nil {
		record, err = offerSignatures(ctx, c.host.Records, self, record, c.Spec(), label.Label)
	}
	for err == nil {
		want, conflict := handover.Claim(record, c.Spec(), label.Label, self)
		if conflict != nil {
			return record, c.giveUpClaim(conflict)
		}
		if want == record.VM {
			if err := c.noteRecorded(record); err != nil {
				return record, err
			}
			return record, c.agree(record)
		}
		// The source deletes its copy on this swap, so the swap must not speak for a
		// hypervisor that has died or halted as it resumed, or has yet to. A copy whose claim a
		// store has only forgotten needs no such check, and so none from a keeper that is stuck.
		if claimsAgain := c.hasClaimed && record.Incarnation != label.Incarnation; !claimsAgain && !record.IsOnlyConfirmedBy(want) {
			if err := c.confirmRan(); err != nil {
				return record, err
			}
		}
		if record, err = c.host.Records.Swap(ctx, record, want); ledger.Denied(err) {
			return record, c.giveUpClaim(err)
		}
	}
	return record, err
}

// offerSignatures must come before a host follows a record that it has read, and returns the record as it then
// is. If the store has begun again since label was written, its signatures may be a retired authority's.
func offerSignatures(ctx context.Context, records Records, self string, record handover.Record, spec fleet.Spec, label handover.Label) (handover.Record, error) {
	for record.Incarnation != label.Incarnation {
		next, differs := handover.Countersigned(record, spec, label.Permit, self)
		if !differs {
			break
		}
		now, err := records.Swap(ctx, record, next)
		if ledger.Denied(err) {
			break // the record's are the later ones
		} else if err != nil {
			return record, err
		}
		record = now
	}
	return record, nil
}

// noteRecorded lets the host vouch for a copy that a new incarnation of the store has recorded, even
// if the keeper is stuck. It fails in that case, since agree would wait for the keeper without a limit.
func (c *Copy) noteRecorded(record handover.Record) error {
	label := c.State().Label
	if label.Incarnation == record.Incarnation {
		return nil
	}
	c.update(func(s *State) { s.RecordedUnder = record.Incarnation })
	return c.PingKeeper()
}

// giveUpClaim reports a disagreement with the ledger that trying again will not cure.
func (c *Copy) giveUpClaim(conflict error) error {
	c.log.Error("the VM runs here, but the ledger disagrees; run `ferry audit`", "because", conflict)
	c.update(func(s *State) { s.Claimed = true })
	return fmt.Errorf("%s runs on %s, but %w", c.spec.Name, c.host.Self.Name, conflict)
}

// agree takes the record's sequence, policy and virtual addresses. The keeper learns them before the fabric
// does, so that after a restore no sequence in use is unknown to the next claim.
func (c *Copy) agree(record handover.Record) error {
	old := c.State().Label
	label := c.withLabel(old.Agree(record))
	label.Policy = record.VM.Policy
	label.Virtual = record.VM.Virtual
	label.Signed = record.VM.Signed
	if label.Memory = 0; c.Domain() != nil && record.VM.Memory != c.spec.Memory {
		label.Memory = record.VM.Memory
	}
	if kept := c.Domain(); kept != nil && !kept.Settled() {
		if err := kept.Settle(label.bytes()); err != nil {
			return err
		}
	} else if label != old {
		if err := c.holder.Relabel(label.bytes()); err != nil {
			return err
		}
	}
	c.update(func(s *State) { s.Label, s.Claimed, s.RecordedUnder = label, true, "" })
	c.hasClaimed = true
	if label.Memory != old.Memory {
		c.Domain().Resize(label.Memory)
		c.room.resize(c.spec.Name, record.VM.Memory)
	}
	c.advertise(label.Sequence)
	c.keepRecord(c.spec.Name, record)
	c.host.Agreed(c, record.VM.Move)
	return c.port.Allow(label.Virtual)
}

func (c *Copy) advertise(sequence uint32) { c.AdvertiseAt(c.host.Self.Addr, sequence) }

// AdvertiseAt tells the reflectors on which host the VM runs.
func (c *Copy) AdvertiseAt(host netip.Addr, sequence uint32) {
	for _, nic := range c.spec.NICs() {
		if err := c.host.Routes.Advertise(location.At(nic, host, sequence)); err != nil {
			c.log.Warn("cannot install the VM's own route", "error", err)
		}
	}
}

// QueueOpening notes the swap that opens a move in the claimed record. The next
// SyncRecord makes the swap.
func (c *Copy) QueueOpening(claimed handover.Record, permit fleet.Permit) {
	c.opening = &handover.Swap{Old: claimed, New: handover.Open(claimed, permit)}
}

// SyncRecord makes the swap that QueueOpening has noted, if there is one, and returns
// the VM's record. A swap that was only given up could still land, after the claim that
// should have aborted the move, and leave the move open for good.
func (c *Copy) SyncRecord(ctx context.Context) (handover.Record, error) {
	if c.opening == nil {
		return c.host.Records.Read(ctx, c.spec.Name)
	}
	record, err := c.host.Records.Swap(ctx, c.opening.Old, c.opening.New)
	if err == nil || ledger.Denied(err) {
		c.opening = nil
	}
	return record, err
}

// AbortMove claims the record of a VM that still runs here, which aborts its open
// move. If the store is away, the copy's goroutine keeps trying afterwards.
func (c *Copy) AbortMove(ctx context.Context) {
	c.update(func(s *State) { s.Claimed = false })
	if c.State().Gate != fleet.Running {
		return
	}
	if _, err := c.Claim(ctx); err != nil {
		c.log.Warn("the ledger does not yet show that the move was aborted", "error", err)
	}
}

// Reassert waits until the VM runs here, claims its record, and returns its
// sequence. Any goroutine may call it.
func (c *Copy) Reassert(ctx context.Context) (uint32, error) {
	err := c.Do(ctx, func() error {
		_, err := c.Claim(ctx)
		return err
	})
	return c.State().Label.Sequence, err
}
