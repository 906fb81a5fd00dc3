package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Dialer connects one host to the store's members: directly if it can, and otherwise
// through a node that has lately called the host. It is safe for concurrent use.
type Dialer struct {
	id      *pki.Identity
	log     *slog.Logger
	direct  daemon.Dial // to a member
	toRelay daemon.Dial

	mu      sync.Mutex
	choice  choice
	members map[string]reach // by address and port
	relayed int              // connections that are open through a relay
}

// A reach is how a host stands with one member.
type reach struct {
	direct int  // connections that are open without a relay
	serves bool // a member that is cut off from the others takes connections, but does not
}

func (r reach) usable() bool { return r.direct > 0 && r.serves }

// NewDialer returns a dialer that knows of no relay yet.
func NewDialer(id *pki.Identity, log *slog.Logger) *Dialer { return NewDialerVia(nil, id, log) }

// NewDialerVia is NewDialer with its own way to connect. A nil dial is the ordinary way.
func NewDialerVia(dial daemon.Dial, id *pki.Identity, log *slog.Logger) *Dialer {
	return &Dialer{id: id, log: log, direct: directly(dial), toRelay: dial, members: map[string]reach{}}
}

// HeardFrom notes that a controller or another host has just reached this host.
func (d *Dialer) HeardFrom(peer pki.Peer, addr netip.Addr) {
	port := uint16(fleet.AgentPort)
	if peer.Role == pki.Controller {
		port = fleet.ControllerPort
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.choice.heardFrom(node{peer, netip.AddrPortFrom(addr, port)}, time.Now())
}

// NoteCallers calls HeardFrom for each request that reaches the handler, and again while it stays open.
func (d *Dialer) NoteCallers(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := daemon.CallerGrant(r.Context())
		from, _ := netip.ParseAddrPort(r.RemoteAddr)
		addr := from.Addr().Unmap()
		if len(caller.Addrs) > 0 && !slices.Contains(caller.Addrs, addr) {
			addr = caller.Addrs[0] // a machine may call from another address than it listens on
		}
		d.HeardFrom(caller.Peer, addr)
		go func() {
			for wait.For(r.Context(), callLifetime/2) {
				d.HeardFrom(caller.Peer, addr)
			}
		}()
		handler.ServeHTTP(w, r)
	})
}

// Check fails while the host depends on a relay. Moves work, but the network needs repair.
func (d *Dialer) Check() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.choice.direct == 0 && d.relayed > 0 {
		return errors.New("the host reaches the store only through another node; repair its path to the store's members")
	}
	return nil
}

// Dial is a daemon.Dial, for the addresses of the store's members.
func (d *Dialer) Dial(ctx context.Context, network, member string) (net.Conn, error) {
	conn, err := d.direct(ctx, network, member)
	if err == nil {
		d.updateMember(member, func(r *reach) { r.direct++ })
		return onClose(conn, func() { d.updateMember(member, func(r *reach) { r.direct-- }) }), nil
	}
	var relays []node
	d.update(func() { relays = d.choice.take(member, time.Now()) })
	for _, relay := range relays {
		conn, relayErr := d.dialThrough(relay, member)
		if relayErr == nil {
			d.log.Warn("this host cannot reach a member of the store, and uses a relay", "member", member, "relay", relay.Name, "error", err)
			return conn, nil
		}
		err = fmt.Errorf("%w; nor through %s: %v", err, relay.Name, relayErr)
	}
	return nil, err
}

// NoteServing implements ledger.Path.
func (d *Dialer) NoteServing(member string, serves bool) {
	d.updateMember(member, func(r *reach) { r.serves = serves })
}

func (d *Dialer) updateMember(member string, change func(*reach)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was := d.members[member]
	now := was
	change(&now)
	d.members[member] = now
	switch {
	case now.usable() && !was.usable():
		d.choice.opened()
	case was.usable() && !now.usable():
		d.choice.closed()
	}
}

func (d *Dialer) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// dialThrough returns a connection that lasts until the member can be reached directly.
func (d *Dialer) dialThrough(relay node, member string) (net.Conn, error) {
	client := daemon.ClientVia(d.toRelay, d.id, relay.Role, relay.Name)
	near, far := net.Pipe()
	open, end := context.WithCancel(context.Background())
	context.AfterFunc(open, func() { far.Close() })
	request, err := http.NewRequestWithContext(open, http.MethodPost, daemon.URL(relay.addr.Addr(), relay.addr.Port())+pathPrefix+member, far)
	if err != nil {
		end()
		return nil, err
	}
	request.Close = true // nothing else will use this connection to the relay
	timeout := time.AfterFunc(relayTimeout, end)
	response, err := client.Do(request)
	timeout.Stop()
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body.Close()
		err = fmt.Errorf("the relay answered %q", response.Status)
	}
	if err != nil {
		end()
		return nil, err
	}
	go pass(far, response.Body)
	go func() {
		defer end()
		d.awaitDirectPath(open, member)
	}()
	d.update(func() { d.relayed++ })
	return onClose(near, func() { end(); d.update(func() { d.relayed-- }) }), nil
}

// awaitDirectPath returns when the member can be reached directly, or ctx ends.
func (d *Dialer) awaitDirectPath(ctx context.Context, member string) {
	for wait.For(ctx, directRetryInterval) {
		if conn, err := d.direct(ctx, "tcp", member); err == nil {
			conn.Close()
			return
		}
	}
}

type watchedConn struct {
	net.Conn
	closed func()
}

// onClose returns conn, which now calls closed when it is first closed.
func onClose(conn net.Conn, closed func()) net.Conn { return watchedConn{conn, sync.OnceFunc(closed)} }

func (c watchedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}
