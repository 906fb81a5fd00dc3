package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/network/hedge"
	"github.com/tallowmere/ferry/internal/pki"
)

// Protocol is the version of all that Ferry's nodes say to each other. It rises
// only when a change would make an older node misunderstand a newer one.
const Protocol = "4"

// AcceptedProtocols are those that a node understands. A fleet is upgraded one machine at a time,
// so the protocol takes two releases to rise: the first accepts the new number, and the second
// speaks it and still accepts the old one. test/released holds each release to that.
var AcceptedProtocols = []string{Protocol}

const protocolHeader = "Ferry-Protocol"

// HostHint is a name that a host adds to the protocols in its TLS hello. It lets a
// server pace thousands of hosts before it has checked any certificate. It proves nothing.
const HostHint = "ferry-host"

const (
	// A connection that has been quiet for pingAfter is pinged, and closed if
	// it stays quiet for pingTimeout. TCP alone would take minutes to notice a
	// power loss, and after a long cut would wait as long again to resend.
	pingAfter   = 2 * time.Second
	pingTimeout = 3 * time.Second

	// A connection that takes connectEvery gets a rival from another port. That is a guess.
	connectEvery = 500 * time.Millisecond

	dialTimeout      = 2 * time.Second
	handshakeTimeout = 10 * time.Second

	// maxStreams lets one connection carry a call for each VM of a rack (1,200).
	maxStreams = 4096

	// These two bound the memory that one host can make a server hold. An agent needs
	// one connection to each server, but some may be left over from before a cut.
	maxHeaderBytes     = 32 << 10
	maxHostConnections = 32
)

type callerKey struct{}

// Caller says who made the call that a handler is answering.
func Caller(ctx context.Context) pki.Peer { return CallerGrant(ctx).Peer }

// CallerGrant is all that the caller's certificate says.
func CallerGrant(ctx context.Context) pki.Grant {
	grant, _ := ctx.Value(callerKey{}).(pki.Grant)
	return grant
}

// WithCaller returns the context of a call that the holder of a certificate has made.
func WithCaller(ctx context.Context, caller pki.Grant) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// Require returns a Connect error unless the caller has one of the roles.
func Require(ctx context.Context, roles ...pki.Role) error {
	if caller := Caller(ctx); !slices.Contains(roles, caller.Role) {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s may not do this; it takes a certificate with a role among %v", caller, roles))
	}
	return nil
}

// Only turns away callers that have none of the roles.
func Only(handler http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := Require(r.Context(), roles...); err != nil {
			connect.NewErrorWriter().Write(w, r, err)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// Serve answers calls from the cluster's certificate holders until ctx ends,
// and then returns nil.
func Serve(ctx context.Context, listener net.Listener, id *pki.Identity, handler http.Handler) error {
	return ServeTLS(ctx, listener, id, id.ServerTLS(), handler)
}

// ServeTLS is Serve with its own terms for a handshake.
func ServeTLS(ctx context.Context, listener net.Listener, id *pki.Identity, config *tls.Config, handler http.Handler) error {
	config.VerifyConnection = nil // admit turns a revoked caller away, and can tell it why
	evict, limit := evictRevoked(id), limitConnections()
	server := &http.Server{
		Handler:   admit(id, handler),
		TLSConfig: config,
		ConnState: func(conn net.Conn, state http.ConnState) {
			evict(conn, state)
			limit(conn, state)
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: handshakeTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams, SendPingTimeout: 2 * pingAfter, PingTimeout: pingTimeout},
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ServeTLS(listener, "", ""); ctx.Err() == nil {
		return err
	}
	return nil
}

// evictRevoked closes a connection, with any streams on it, when its caller's
// certificate is revoked.
func evictRevoked(id *pki.Identity) func(net.Conn, http.ConnState) {
	var watched sync.Map // of net.Conn to the function that ends its watch
	return func(conn net.Conn, state http.ConnState) {
		stop, ok := watched.Load(conn)
		switch {
		case !ok && state == http.StateActive:
			ctx, stop := context.WithCancel(context.Background())
			watched.Store(conn, stop)
			caller := conn.(*tls.Conn).ConnectionState()
			trusted := id.Trusts(caller) == nil // or admit lets no stream begin
			go func() {
				if trusted && id.AwaitRevocation(ctx, caller) != nil {
					conn.Close()
				}
			}()
		case ok && state == http.StateClosed:
			stop.(context.CancelFunc)()
			watched.Delete(conn)
		}
	}
}

// limitConnections closes a host's oldest connection when it has too many.
func limitConnections() func(net.Conn, http.ConnState) {
	var (
		mu     sync.Mutex
		hostOf = map[net.Conn]string{}
		open   = map[string][]net.Conn{} // by host, oldest first
	)
	return func(conn net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		host, known := hostOf[conn]
		switch {
		case !known && state == http.StateActive:
			caller := pki.GrantOf(conn.(*tls.Conn).ConnectionState())
			if caller.Role != pki.Host {
				return
			}
			hostOf[conn] = caller.Name
			conns := append(open[caller.Name], conn)
			if len(conns) > maxHostConnections {
				conns[0].(*tls.Conn).NetConn().Close()
				conns = conns[1:]
			}
			open[caller.Name] = conns
		case known && state == http.StateClosed:
			delete(hostOf, conn)
			open[host] = slices.DeleteFunc(open[host], func(other net.Conn) bool { return other == conn })
		}
	}
}

// admit notes who is calling, and refuses a revoked certificate and another
// protocol version. A caller that states no version, such as curl, is taken to
// know what it is doing.
func admit(id *pki.Identity, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if theirs := r.Header.Get(protocolHeader); theirs != "" && !slices.Contains(AcceptedProtocols, theirs) {
			err := fmt.Errorf("the caller speaks protocol %s and this node speaks %s; compare `ferry version` on both, and upgrade the older", theirs, Protocol)
			connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, err))
			return
		}
		if err := id.Trusts(*r.TLS); err != nil {
			connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		handler.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), pki.GrantOf(*r.TLS))))
	})
}

