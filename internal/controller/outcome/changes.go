package outcome

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// Changes is what one call has changed so far. A refusal says that nothing was changed, so every
// call's error is checked against this. Writes to the ledger note themselves. Code that has an agent
// boot or stop a VM calls NoteAction.
type Changes struct {
	// Repeated means that an earlier try of this call has got no answer, and may have acted.
	Repeated bool

	mu      sync.Mutex
	records map[string]*recordChange // by key
}

type recordChange struct {
	first, last []byte
	written     bool
	actedOn     bool // by an agent
	askedInVain bool // an agent failed or did not answer, and may have acted all the same
}

type changesKey struct{}

// Track has ctx note its changes in ch, which is nil for work that no operator has asked for.
func (ch *Changes) Track(ctx context.Context) context.Context {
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

// ChangesOf returns nil for work that no operator has asked for.
func ChangesOf(ctx context.Context) *Changes {
	ch, _ := ctx.Value(changesKey{}).(*Changes)
	return ch
}

// IsRepeated reports whether an earlier try of the call may have acted.
func IsRepeated(ctx context.Context) bool { return ChangesOf(ctx) != nil && ChangesOf(ctx).Repeated }

// NoteAction notes that an agent was asked to boot or to stop a VM, unless its answer was a refusal.
func NoteAction(ctx context.Context, vm string, answer error) {
	ch := ChangesOf(ctx)
	switch {
	case ch == nil || agentRefused(answer):
	case answer == nil:
		ch.edit(ledgerv1.VMPrefix+vm, func(r *recordChange) { r.actedOn = true })
	default:
		ch.edit(ledgerv1.VMPrefix+vm, func(r *recordChange) { r.askedInVain = true })
	}
}

func agentRefused(answer error) bool { return connect.IsWireError(answer) && IsRefusal(answer) }

func (ch *Changes) edit(key string, edit func(*recordChange)) {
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

// Subjects names the VMs, hosts and networks that are no longer as the call found them, and the VMs that may not be.
func (ch *Changes) Subjects() (changed, perhaps []string) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for key, r := range fleet.InOrder(ch.records) {
		isVM := strings.HasPrefix(key, ledgerv1.VMPrefix)
		isHostOrNetwork := strings.HasPrefix(key, ledgerv1.HostPrefix) || strings.HasPrefix(key, ledger.NetworkPrefix)
		switch name := key[strings.LastIndex(key, "/")+1:]; {
		case r.written && len(r.first)+len(r.last) == 0: // created, and deleted again
		case isVM && (r.actedOn || outwardly(r.first) != outwardly(r.last)), isHostOrNetwork && !bytes.Equal(r.first, r.last):
			changed = append(changed, name)
		case r.askedInVain:
			perhaps = append(perhaps, name)
		}
	}
	return changed, perhaps
}

// sentence is a line of an error that names the subjects, or empty if there are none.
func sentence(verb string, names []string) string {
	switch {
	case len(names) > MaxNamesInError:
		return fmt.Sprintf("\n  This command %s %s and %d more.", verb, strings.Join(names[:MaxNamesInError], ", "), len(names)-MaxNamesInError)
	case len(names) > 0:
		return fmt.Sprintf("\n  This command %s %s.", verb, strings.Join(names, ", "))
	}
	return ""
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

// Qualify turns a refusal into a failure if something has changed, or may have. Either way the error says what.
func (ch *Changes) Qualify(err error) error {
	code := connect.CodeOf(err)
	if err == nil || code != connect.CodeAborted && !IsRefusal(err) {
		return err
	}
	switch changed, perhaps := ch.Subjects(); {
	case len(changed)+len(perhaps) > 0:
		return Failf("%s%s%s", MessageOf(err), sentence("did change", changed), sentence("may have changed", perhaps))
	case ch.Repeated && code != connect.CodeInvalidArgument:
		return Failf("%s\n  An earlier try of this command got no answer, and may have done some or all of the work.", MessageOf(err))
	}
	return err
}

// IsRefusal reports whether an error's code says that nothing was changed.
func IsRefusal(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodePermissionDenied:
		return errors.As(err, new(*connect.Error))
	}
	return false
}
