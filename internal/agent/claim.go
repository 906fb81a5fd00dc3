package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
)

// errStore marks a failure that trying again may cure.
var errStore = errors.New("cannot reach the ledger")

// records is what a move asks of the ledger. A write that fails may still land,
// at any later time.
type records interface {
	VM(ctx context.Context, name string) (ledger.Entry, error)
	Swap(ctx context.Context, old ledger.Entry, next fleet.VM) (now ledger.Entry, swapped bool, err error)
	Host(ctx context.Context, name string) (fleet.Host, error)
}

// claim makes the ledger agree with a running copy, at a sequence above the one
// given, and advertises it.
func (r *resident) claim(ctx context.Context, above uint32) (handover.Record, error) {
	l := r.state().label
	record, err := r.look(ctx)
	for err == nil {
		want, conflict := handover.Claim(record, r.spec, l.Label, r.host.Name)
		if conflict != nil {
			r.log.Error("the VM runs here, but not by the ledger; stop it or delete it", "because", conflict)
			r.set(func(s *state) { s.claimed = true })
			return record, fmt.Errorf("%s runs on %s, but %w", r.spec.Name, r.host.Name, conflict)
		}
		want.Sequence = max(want.Sequence, above+1)
		if want == record.VM {
			return record, r.agree(record)
		}
		// The source deletes its copy on this swap, so it must not speak for a
		// hypervisor that died as it resumed.
		if r.vm != nil {
			if _, _, err := r.vm.State(); err != nil {
				return record, err
			}
		}
		record, err = r.swap(ctx, record, want)
	}
	return record, err
}

// look returns the VM's record, once the swap that opens its move has been
// answered. One that was only given up could still land, after the claim that
// should have aborted it, and leave the move open for good.
func (r *resident) look(ctx context.Context) (handover.Record, error) {
	if r.opening == nil {
		return r.read(ctx, r.spec.Name)
	}
	record, err := r.swap(ctx, r.opening.Old, r.opening.New)
	if err == nil {
		r.opening = nil
	}
	return record, err
}

// agree takes the record's sequence. The keeper learns it before the fabric
// does, so that after a restore no sequence in use is unknown to the next claim.
func (r *resident) agree(record handover.Record) error {
	old := r.state().label
	l := label{Label: old.Agree(record)}
	if l != old {
		if err := r.body.Relabel(l.bytes()); err != nil {
			return err
		}
	}
	r.set(func(s *state) { s.label, s.claimed = l, true })
	r.advertise(l.Sequence)

	move := record.VM.Move
	if r.arrival != nil && move.ID == r.arrival.move.ID && move.State == fleet.Settled {
		r.arrival.tell(handover.Settled)
	}
	if move.From == r.host.Name && move.State == fleet.Aborted && r.sent.find(move.ID) == nil {
		r.newOutgoing(move).end(trace.Aborted, fmt.Errorf("the agent of %s restarted", r.host.Name))
	}
	return nil
}

func (r *resident) advertise(sequence uint32) {
	if err := r.endpoint.Advertise(location.At(r.spec.NIC, r.host.Addr, sequence)); err != nil {
		r.log.Warn("cannot install the VM's own route", "error", err)
	}
}

func (a *agent) read(ctx context.Context, vm string) (handover.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return recordOf(a.records.VM(ctx, vm))
}

// swap returns the record as it is afterwards, whether or not it was swapped.
func (a *agent) swap(ctx context.Context, old handover.Record, vm fleet.VM) (handover.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	now, _, err := a.records.Swap(ctx, ledger.Entry(old), vm)
	return recordOf(now, err)
}

func recordOf(entry ledger.Entry, err error) (handover.Record, error) {
	if err != nil {
		return handover.Record{}, fmt.Errorf("%w: %w", errStore, err)
	}
	return handover.Record(entry), nil
}

// findHost looks up another host.
func (a *agent) findHost(ctx context.Context, name string) (fleet.Host, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return a.records.Host(ctx, name)
}

// reassert waits until the VM runs here, and returns its sequence.
func (r *resident) reassert(ctx context.Context, above uint32) (uint32, error) {
	err := r.order(ctx, func() error {
		_, err := r.claim(ctx, above)
		return err
	})
	return r.state().label.Sequence, err
}