// URL is the base URL of the server at a node's port.
func URL(addr netip.Addr, port uint16) string {
	return "https://" + netip.AddrPortFrom(addr, port).String()
}

// A Dial opens a TCP connection, as net.Dialer.DialContext does.
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// Client calls servers of that role and, unless it is empty, name.
func Client(id *pki.Identity, role pki.Role, name string) *http.Client {
	return ClientVia(nil, id, role, name)
}

// ClientVia is Client with its own way to connect, such as from another network
// namespace. A nil dial is the ordinary way.
func ClientVia(dial Dial, id *pki.Identity, role pki.Role, name string) *http.Client {
	config := id.ClientTLS(role, name)
	if id.Role == pki.Host {
		config.NextProtos = []string{HostHint}
	}
	return newClient(dial, config, id.AwaitRevocation)
}

// ClientTLS is ClientVia with its own terms for a handshake.
func ClientTLS(dial Dial, config *tls.Config) *http.Client {
	return newClient(dial, config, func(context.Context, tls.ConnectionState) error { return nil })
}

func newClient(dial Dial, config *tls.Config, awaitRevocation func(context.Context, tls.ConnectionState) error) *http.Client {
	if dial == nil {
		dialer := net.Dialer{Timeout: dialTimeout, Control: dscp.Mark}
		dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return hedge.Dial(ctx, connectEvery, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, network, address) })
		}
	}
	config = config.Clone()
	config.NextProtos = append([]string{"h2"}, config.NextProtos...)
	return &http.Client{Transport: versioned{&http.Transport{
		DialTLSContext:     DialTLS(dial, config, awaitRevocation),
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		MaxConnsPerHost:    1, // or a burst of first calls would each shake hands
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}}}
}

// DialTLS adds a handshake to dial. It closes each connection on which awaitRevocation
// returns an error. A server that has been broken into would not hang up by itself.
func DialTLS(dial Dial, config *tls.Config, awaitRevocation func(context.Context, tls.ConnectionState) error) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		open, closed := context.WithCancel(context.Background())
		conn := tls.Client(watchedSocket{socket, closed}, config)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := conn.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		go func() {
			if awaitRevocation(open, conn.ConnectionState()) != nil {
				socket.Close()
			}
		}()
		return conn, nil
	}
}

// A watchedSocket calls closed when it is closed.
type watchedSocket struct {
	net.Conn
	closed func()
}

func (s watchedSocket) Close() error {
	s.closed()
	return s.Conn.Close()
}

// versioned states the protocol version on every call.
type versioned struct{ *http.Transport }

func (v versioned) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(protocolHeader, Protocol)
	return v.Transport.RoundTrip(r)
}
