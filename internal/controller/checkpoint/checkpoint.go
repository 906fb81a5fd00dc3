// Package checkpoint makes it possible to detect that the store has lost writes.
//
// A checkpoint raises the counters in the recovery.State, and copies them to the leader's disk and
// to the disks of a few hosts, the heralds. If the store later goes back to an earlier moment, its
// counters are lower than those copies. The heralds reveal the loss even if every controller's disk
// has gone back too.
//
// No VM boots before a checkpoint covers its record. A job's whole plan gets one checkpoint when
// the job is stored, so each of its moves waits only for the store: see plans.go.
package checkpoint

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An Edit changes the State. It may be called more than once, each time for a fresh reading.
type Edit = func(*recovery.State)

// A request asks for a checkpoint. The zero request causes a checkpoint only if some record is not
// yet covered.
type request struct {
	edit   Edit
	isPlan bool
}

// A Taker takes the checkpoints of one term. It is safe for concurrent use.
type Taker struct {
	term      context.Context
	ledger    *ledger.Client
	backup    *backup.Backup
	fleet     *inventory.Inventory
	authority *pki.Authority

	checkpoints *wait.Batcher[request]
	permits     *wait.Batcher[Edit]

	covered  atomic.Int64 // the inventory's Placements at the last checkpoint
	reserved atomic.Int64 // the highest serial that the last checkpoint has reserved
	plans    plans

	shared  fleet.Edition // the last that the heralds were given; only take uses it
	stalled sync.Map      // has the hosts that have failed to show their lists
	slow    sync.Map      // has the hosts that did not take the last list in time
}

// New returns a Taker that does nothing until Run. The context ends with the term.
func New(term context.Context, store *ledger.Client, b *backup.Backup, hosts *inventory.Inventory, authority *pki.Authority) *Taker {
	t := &Taker{term: term, ledger: store, backup: b, fleet: hosts, authority: authority}
	t.plans.bySource, t.plans.unstored = map[string]*sourcePlan{}, map[string]bool{}
	t.checkpoints = wait.NewBatcher(term, t.take)
	t.permits = wait.NewBatcher(term, func(edits []Edit) error { return b.Note(term, all(edits)) })
	t.covered.Store(-1) // the last leader may have written a record, and died before its checkpoint
	return t
}

func all(edits []Edit) Edit {
	return func(s *recovery.State) {
		for _, edit := range edits {
			edit(s)
		}
	}
}

// Run takes checkpoints and shares them with the hosts, until the term ends.
func (t *Taker) Run() {
	wait.Do([]func(){t.checkpoints.Run, t.permits.Run, t.keepCovering, t.keepSharing, t.keepPlans}, func(run func()) { run() })
}

// Take applies edit to the State, and returns once a checkpoint covers the edit and every earlier
// write. Concurrent calls share a checkpoint.
func (t *Taker) Take(ctx context.Context, edit Edit) error {
	return t.checkpoints.Add(request{edit: edit}).Wait(ctx)
}

// Cover returns once a checkpoint covers every permit and move that the inventory shows.
func (t *Taker) Cover(ctx context.Context) error {
	if t.isCovered() {
		return nil
	}
	return t.Take(ctx, nil)
}

func (t *Taker) isCovered() bool { return t.covered.Load() == t.fleet.History.Placements() }

// NotePermit records a job's permit in the State, and waits until a checkpoint covers the permit's
// serial and its planned move. It must succeed before the permit goes to the ledger or to a host.
func (t *Taker) NotePermit(ctx context.Context, vm string, permit fleet.Permit) error {
	if err := t.permits.Add(func(s *recovery.State) { s.NotePermit(vm, permit) }).Wait(ctx); err != nil {
		return err
	}
	if permit.To != "" {
		if err := t.awaitPlan(ctx, vm, permit); err != nil {
			return err
		}
	}
	if permit.Serial <= t.reserved.Load() {
		return nil
	}
	return t.checkpoints.Add(request{isPlan: true}).Wait(ctx)
}

func (t *Taker) take(requests []request) error {
	var edits []Edit
	var plans int
	for _, r := range requests {
		if r.isPlan {
			plans++
		} else if r.edit != nil {
			edits = append(edits, r.edit)
		}
	}
	if len(edits)+plans == 0 && t.isCovered() {
		return nil // only Cover has asked, and the last checkpoint has served it
	}
	ctx := t.term
	if !t.fleet.History.Recovery().Heard { // a new edition would hide a lost one
		if err := t.HearHeralds(ctx); err != nil {
			return err
		}
	}
	if err := t.storePlans(ctx); err != nil {
		return err
	}
	placements := t.fleet.History.Placements()
	state, err := t.backup.Update(ctx, func(s *recovery.State) {
		all(edits)(s)
		s.NoteMoves(t.fleet.VM)
		s.Reserve(max(time.Now().UnixMicro(), s.ReservedBefore+1, t.fleet.Permits.NextSerial()))
		s.BeginEdition()
	})
	if err != nil {
		return err
	}
	t.backup.SaveRecords(ctx, state)
	if err := t.tellHeralds(ctx, plans == len(requests)); err != nil {
		return err
	}
	t.covered.Store(placements)
	t.reserved.Store(state.Reserved)
	return nil
}

// keepCovering takes checkpoints in the background, for moves and boots that no checkpoint covers
// yet. Until the heralds have been heard, it only updates the State and begins no edition: enough
// new editions would hide an edition that the store has lost.
func (t *Taker) keepCovering() {
	for counted := t.fleet.History.Placements(); wait.For(t.term, watchInterval); {
		placements := t.fleet.History.Placements()
		if placements == counted || t.isCovered() {
			continue
		}
		var err error
		if t.fleet.History.Recovery().Heard {
			err = t.Cover(t.term)
		} else {
			_, err = t.backup.Update(t.term, func(s *recovery.State) { s.NoteMoves(t.fleet.VM) })
		}
		if err == nil {
			counted = placements
		} else {
			slog.Debug("cannot take a checkpoint yet", "error", err)
		}
		wait.For(t.term, unaskedInterval)
	}
}
