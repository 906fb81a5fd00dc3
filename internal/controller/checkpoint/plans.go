package checkpoint

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file checkpoints moves ahead of time, so that a move need not wait for the heralds.
//
// Without a checkpoint, the store and the controllers could go back to just before a move, and
// nobody would notice. So a permit is used only once a checkpoint covers a recovery.Plan that names
// the VM and its destination. Every copy of the ledger then has the plan, has the permit, or is
// behind a checkpoint.
//
// Withdrawing a plan needs no checkpoint, because the ledger has each permit before its use.

// plans are the moves that one term's jobs are going to make.
type plans struct {
	prefix  string     // of this term's documents
	storing sync.Mutex // keeps the writes in order

	mu       sync.Mutex
	bySource map[string]*sourcePlan
	unstored map[string]bool // the sources whose documents are out of date
}

type sourcePlan struct {
	moves map[string]plannedMove // by VM
	used  time.Time
}

type plannedMove struct {
	to         string
	checkpoint *wait.Batch // nil while the move is withdrawn
}

// NotePlan starts a checkpoint of planned moves, and does not wait for it. destinations maps each
// VM to its destination.
func (t *Taker) NotePlan(destinations map[string]string) {
	t.plans.mu.Lock()
	defer t.plans.mu.Unlock()
	for name, to := range fleet.InOrder(destinations) {
		if vm, known := t.fleet.VM(name); known && !vm.Stopped && to != "" && to != vm.Host {
			t.plan(vm.Host, name, to)
		}
	}
}

// plan returns the checkpoint that covers a move, and begins one if need be. The caller holds plans.mu.
func (t *Taker) plan(source, vm, to string) *wait.Batch {
	p := t.plans.bySource[source]
	if p == nil {
		p = &sourcePlan{moves: map[string]plannedMove{}}
		t.plans.bySource[source] = p
	}
	p.used = time.Now()
	if move := p.moves[vm]; move.to != to || move.checkpoint == nil {
		t.plans.unstored[source] = true
		p.moves[vm] = plannedMove{to, t.checkpoints.Add(request{isPlan: true})}
	}
	return p.moves[vm].checkpoint
}

// awaitPlan returns once a checkpoint covers a plan with the permit's move.
func (t *Taker) awaitPlan(ctx context.Context, vm string, permit fleet.Permit) error {
	t.plans.mu.Lock()
	if p := t.plans.bySource[permit.Host]; p != nil && p.moves[vm] == (plannedMove{to: permit.To}) {
		for other, move := range fleet.InOrder(p.moves) { // a plan that had lapsed is in use again
			t.plan(permit.Host, other, move.to)
		}
	}
	checkpoint := t.plan(permit.Host, vm, permit.To)
	t.plans.mu.Unlock()
	if checkpoint.Wait(ctx) == nil {
		return nil
	}
	return t.checkpoints.Add(request{isPlan: true}).Wait(ctx)
}

// withdrawPlans withdraws a planned move if it is over, if its destination does not answer, or if
// its source has begun no move for planLifetime. It reports whether any move is still planned.
func (t *Taker) withdrawPlans() (someLeft bool) {
	t.plans.mu.Lock()
	defer t.plans.mu.Unlock()
	for source, p := range t.plans.bySource { // any order
		for name, move := range p.moves { // any order
			vm, _ := t.fleet.VM(name)
			to, _ := t.fleet.Host(move.to)
			if vm.Host != source {
				delete(p.moves, name)
			} else if to.Report.Silent() || time.Since(p.used) > planLifetime {
				p.moves[name] = plannedMove{to: move.to}
			}
			if p.moves[name].checkpoint != nil {
				someLeft = true
			} else if move.checkpoint != nil {
				t.plans.unstored[source] = true
			}
		}
		if len(p.moves) == 0 {
			delete(t.plans.bySource, source)
		}
	}
	return someLeft
}

func (t *Taker) storePlans(ctx context.Context) error {
	t.plans.storing.Lock()
	defer t.plans.storing.Unlock()
	t.plans.mu.Lock()
	sources := t.plans.unstored
	t.plans.unstored = map[string]bool{}
	var documents []ledger.Document
	for source := range fleet.InOrder(sources) {
		plan := recovery.Plan{From: source, To: map[string]string{}}
		for vm, move := range cmp.Or(t.plans.bySource[source], new(sourcePlan)).moves { // any order
			if move.checkpoint != nil {
				plan.To[vm] = move.to
			}
		}
		document := ledger.Document{Key: t.plans.prefix + source}
		if len(plan.To) > 0 {
			document.Value, _ = json.Marshal(plan) // of plain fields, so it cannot fail
		}
		documents = append(documents, document)
	}
	t.plans.mu.Unlock()

	err := t.ledger.PutAllDocuments(ctx, documents)
	if err != nil {
		t.plans.mu.Lock()
		defer t.plans.mu.Unlock()
		maps.Copy(t.plans.unstored, sources)
	}
	return err
}

// InheritPlans tells the inventory what earlier leaders had planned. It must succeed before Run,
// and before the term boots or moves a VM. number is this term's number.
func (t *Taker) InheritPlans(number int64) error {
	t.plans.prefix = fmt.Sprint(recovery.PlanPrefix, number, "/")
	documents, err := t.ledger.Documents(t.term, recovery.PlanPrefix)
	inherited := map[string]recovery.Plan{}
	for _, document := range documents {
		var plan recovery.Plan
		_ = json.Unmarshal(document.Value, &plan) // a damaged plan names no move, and is dropped
		inherited[document.Key] = plan
	}
	t.fleet.Permits.InheritPlans(inherited)
	return err
}

// keepPlans drops the plans that no longer matter, and keeps serials reserved for the others.
func (t *Taker) keepPlans() {
	for wait.For(t.term, planInterval) {
		if t.withdrawPlans() && t.fleet.History.Recovery().Heard && time.Until(time.UnixMicro(t.reserved.Load())) < renewReserveAt {
			t.checkpoints.Add(request{isPlan: true})
		}
		var spent []ledger.Document
		for _, key := range t.fleet.Permits.TakeSpentPlans() {
			spent = append(spent, ledger.Document{Key: key})
		}
		if err := errors.Join(t.storePlans(t.term), t.ledger.PutAllDocuments(t.term, spent)); err != nil {
			slog.Debug("cannot withdraw the plans that no longer matter", "error", err)
		}
	}
}
