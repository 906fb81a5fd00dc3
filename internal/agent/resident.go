package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A resident is one copy of a VM on this host.
//
// One goroutine, live, does everything that touches its gate, its record or its
// write tracking. So when a running copy claims the ledger, it is still running,
// and a profile cannot erase dirty pages from under a move.
type resident struct {
	*agent
	spec fleet.Spec
	log  *slog.Logger
	body body
	vm   *keeper.Copy // the body, unless the VM is External
	port *forwarder.Port

	arrival *arrival       // if the copy began as staged
	opening *handover.Swap // of its move, until the store has answered

	orders chan func()   // run by live while the VM runs and is in no move
	nudged chan struct{} // the record needs another look
	left   chan struct{} // closed when the copy has given up its place

	mu  sync.Mutex
	now state
}

// A body is what outlives the agent: a keeper, or an External VM's note.
type body interface {
	Relabel(label []byte) error
	Destroy() error
	Gone() <-chan struct{}
	CauseOfDeath() string
	Close() error
}

// state is what other goroutines may know of a resident.
type state struct {
	gate    fleet.Gate // empty once the copy is destroyed
	label   label
	claimed bool // the ledger has been heard since the gate last changed
	inDoubt bool
	moving  *outgoing
	profile precopy.Profile // the latest
}

// A label is all that the next agent will know of a copy.
type label struct {
	handover.Label
	Digest uint64 `json:"digest,omitzero"` // of a released copy's pages, as sent
}

func (l label) bytes() []byte {
	text, _ := json.Marshal(l) // of plain fields, so it cannot fail
	return text
}

func (a *agent) newResident(spec fleet.Spec, b body, port *forwarder.Port, gate fleet.Gate, l label) *resident {
	vm, _ := b.(*keeper.Copy)
	return &resident{
		agent: a, spec: spec, log: a.log.With("vm", spec.Name), body: b, vm: vm, port: port,
		orders: make(chan func()), nudged: make(chan struct{}, 1), left: make(chan struct{}),
		now: state{gate: gate, label: l},
	}
}

func (r *resident) state() state {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now
}

func (r *resident) set(edit func(*state)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.now)
}

// live is the copy's life, from whichever gate it is found behind.
func (r *resident) live() {
	switch now := r.state(); now.gate {
	case fleet.Staged:
		r.arrival.run()
	case fleet.Released:
		now.moving.carryOn(now.label)
	}
	var retry <-chan time.Time
	for r.state().gate == fleet.Running && r.ctx.Err() == nil {
		if retry == nil && !r.state().claimed {
			if _, err := r.claim(r.ctx, 0); errors.Is(err, errStore) {
				retry = time.After(retryEvery)
			}
		}
		select {
		case order := <-r.orders:
			order()
		case <-r.nudged:
			r.set(func(s *state) { s.claimed = false })
		case <-retry:
			retry = nil
		case <-r.body.Gone():
			r.log.Error("the VM has died", "cause", r.body.CauseOfDeath())
			r.set(func(s *state) { s.gate = "" })
		case <-r.ctx.Done():
		}
	}
	if r.ctx.Err() == nil {
		r.leave()
	}
}

func (r *resident) nudge() { wait.Wake(r.nudged) }

// order has live run f, once the VM runs here and is in no move.
func (r *resident) order(ctx context.Context, f func() error) error {
	done := make(chan error, 1)
	select {
	case r.orders <- func() { done <- f() }:
		return <-done
	case <-r.left:
		return fmt.Errorf("%s is no longer on %s", r.spec.Name, r.host.Name)
	case <-ctx.Done():
		return fmt.Errorf("%s is in a move: %w", r.spec.Name, context.Cause(ctx))
	}
}

// destroy returns once the copy can never run.
func (r *resident) destroy() error {
	if err := r.body.Destroy(); err != nil {
		return err
	}
	r.set(func(s *state) { s.gate, s.inDoubt = "", false })
	return nil
}

// leave clears up after a copy that has ended. Its route stays in the table, so
// packets that still come here are redirected.
func (r *resident) leave() {
	r.endpoint.Withdraw(location.KeyOf(r.spec.NIC))
	if err := r.port.Close(); err != nil {
		r.log.Warn("cannot close the VM's port", "error", err)
	}
	freed := r.roster.vacate(r.spec)
	close(r.left)
	select {
	case <-r.body.Gone():
	case <-r.ctx.Done():
	}
	r.body.Close()
	freed()
}

// profile watches how the VM writes. Only live may call it.
func (r *resident) profile() error {
	tracker, err := memory.Track(r.vm.Memory())
	if err != nil {
		return err
	}
	defer tracker.Close()
	profile, err := pages.Profile(r.vm.Memory(), tracker)
	if err == nil {
		profile.Devices, profile.WarmUp = keeper.DeviceTime(r.spec), keeper.WarmUp(r.spec)
		r.set(func(s *state) { s.profile = profile })
	}
	return err
}
