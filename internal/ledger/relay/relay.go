// Package relay lets a host that is cut off from the store reach it through another
// node: a controller, or the source of a move to that host.
//
// A relay only passes bytes. The host's TLS session still ends at the store, which
// holds the host to the usual rules, so a relay can neither read nor forge a write.
// It can delay or lose one, as any network can, and the handover allows for that.
package relay

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/pki"
)

// A host posts to pathPrefix and a member's address. The bodies of the request and of
// the response are then the two directions of a connection to that member.
const pathPrefix = "/relay/"

// Serve returns a handler that relays hosts' connections to the store's members, and
// to nowhere else. It leaves all other requests to rest.
func Serve(members []netip.Addr, rest http.Handler) http.Handler { return ServeVia(nil, members, rest) }

// ServeVia is Serve with its own way to connect. A nil dial is the ordinary way.
func ServeVia(dial daemon.Dial, members []netip.Addr, rest http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+pathPrefix+"{member}", daemon.Only(hostQuota.Limit(&server{directly(dial), members, make(chan struct{}, maxRelayed)}), pki.Host))
	mux.Handle("/", rest)
	return mux
}

type server struct {
	dial    daemon.Dial
	members []netip.Addr
	slots   chan struct{} // one is taken for each connection
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	member, _ := netip.ParseAddrPort(r.PathValue("member"))
	if !slices.Contains(s.members, member.Addr()) || member.Port() != fleet.StorePort {
		http.Error(w, "only a member of the store can be reached through a relay", http.StatusForbidden)
		return
	}
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	default:
		http.Error(w, "this node relays too many connections already", http.StatusServiceUnavailable)
		return
	}
	store, err := s.dial(r.Context(), "tcp", member.String())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer store.Close()
	defer context.AfterFunc(r.Context(), func() { store.Close() })()
	go pass(store, r.Body)

	out := flushingWriter{w}
	if _, err := out.Write(nil); err == nil { // the host is waiting for the header
		_, _ = io.Copy(out, store) // the host finds out from the connection's end
	}
}

// directly gives dial, which may be nil, the time limit of a direct path to a member.
func directly(dial daemon.Dial) daemon.Dial {
	if dial == nil {
		dial = (&net.Dialer{Control: dscp.Mark}).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return dial(ctx, network, address)
	}
}

// pass copies until either side ends, and then closes both.
func pass(to io.WriteCloser, from io.ReadCloser) {
	_, _ = io.Copy(to, from) // the user of the connection finds out from its end
	to.Close()
	from.Close()
}

// A flushingWriter sends each write at once.
type flushingWriter struct{ response http.ResponseWriter }

func (w flushingWriter) Write(b []byte) (int, error) {
	n, err := w.response.Write(b)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(w.response).Flush()
}
