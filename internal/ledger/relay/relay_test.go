package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func TestWhichRelaysAreTried(t *testing.T) {
	// A name is a call from that node. A digit is a failure to reach that member.
	tests := []struct{ name, story, want string }{
		{"a host that nobody calls has no relay", "0", ""},
		{"a call is worth one try for each member", "controller 0 1 0", "controller controller"},
		{"the next call is worth another", "controller 0 controller 0", "controller controller"},
		{"a controller comes before a source", "host controller 0", "controller host"},
		{"one member is dead, and another answers", "opened controller 0", ""},
		{"the store dies after the leader's last call", "opened controller closed 0", ""},
		{"the leader still calls, so the store is up", "opened closed controller 0", "controller"},
		{"the direct path came back meanwhile", "controller opened closed 0", ""},
		{"an old call proves nothing", "controller later 0", ""},
	}
	for _, test := range tests {
		var c choice
		var tried []string
		now := time.Unix(1e9, 0)
		for word := range strings.FieldsSeq(test.story) {
			switch word {
			case "opened":
				c.opened()
			case "closed":
				c.closed()
			case "later":
				now = now.Add(callLifetime + 1)
			case "controller", "host":
				c.heardFrom(node{Peer: pki.Peer{Role: pki.Role(word), Name: word}}, now)
			default:
				for _, relay := range c.take(word, now) {
					tried = append(tried, relay.Name)
				}
			}
		}
		if got := strings.Join(tried, " "); got != test.want {
			t.Errorf("%s: tried %q, want %q", test.name, got, test.want)
		}
	}
}

// startRelay serves a controller's port, with nothing on it but a relay to the store.
func startRelay(t *testing.T, store *storetest.Store) node {
	id := store.Identity(pki.Controller, "c0")
	addr := netip.AddrPortFrom(storetest.Loopback(), fleet.ControllerPort)
	go daemon.Serve(t.Context(), must.Get(net.Listen("tcp", addr.String())), id, Serve(store.Addrs, http.NotFoundHandler()))
	return node{id.Peer, addr}
}

func TestAHostThatIsCutOffWritesAsItselfThroughARelay(t *testing.T) {
	store := storetest.Start(t)
	relay, id := startRelay(t, store), store.Identity(pki.Host, "h0")
	var repaired atomic.Bool
	d := NewDialer(id, slog.New(slog.DiscardHandler))
	d.direct = func(ctx context.Context, network, address string) (net.Conn, error) {
		if repaired.Load() {
			return directly(nil)(ctx, network, address)
		}
		d.HeardFrom(relay.Peer, relay.addr.Addr())
		return nil, errors.New("the path is cut")
	}
	client := ledger.OpenOn(d, id, store.Addrs)
	defer client.Close()

	must.Do(t, client.RegisterHost(t.Context(), fleet.Host{Name: "h0", Addr: netip.MustParseAddr("10.0.0.1")}))
	if err := client.RegisterHost(t.Context(), fleet.Host{Name: "h1", Addr: netip.MustParseAddr("10.0.0.2")}); !ledger.Denied(err) {
		t.Errorf("a host wrote another's record through a controller, with error %v", err)
	}
	if d.Check() == nil {
		t.Error("a host that depends on a relay counts as healthy")
	}

	repaired.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Do(t, wait.Until(ctx, d.Check))
	must.Get(client.Incarnation(ctx))
}

// The one member that the host reaches is cut off from the others: it takes connections, and serves nothing.
func TestAHostThatReachesOnlyACutOffMemberUsesARelay(t *testing.T) {
	store := storetest.Start(t)
	relay := startRelay(t, store)
	d := NewDialer(store.Identity(pki.Host, "h0"), slog.New(slog.DiscardHandler))
	d.direct = func(_ context.Context, _, address string) (net.Conn, error) {
		if address != "cut-off" {
			return nil, errors.New("the path is cut")
		}
		conn, _ := net.Pipe()
		return conn, nil
	}
	defer must.Get(d.Dial(t.Context(), "tcp", "cut-off")).Close()
	d.HeardFrom(relay.Peer, relay.addr.Addr())
	conn, err := d.Dial(t.Context(), "tcp", netip.AddrPortFrom(store.Addrs[0], fleet.StorePort).String())
	if err != nil && !strings.Contains(err.Error(), "nor through") {
		t.Fatalf("the host tried no relay to a member that serves: %v", err)
	}
	must.Do(t, err)
	conn.Close()
}

