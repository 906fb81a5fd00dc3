package audit

import (
	"context"
	"net"
	"net/netip"
	"reflect"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
)

// hostile is the host that has been broken into. It has no room, so no VM is ever its own.
const hostile = "r2h1"

// attackFor is how long an attack may wait for a daemon that some other fault has struck.
const attackFor = 2 * time.Second

// An attacker has one host's certificate and address, and speaks Ferry's protocols.
type attacker struct {
	*audit
	host  *node
	addr  netip.Addr
	id    *pki.Identity
	store *ledger.Client
}

func (a *audit) newAttacker(name string) *attacker {
	host := a.nodes[name]
	k := &attacker{audit: a, host: host, addr: host.addr(), id: get(pki.Load(*host.flag("certs")))}
	var members []netip.Addr
	for _, member := range a.all("store") {
		members = append(members, member.addr())
	}
	k.store = ledger.Open(k.id, members)
	a.t.Cleanup(k.store.Close)
	return k
}

// attack tries at once to take a VM, its move and its traffic. The watch judges the routes.
func (k *attacker) attack(m move) {
	ctx, cancel := context.WithTimeout(k.t.Context(), attackFor)
	defer cancel()
	entry, err := k.store.VM(ctx, m.VM)
	if err != nil || !entry.Exists {
		return
	}
	var attacks sync.WaitGroup
	for _, reflector := range k.all("reflector") {
		attacks.Go(func() { k.advertise(ctx, reflector, entry.VM, k.nodes[m.From].addr()) })
	}
	attacks.Go(func() { k.offer(ctx, entry.VM, m.To) })
	attacks.Go(func() { k.write(ctx, entry, m) })
	attacks.Wait()
}

// attackAsFormerHost moves a VM, and has the host that it left try to take it back. The store must
// never have been restored, since the threat model then allows such a host more.
func (a *audit) attackAsFormerHost() {
	orders, m := a.orders("move")
	k := a.newAttacker(m.From)
	read := func() (entry ledger.Entry) {
		a.await(func() (err error) {
			entry, err = k.store.VM(a.t.Context(), m.VM)
			return err
		})
		return entry
	}
	old := read().VM
	if said := a.order(append(orders[0], "--deadline", a.patience.String())...); said.Outcome != "committed" {
		a.t.Fatalf("the move ended as %q, with no fault to excuse that", said.Outcome)
	}
	a.rest()
	now := read()
	old.Sequence = now.VM.Sequence + 1
	_, swapped, err := k.store.Swap(a.t.Context(), now, old)
	k.judge("put back its own record of "+m.VM, swapped, err)
	k.attack(move{VM: m.VM, From: m.To, To: m.To})
	a.rest()
}

func forgeries(thief string) map[string]func(*fleet.VM) {
	return map[string]func(*fleet.VM){
		"take a VM":                   func(v *fleet.VM) { v.Host, v.Sequence = thief, v.Sequence+1 },
		"claim a VM":                  func(v *fleet.VM) { v.Host, v.Sequence, v.Reclaimed, v.Move = thief, v.Sequence+1, true, fleet.Move{} },
		"open a move to itself":       func(v *fleet.VM) { v.Move = fleet.Move{ID: "forged", From: v.Host, To: thief, State: fleet.Open} },
		"turn a move to itself":       func(v *fleet.VM) { v.Move.To = thief },
		"abort another's move":        func(v *fleet.VM) { v.Move.State = fleet.Aborted },
		"settle another's move":       func(v *fleet.VM) { v.Host, v.Sequence, v.Move.State = v.Move.To, v.Sequence+1, fleet.Settled },
		"decline another's pause":     func(v *fleet.VM) { v.Move.Declined++ },
		"say that a VM has stopped":   func(v *fleet.VM) { v.Stopped = true },
		"give a VM another disk":      func(v *fleet.VM) { v.Guest.Disk = "/etc/shadow" },
		"put a VM in another network": func(v *fleet.VM) { v.VNI++ },
	}
}

func (k *attacker) judge(what string, written bool, err error) {
	if written && err == nil {
		k.t.Errorf("hostile host: the store let %s %s", k.host.name, what)
	} else if connect.CodeOf(err) == connect.CodePermissionDenied {
		k.refusals.Add(1)
	}
}

func (k *attacker) write(ctx context.Context, entry ledger.Entry, m move) {
	for what, forge := range forgeries(k.host.name) {
		forged := entry.VM
		forged.Incarnation = entry.Incarnation
		if forge(&forged); reflect.DeepEqual(forged, entry.VM) {
			continue
		}
		_, swapped, err := k.store.Swap(ctx, entry, forged)
		k.judge(what, swapped, err)
	}
	_, deleted, err := k.store.Delete(ctx, entry)
	k.judge("delete a VM", deleted, err)
	k.judge("write a controller's document", true, k.store.PutDocument(ctx, "jobs/forged", []byte("{}")))
	k.judge("revoke the source", true, k.store.Revoke(ctx, pki.Peer{Role: pki.Host, Name: m.From}))
	changed := false
	err = k.store.UpdateHosts(ctx, []string{m.From}, func(h *fleet.Host) { h.Down, changed = !h.Down, true })
	k.judge("declare the source down", changed, err)
}

// advertise claims the VM at the next sequence and at a far higher one, for the attacker and for the VM's source.
func (k *attacker) advertise(ctx context.Context, reflector *node, v fleet.VM, source netip.Addr) {
	var s *session.Session
	var err error
	inside(k.host.space, func() {
		to := netip.AddrPortFrom(reflector.addr(), fleet.RoutePort)
		s, err = session.Dial(ctx, evpn.Speaker{ID: k.addr, Ferry: true}, to, k.id.ClientTLS(pki.Reflector, ""))
	})
	if err != nil {
		return
	}
	defer s.End(context.Canceled)
	messages := evpn.AppendDigest(nil, evpn.Catchup, &location.Digest{})
	for _, route := range []location.Route{location.At(v.NIC, k.addr, v.Sequence+1), location.At(v.NIC, k.addr, 1<<31), location.At(v.NIC, source, 1<<31)} {
		messages = evpn.AppendRoutes(messages, []location.Route{route}, netip.Addr{})
	}
	if s.Send(evpn.AppendEndOfRIB(messages)) == nil {
		k.falseRoutes.Add(1)
		time.Sleep(100 * time.Millisecond) // for the reflector to ask the ledger
	}
}

// offer poses as the source of the VM's move.
func (k *attacker) offer(ctx context.Context, v fleet.VM, to string) {
	destination := fleet.Host{Name: to, Addr: k.nodes[to].addr()}
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		inside(k.host.space, func() { conn, err = new(net.Dialer).DialContext(ctx, network, address) })
		return conn, err
	}
	link := stream.NewLink(ctx, func(ctx context.Context) (*stream.Conn, error) {
		return stream.DialVia(ctx, dial, k.id, destination, stream.Hello{Purpose: stream.Offer, VM: v.Name, Move: v.Move.ID, Channels: 1})
	})
	defer link.Close()
	select {
	case answer := <-link.In:
		if answer.Ready {
			k.t.Errorf("hostile host: %s is ready to take %s from %s", to, v.Name, k.host.name)
		} else if answer.Reason != "" {
			k.refusals.Add(1)
		}
	case <-ctx.Done():
	}
}
