package movehook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file remembers the calls of the hook that are still owed after a move, which it calls debts.
// Each domain has a directory, in which all the calls of one move run. The debt is written to that
// directory before the move changes anything.

const debtFile = ".ferry-debt"

// A Debt is a move whose end has yet to be reported to the hook's program.
type Debt struct {
	Move
	Leaving bool `json:"leaving,omitzero"` // this host is the source

	// ShutOff means that the domain has changed hands already. A prepare is then undone unless the
	// domain has been Defined, and the Judge is asked only whether it has gone on since.
	ShutOff bool `json:"shut_off,omitzero"`
	Defined bool `json:"defined,omitzero"`

	// Failure is the error of the last call, if that call failed.
	Failure string `json:"-"`
}

// A Place is where a domain belongs after a move.
type Place int

const (
	Undecided Place = iota
	Here
	Elsewhere // and it has no QEMU here any more
)

// A Judge says where a debt's domain belongs.
type Judge func(context.Context, Debt) Place

func (d Debt) place(ctx context.Context, judge Judge) Place {
	if d.ShutOff && !d.Defined {
		return Elsewhere
	}
	ctx, cancel := context.WithTimeout(ctx, judgeTimeout)
	defer cancel()
	return judge(ctx, d)
}

// A domainState is that of a domain which has a debt, or is about to have one.
type domainState struct {
	turn  chan struct{} // full while somebody may call the program
	users int           // who hold the turn or wait for it

	debt    *Debt
	retries wait.Backoff
	retryAt time.Time
}

func (h *Hook) dirOf(uuid string) string { return filepath.Join(h.dir, filepath.Base(uuid)) }

// stateOf needs the lock.
func (h *Hook) stateOf(uuid string) *domainState {
	if h.domains[uuid] == nil {
		h.domains[uuid] = &domainState{turn: make(chan struct{}, 1), retries: wait.Backoff{First: firstRetry, Last: lastRetry}}
	}
	return h.domains[uuid]
}

// Open reads the debts that earlier agents have left in a directory.
func Open(config Config, dir string, judge Judge) (*Hook, error) {
	h := &Hook{Config: config, dir: dir, judge: judge, domains: map[string]*domainState{}}
	entries, _ := os.ReadDir(dir) // most hosts have no such directory
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name(), debtFile)
		text, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) || !entry.IsDir() {
			_ = os.RemoveAll(filepath.Dir(path)) // it only takes room
			continue
		}
		debt := new(Debt)
		if err := errors.Join(err, json.Unmarshal(text, debt)); err != nil {
			return nil, fmt.Errorf("read what the move hook is owed, in %s: %w", path, err)
		}
		h.stateOf(debt.UUID).debt = debt
	}
	return h, nil
}

// Debts returns the calls that are owed, including those of moves that are under way.
func (h *Hook) Debts() (all []Debt) {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, state := range fleet.InOrder(h.domains) {
		if state.debt != nil {
			all = append(all, *state.debt)
		}
	}
	return all
}