// Every host would otherwise turn to the controller for each member that dies.
func TestAHostThatReachesAServingMemberUsesNoRelay(t *testing.T) {
	store := storetest.Start(t)
	relay, id := startRelay(t, store), store.Identity(pki.Host, "h0")
	d := NewDialer(id, slog.New(slog.DiscardHandler))
	client := ledger.OpenOn(d, id, store.Addrs)
	defer client.Close()
	dead := netip.AddrPortFrom(storetest.Loopback(), fleet.StorePort).String()
	awaitRelay := func(want bool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must.Do(t, wait.Until(ctx, func() error {
			d.HeardFrom(relay.Peer, relay.addr.Addr())
			if _, err := d.Dial(ctx, "tcp", dead); strings.Contains(err.Error(), "nor through") != want {
				return err
			}
			return nil
		}))
	}
	awaitRelay(false)
	store.Stop()
	awaitRelay(true)
}

func TestARelayServesOnlyHostsAndLeadsOnlyToTheStore(t *testing.T) {
	store := storetest.Start(t)
	relay := startRelay(t, store)
	other := must.Get(net.Listen("tcp", netip.AddrPortFrom(storetest.Loopback(), fleet.StorePort).String()))
	defer other.Close()
	otherPort := must.Get(net.Listen("tcp", netip.AddrPortFrom(store.Addrs[0], 0).String()))
	defer otherPort.Close()
	member := netip.AddrPortFrom(store.Addrs[0], fleet.StorePort).String()
	for _, test := range []struct {
		role    pki.Role
		to      string
		allowed bool
	}{{pki.Host, member, true}, {pki.Viewer, member, false}, {pki.Host, other.Addr().String(), false}, {pki.Host, otherPort.Addr().String(), false}} {
		conn, err := NewDialer(store.Identity(test.role, "caller"), slog.Default()).dialThrough(relay, test.to)
		if (err == nil) != test.allowed {
			t.Errorf("a %s asked for %s, and got error %v", test.role, test.to, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}

func TestOneHostCannotTakeAllOfARelay(t *testing.T) {
	store := storetest.Start(t)
	relay, member := startRelay(t, store), netip.AddrPortFrom(store.Addrs[0], fleet.StorePort).String()
	greedy := NewDialer(store.Identity(pki.Host, "greedy"), slog.Default())
	greedy.direct = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("the path is cut") }
	for open := 0; ; open++ {
		conn, err := greedy.dialThrough(relay, member)
		if err != nil {
			break
		}
		defer conn.Close()
		if open > 20 {
			t.Fatalf("one host holds %d connections", open)
		}
	}
	must.Get(NewDialer(store.Identity(pki.Host, "other"), slog.Default()).dialThrough(relay, member)).Close()
}

// In a large fleet the leader polls a quiet host only once a minute, and otherwise just listens to its pulse.
func TestACallThatStaysOpenKeepsItsCallerARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDialer(nil, slog.Default())
		call, hangUp := context.WithCancel(daemon.WithCaller(t.Context(), pki.Grant{Peer: pki.Peer{Role: pki.Controller, Name: "c"}}))
		pulse := d.NoteCallers(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-call.Done() }))
		go pulse.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(call, http.MethodPost, "/", nil))
		relaysAfter := func(rest time.Duration) (relays []node) {
			time.Sleep(rest)
			d.update(func() { relays = d.choice.take("member", time.Now()) })
			return relays
		}
		if relays := relaysAfter(3 * callLifetime); len(relays) != 1 {
			t.Errorf("during the call, the relays are %v", relays)
		}
		hangUp()
		if relays := relaysAfter(2 * callLifetime); len(relays) != 0 {
			t.Errorf("long after the call, the relays are %v", relays)
		}
	})
}
