package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// An arrival is a change that would bring a VM to a host: the VM's creation, the start or the
// reassignment of one that is stopped, or the opening of its move. Whoever puts back a record which the store has lost brings nothing.
// Nor does the start of a VM that may be booting on that host already.
type arrival struct {
	vm, host string
	change   *ledgerv1.Change
	refusal  connect.Code
}

// arrivalsOf returns the arrivals in a write that checkWrite has passed.
func arrivalsOf(caller pki.Peer, req *ledgerv1.WriteRequest) (arrivals []arrival) {
	for _, change := range req.Changes {
		e, _ := parseEdit(change)
		switch old, next := e.vm.old, e.vm.next; {
		case next == nil || next.Hypervisor == fleet.External:
		case next.Stopped && next.Incarnation != req.Incarnation: // it is being put back
		case caller.Role != pki.Host && next.Hypervisor == fleet.Libvirt: // it runs there already, and can leave only once it is adopted
		case caller.Role != pki.Host && (old == nil || old.Stopped && old.Host != next.Host || old.IsShutDown() && !next.Stopped):
			arrivals = append(arrivals, arrival{next.Name, next.Host, change, connect.CodeFailedPrecondition})
		case old != nil && opensMove(*next, req.Incarnation) && old.Move.ID != next.Move.ID:
			arrivals = append(arrivals, arrival{next.Name, next.Move.To, change, connect.CodePermissionDenied})
		}
	}
	return arrivals
}

// notOnHeldHosts checks that no VM arrives on a host that is sealed, and returns conditions that
// keep it so. A host that was once safe to power off thus stays safe, whatever is still queued
// at a controller or a source.
func notOnHeldHosts(ctx context.Context, read func(context.Context, []string) (*ledgerv1.ReadResponse, error), arrivals []arrival) (guards []*ledgerv1.Change, err error) {
	if len(arrivals) == 0 {
		return nil, nil
	}
	var keys []string
	first := map[string]arrival{}
	for _, a := range arrivals {
		key := ledgerv1.HostPrefix + a.host
		if _, seen := first[key]; !seen {
			first[key] = a
			keys = append(keys, key)
		}
	}
	found, err := read(ctx, keys)
	if err != nil {
		return nil, err
	}
	for _, record := range found.Records {
		guards = append(guards, &ledgerv1.Change{Old: record})
		var host fleet.Host
		_ = json.Unmarshal(record.Value, &host) // a host without a record has no holds
		seal, sealed := host.Seal()
		if !sealed {
			continue
		}
		// A refusal says that the write has had no effect. If the VM's record has changed, this may be
		// the duplicate of a write that has, and it will fail by itself.
		a := first[record.Key]
		vm, err := read(ctx, []string{a.change.Old.Key})
		if err != nil {
			return nil, err
		}
		if bytes.Equal(vm.Records[0].Value, a.change.Old.Value) {
			return nil, connect.NewError(a.refusal, fmt.Errorf("%s cannot come to %s, which is held by %v", a.vm, a.host, seal))
		}
		guards = append(guards, &ledgerv1.Change{Old: vm.Records[0]})
	}
	return guards, nil
}
