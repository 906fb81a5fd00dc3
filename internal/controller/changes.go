package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// changes is what one call has changed so far. A refusal says that nothing was changed, so every
// call's error is checked against this. Writes to the ledger note themselves. Code that has an agent
// boot or stop a VM calls noteAction.
type changes struct {
	// repeated means that an earlier try of this call has got no answer, and may have acted.
	repeated bool

	mu      sync.Mutex
	records map[string]*recordChange // by key
}

type recordChange struct {
	first, last []byte
	written     bool
	actedOn     bool
}

type changesKey struct{}

// track has ctx note its changes in ch, which is nil for work that no operator has asked for.
func (ch *changes) track(ctx context.Context) context.Context {
	if ch == nil {
		return ctx
	}
	return ledger.Observe(context.WithValue(ctx, changesKey{}, ch), func(key string, old, next []byte) {
		ch.edit(key, func(r *recordChange) {
			if !r.written {
				r.first = old
			}
			r.last = next
			r.written = true
		})
	})
}

func changesOf(ctx context.Context) *changes {
	ch, _ := ctx.Value(changesKey{}).(*changes)
	return ch
}

func isRepeated(ctx context.Context) bool { return changesOf(ctx) != nil && changesOf(ctx).repeated }

// noteAction notes that an agent was asked to boot or to stop a VM, unless its answer was a refusal.
func noteAction(ctx context.Context, vm string, answer error) {
	if ch := changesOf(ctx); ch != nil && !agentRefused(answer) {
		ch.edit(ledgerv1.VMPrefix+vm, func(r *recordChange) { r.actedOn = true })
	}
}

func agentRefused(answer error) bool { return connect.IsWireError(answer) && isRefusal(answer) }

func (ch *changes) edit(key string, edit func(*recordChange)) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.records == nil {
		ch.records = map[string]*recordChange{}
	}
	if ch.records[key] == nil {
		ch.records[key] = &recordChange{}
	}
	edit(ch.records[key])
}

// subjects names the VMs, hosts and networks that are no longer as the call found them.
func (ch *changes) subjects() (names []string) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for key, r := range fleet.InOrder(ch.records) {
		changed := false
		switch {
		case r.written && len(r.first)+len(r.last) == 0: // created, and deleted again
		case strings.HasPrefix(key, ledgerv1.VMPrefix):
			changed = r.actedOn || outwardly(r.first) != outwardly(r.last)
		case strings.HasPrefix(key, ledgerv1.HostPrefix), strings.HasPrefix(key, ledger.NetworkPrefix):
			changed = !bytes.Equal(r.first, r.last)
		}
		if changed {
			names = append(names, key[strings.LastIndex(key, "/")+1:])
		}
	}
	return names
}

// outwardly is a VM's record without Ferry's own bookkeeping, such as its permit.
func outwardly(record []byte) fleet.VM {
	var vm fleet.VM
	_ = json.Unmarshal(record, &vm) // an absent record stays zero
	if !vm.Move.UnderWay() {
		vm.Move = fleet.Move{}
	}
	vm.Signed = fleet.SettingsSignature{}
	return fleet.VM{Spec: vm.Spec, Host: vm.Host, Move: vm.Move, Stopped: vm.IsShutDown()}
}

// qualify turns a refusal into a failure if something has changed, or may have. Either way the error says what.
func (ch *changes) qualify(err error) error {
	code := connect.CodeOf(err)
	if err == nil || code != connect.CodeAborted && !isRefusal(err) {
		return err
	}
	switch names := ch.subjects(); {
	case len(names) > maxNamesInError:
		return errorf(connect.CodeAborted, "%s\n  This command did change %s and %d more.", messageOf(err), strings.Join(names[:maxNamesInError], ", "), len(names)-maxNamesInError)
	case len(names) > 0:
		return errorf(connect.CodeAborted, "%s\n  This command did change %s.", messageOf(err), strings.Join(names, ", "))
	case ch.repeated && code != connect.CodeInvalidArgument:
		return errorf(connect.CodeAborted, "%s\n  An earlier try of this command got no answer, and may have done some or all of the work.", messageOf(err))
	}
	return err
}

// isRefusal reports whether an error's code says that nothing was changed.
func isRefusal(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodePermissionDenied:
		return errors.As(err, new(*connect.Error))
	}
	return false
}
