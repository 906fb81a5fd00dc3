package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
)

// vet checks that a write is well formed and that the caller may make it, and
// returns the VMs that it creates.
//
// It goes by what the caller says that the records hold now. A lie gains
// nothing, since the write takes effect only if that is what they hold.
func vet(caller pki.Peer, req *ledgerv1.WriteRequest) (births []fleet.VM, err error) {
	if n := len(req.Changes); n == 0 || n > ledgerv1.MaxChanges {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a write makes 1 to %d changes, not %d", ledgerv1.MaxChanges, n))
	}
	seen := make(map[string]bool, len(req.Changes))
	for _, change := range req.Changes {
		e, err := parseEdit(change)
		key := change.GetOld().GetKey()
		if seen[key] {
			err = errors.New("it is named twice")
		}
		seen[key] = true
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("change of %q: %w", key, err))
		}
		if !e.permitted(caller, req.Incarnation) {
			return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not change %s: a host may change only its own record and VMs, and a viewer or reflector nothing", caller, key))
		}
		if e.vm.old == nil && e.vm.next != nil {
			births = append(births, *e.vm.next)
		}
	}
	return births, nil
}

// An edit is a change, decoded if it is to a VM or a host.
type edit struct {
	vm   versions[fleet.VM]
	host versions[fleet.Host]
}

// versions are a record before and after. Nil stands for absence.
type versions[T any] struct{ old, next *T }

func parseEdit(change *ledgerv1.Change) (e edit, err error) {
	key := change.GetOld().GetKey()
	if name, ok := strings.CutPrefix(key, ledgerv1.VMPrefix); ok {
		e.vm, err = parseVersions(change, name, func(vm *fleet.VM) string { return vm.Name })
	} else if name, ok := strings.CutPrefix(key, ledgerv1.HostPrefix); ok {
		e.host, err = parseVersions(change, name, func(host *fleet.Host) string { return host.Name })
	} else if key == "" {
		err = errors.New("it has no key")
	}
	return e, err
}

func parseVersions[T any](change *ledgerv1.Change, name string, nameOf func(*T) string) (v versions[T], err error) {
	parse := func(value []byte) *T {
		if len(value) == 0 {
			return nil
		}
		t := new(T)
		if err = errors.Join(err, json.Unmarshal(value, t)); err == nil && nameOf(t) != name {
			err = fmt.Errorf("the record is named %q", nameOf(t))
		}
		return t
	}
	v = versions[T]{parse(change.Old.Value), parse(change.Value)}
	return v, err
}

func (e edit) permitted(caller pki.Peer, incarnation string) bool {
	switch {
	case caller.Role == pki.Controller, caller.Role == pki.Operator, caller.Role == pki.Store:
		return true
	case caller.Role != pki.Host:
		return false
	case e.vm.next != nil:
		return hostMayWrite(caller.Name, e.vm.old, *e.vm.next, incarnation)
	case e.host.next != nil:
		old, next := e.host.old, e.host.next
		if old == nil {
			old = new(fleet.Host)
		}
		return next.Name == caller.Name && next.Cordoned == old.Cordoned && next.Down == old.Down
	}
	return false
}

// hostMayWrite lets a host change a VM that it owns or is in the middle of
// moving, and claim a running copy that the ledger has forgotten or is unsure
// of. It can never give a VM to another host, or another address to a VM.
func hostMayWrite(host string, old *fleet.VM, next fleet.VM, incarnation string) bool {
	if next.Host == host && (old == nil || old.Incarnation != incarnation) {
		return true
	}
	party := old != nil && (old.Host == host || old.Move.UnderWay() && (old.Move.From == host || old.Move.To == host))
	return party && next.Spec == old.Spec && (next.Host == host || next.Host == old.Host) && next.Sequence >= old.Sequence
}

// aboveTombstones checks that each new VM starts above the tombstone of its
// route, and returns conditions that keep it so. That also stops a late
// duplicate of a VM's creation from bringing it back once it is deleted.
func aboveTombstones(ctx context.Context, r *replica.Replica, births []fleet.VM) (guards []*ledgerv1.Change, err error) {
	if len(births) == 0 {
		return nil, nil
	}
	keys := make([]string, len(births))
	for i, vm := range births {
		keys[i] = ledgerv1.TombstoneKey(vm.NIC)
	}
	found, err := r.Read(ctx, keys)
	if err != nil {
		return nil, err
	}
	for i, record := range found.Records {
		var tombstone ledger.Tombstone
		if vm := births[i]; json.Unmarshal(record.Value, &tombstone) == nil && vm.Sequence <= tombstone.Sequence {
			return nil, connect.NewError(connect.CodeFailedPrecondition,
				fmt.Errorf("%s starts at sequence %d, but its MAC %s was deleted at %d; start above that", vm.Name, vm.Sequence, vm.MAC, tombstone.Sequence))
		}
		guards = append(guards, &ledgerv1.Change{Old: record})
	}
	return guards, nil
}
