package endpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrNoRoutes is why a host cannot take a VM before its table is whole.
var ErrNoRoutes = errors.New("no reflector has sent it the routes yet, so a VM there could reach nobody; check its agent's --reflectors, and that one of them is up")

// anEarlierIncarnation stands for one whose name is not known. No store has it.
const anEarlierIncarnation = "earlier"

// inherit starts the table as an earlier process left it.
func (e *Endpoint) inherit() error {
	routes, err := e.installer.Routes()
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("read back the installed routes: %w", err)
	}
	if e.config.Table != nil {
		e.table = *e.config.Table
	}
	e.startedEmpty = len(routes)+e.table.Len() == 0
	if lasting, ok := e.installer.(LastingInstaller); ok {
		tombstones, noTombstones := lasting.Tombstones()
		incarnation, filled, noMark := lasting.Filled()
		if err := cmp.Or(noTombstones, noMark); err != nil {
			return fmt.Errorf("read back what the last agent knew of the routes: %w", err)
		}
		routes = append(routes, tombstones...)
		if e.filledUnder = incarnation; filled {
			e.markWhole()
		} else if len(routes) > 0 { // the last agent died while it was catching up
			e.filledUnder = anEarlierIncarnation
		}
	}
	for _, r := range routes {
		e.table.Apply(r)
	}
	return nil
}

// noteWhole follows a whole table from a reflector that has named that incarnation of the store, or none yet.
func (e *Endpoint) noteWhole(incarnation string) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	incarnation = cmp.Or(e.filledUnder, incarnation)
	if lasting, ok := e.installer.(LastingInstaller); ok {
		if err := lasting.MarkFilled(incarnation); err != nil {
			return err
		}
	}
	e.filledUnder = incarnation
	e.markWhole()
	return e.admitted.expelStrangers(&e.table)
}

// noteOutlived follows a reflector's word that its routes may be older than the store. These then are too.
func (e *Endpoint) noteOutlived() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.filledUnder = anEarlierIncarnation
	if lasting, ok := e.installer.(LastingInstaller); ok && e.isWhole() {
		return lasting.MarkFilled(e.filledUnder)
	}
	return nil
}

// AwaitWhole returns once a reflector has sent the whole table, to this process or to an earlier
// one. A table stays whole when sessions are lost, since old hosts redirect what it sends astray.
func (e *Endpoint) AwaitWhole(ctx context.Context) error {
	select {
	case <-e.whole:
	case <-ctx.Done():
	}
	if !e.isWhole() {
		return ErrNoRoutes
	}
	return nil
}

// Overdue reports whether the table is not whole, although it has had the time that that usually takes.
func (e *Endpoint) Overdue() bool { return !e.isWhole() && time.Since(e.started) > FillTime }

// CutOff reports whether no reflector has kept the table up to date for as long.
func (e *Endpoint) CutOff() bool {
	return e.Sessions() == 0 && time.Since(*e.lastHeard.Load()) > FillTime
}

func (e *Endpoint) isWhole() bool {
	select {
	case <-e.whole:
		return true
	default:
		return false
	}
}

// FilledUnder is the store's incarnation when the table first became whole, or empty. A table
// from before the present incarnation may remember what the store has forgotten.
func (e *Endpoint) FilledUnder() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.filledUnder
}
