package test

import (
	"context"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The attacker has root on hosts, and so their keys.
func TestAHostCannotTakeOrPushAVM(t *testing.T) {
	l := newLab(t, `
name: break-in
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms: [{group: db, count: 1, at: [r0h0], memory: 16MiB}]
`).up()
	underlay, err := topology.OpenNamespace(l.cluster().Netns)
	must.Do(t, err)
	defer underlay.Close()
	keyOf := func(host string) *pki.Identity {
		id, err := pki.Load(filepath.Join(l.dir, "nodes", host, "certs"))
		must.Do(t, err)
		return id
	}
	ledgerOf := func(host string) *ledger.Client {
		c := ledger.OpenVia(underlay.DialContext, keyOf(host), []netip.Addr{netip.MustParseAddr("10.0.1.1")})
		t.Cleanup(c.Close)
		return c
	}
	owner, thief := ledgerOf("r0h0"), ledgerOf("r0h1")
	entry, err := thief.VM(t.Context(), "db-0")
	must.Do(t, err)

	stolen := entry.VM
	stolen.Host, stolen.Sequence = "r0h1", stolen.Sequence+1
	if _, _, err := thief.Swap(t.Context(), entry, stolen); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a host writes another's VM as its own: %v", err)
	}

	opened := entry.VM
	opened.Move = fleet.Move{ID: "named", From: "r0h0", To: "r1h0", State: fleet.Open}
	if _, swapped, err := owner.Swap(t.Context(), entry, opened); !swapped {
		t.Fatalf("the owner cannot open a move: %v", err)
	}
	for _, offer := range []struct{ name, from, to, move string }{
		{"a move that was never opened", "r0h0", "r1h0", "invented"},
		{"another host's move", "r0h1", "r1h0", "named"},
		{"a move that goes elsewhere", "r0h0", "r1h1", "named"},
	} {
		to, err := owner.Host(t.Context(), offer.to)
		must.Do(t, err)
		id, hello := keyOf(offer.from), stream.Hello{Purpose: stream.Offer, VM: "db-0", Move: offer.move, Channels: 1}
		link := stream.NewLink(t.Context(), func(ctx context.Context) (conn *stream.Conn, err error) {
			err = underlay.Do(func() error {
				conn, err = stream.Dial(ctx, id, to, hello)
				return err
			})
			return conn, err
		})
		if answer := <-link.In; answer.Ready || !strings.Contains(answer.Reason, "no open move") {
			t.Errorf("%s: got %+v, %v", offer.name, answer, context.Cause(link.Broken()))
		}
		link.Close()
	}
}