// inTurn calls do while nobody else does for that domain.
func (h *Hook) inTurn(ctx context.Context, uuid string, do func(*domainState) error) error {
	var state *domainState
	h.update(func() {
		state = h.stateOf(uuid)
		state.users++
	})
	defer h.update(func() {
		if state.users--; state.users == 0 && state.debt == nil {
			delete(h.domains, uuid)
		}
	})
	select {
	case state.turn <- struct{}{}:
		defer func() { <-state.turn }()
		return do(state)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (h *Hook) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

// Prepare readies this host for a domain, and calls start with the edited definitions. No undo begins
// before start has returned. The host must have a program.
func (h *Hook) Prepare(ctx context.Context, move Move, offered Definitions, start func(Definitions) error) error {
	return h.inTurn(ctx, move.UUID, func(state *domainState) error {
		if err := h.payEarlier(ctx, state); err != nil {
			return err
		}
		if _, _, err := h.checkOnce(ctx, move, offered); err != nil {
			return err
		}
		if err := h.incur(state, Debt{Move: move}, offered); err != nil {
			return err
		}
		if err := h.call(ctx, prepare, move, h.dirOf(move.UUID)); err != nil {
			return err
		}
		edited, err := offered.readEdits(h.dirOf(move.UUID))
		if err == nil {
			err = edited.write(h.dirOf(move.UUID), durable.WriteFile) // for a commit after a power cut
		}
		if err == nil {
			err = start(edited)
		}
		if err != nil || !state.debt.ShutOff {
			return err
		}
		return h.note(state, Debt{Move: move, ShutOff: true, Defined: true})
	})
}

// Prepared returns the definitions as the prepare of a move has left them, or as they are if there has been none.
func (h *Hook) Prepared(move Move, offered Definitions) (Definitions, error) {
	if !slices.ContainsFunc(h.Debts(), func(debt Debt) bool { return debt.Move == move }) {
		return offered, nil
	}
	return offered.readEdits(h.dirOf(move.UUID))
}

// ExpectLeave records that the program must be told if the domain leaves this host. Call it before
// sending the domain. It fails until the commit of the domain's previous move has succeeded,
// because a late commit could overwrite the next host's commit.
func (h *Hook) ExpectLeave(ctx context.Context, move Move, sent Definitions) error {
	if !h.IsSet() {
		return nil
	}
	return h.inTurn(ctx, move.UUID, func(state *domainState) error {
		if state.debt != nil && state.debt.Move == move {
			return nil // an earlier pause of this move was called off
		}
		if err := h.payEarlier(ctx, state); err != nil {
			return fmt.Errorf("%s cannot send %s: %w", move.From, move.VM, err)
		}
		return h.incur(state, Debt{Move: move, Leaving: true}, sent)
	})
}

func (h *Hook) incur(state *domainState, debt Debt, definitions Definitions) error {
	dir := h.dirOf(debt.UUID)
	if err := errors.Join(os.RemoveAll(dir), durable.MkdirAll(dir, 0o700), definitions.write(dir, durable.WriteFile)); err != nil {
		return fmt.Errorf("write the definitions for the move hook: %w", err)
	}
	debt.ShutOff = definitions.Live == "" && debt.Disks == ""
	return h.note(state, debt)
}

func (h *Hook) note(state *domainState, debt Debt) error {
	text, _ := json.Marshal(debt) // of plain fields, so it cannot fail
	if err := durable.WriteFile(filepath.Join(h.dirOf(debt.UUID), debtFile), text); err != nil {
		return fmt.Errorf("note the move for the move hook: %w", err)
	}
	h.update(func() { state.debt = &debt })
	return nil
}

// payEarlier fails unless the domain's last move has been seen to. That failure rules no host out.
func (h *Hook) payEarlier(ctx context.Context, state *domainState) error {
	if err := h.pay(ctx, state); err != nil {
		return fmt.Errorf("after the domain's last move, %v", err)
	}
	if state.debt != nil {
		return errors.New("its move hook has yet to learn how the domain's last move ended")
	}
	return nil
}

// pay makes the call that is owed, if it is known by now which that is.
func (h *Hook) pay(ctx context.Context, state *domainState) (err error) {
	if state.debt == nil {
		return nil
	}
	debt, dir := *state.debt, h.dirOf(state.debt.UUID)
	_, statErr := os.Stat(filepath.Join(dir, debtFile))
	switch place := debt.place(ctx, h.judge); {
	case errors.Is(statErr, os.ErrNotExist): // the operator has given the call up
	case place == Undecided:
		return nil
	case place == Here && debt.Leaving:
	case !h.IsSet():
		err = errors.New("its agent has no move hook any more")
	case debt.Leaving:
		err = h.call(ctx, leave, debt.Move, dir)
	case place == Here:
		err = h.call(ctx, commit, debt.Move, dir)
	default:
		err = h.call(ctx, undo, debt.Move, dir)
	}
	if err == nil && statErr == nil {
		err = durable.Remove(filepath.Join(dir, debtFile))
	}
	if err != nil {
		debt.Failure = err.Error()
		h.update(func() { state.debt, state.retryAt = &debt, time.Now().Add(state.retries.Next()) })
		return err
	}
	_ = os.RemoveAll(dir) // or else the next move or the next agent does
	h.update(func() {
		state.debt, state.retryAt = nil, time.Time{}
		state.retries.Reset()
	})
	return nil
}

// Run repeats each call that is owed until it succeeds, or ctx ends.
func (h *Hook) Run(ctx context.Context, log *slog.Logger) {
	for (h.IsSet() || len(h.Debts()) > 0) && wait.For(ctx, judgeInterval) {
		for _, debt := range h.due() {
			go func() {
				if err := h.inTurn(ctx, debt.UUID, func(state *domainState) error { return h.pay(ctx, state) }); err != nil {
					log.Warn("the move hook will be called again", "vm", debt.VM, "move", debt.ID, "error", err)
				}
			}()
		}
	}
}

func (h *Hook) due() (debts []Debt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, state := range fleet.InOrder(h.domains) {
		if state.users == 0 && time.Now().After(state.retryAt) {
			debts = append(debts, *state.debt)
		}
	}
	return debts
}
