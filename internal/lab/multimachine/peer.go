// Package multimachine lets several computers play one scenario together.
//
// Part 0 leads, and plays the scenario just as it would alone: to it, each other
// computer is a machine.Machine, here a [Remote]. The other parts [Follow]. Their
// calls go over the computers' own network, where no fault of the scenario reaches.
//
// A part hears only the addresses that it was given, but nothing is encrypted:
// a lab is for a network that its user trusts.
package multimachine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"net/rpc/jsonrpc"
	"slices"

	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Port is where a part listens: the same number as its trunks', but for TCP.
const Port = topology.TrunkPort

// Resolve turns the machines' names or addresses into distinct IPv4 addresses.
func Resolve(ctx context.Context, names []string) ([]netip.Addr, error) {
	if len(names) > topology.MaxParts {
		return nil, fmt.Errorf("%d peers are too many; the most is %d", len(names), topology.MaxParts)
	}
	var addrs []netip.Addr
	for _, name := range names {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, fmt.Errorf("find peer %q: %w (give an IPv4 address or a host's name, without a port)", name, err)
		}
		addr := found[0].Unmap()
		if slices.Contains(addrs, addr) {
			return nil, fmt.Errorf("two peers are at %s; each part needs an address of its own", addr)
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

// Serve answers the other parts' calls to the exported methods of service, which
// have the form that net/rpc wants. It calls hungUp whenever a caller has gone.
func Serve(p topology.Parts, service any, hungUp func(part int)) error {
	server := rpc.NewServer()
	if err := errors.Join(server.RegisterName("Part", service), server.Register(Clock{})); err != nil {
		return err
	}
	var listener *net.TCPListener
	err := p.Outside.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.Addrs[p.Self], Port)))
		return err
	})
	if err != nil {
		return fmt.Errorf("listen as part %d: %w (that part's entry in --peers must be an address of this machine)", p.Self, err)
	}
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			caller := slices.Index(p.Addrs, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
			if caller < 0 {
				conn.Close()
				continue
			}
			go func() {
				server.ServeCodec(jsonrpc.NewServerCodec(watched{conn, func() { hungUp(caller) }}))
				conn.Close()
			}()
		}
	}()
	return nil
}

// A watched connection tells of its end at once. The server would first wait
// for the calls in progress, which may be waiting for that very caller.
type watched struct {
	net.Conn
	ended func()
}

func (w watched) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if err != nil {
		w.ended()
	}
	return n, err
}

// A Peer is another part. It is safe for concurrent use.
type Peer struct {
	Part   int
	addr   netip.Addr
	client *rpc.Client
	events chan trace.Event
}

// Dial waits for a part to be started, until ctx ends.
func Dial(ctx context.Context, p topology.Parts, part int) (*Peer, error) {
	peer := &Peer{Part: part, addr: p.Addrs[part], events: make(chan trace.Event, maxQueuedEvents)}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: p.Addrs[p.Self].AsSlice()}, Timeout: dialTimeout}
	for {
		err := p.Outside.Do(func() error {
			conn, err := dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(peer.addr, Port).String())
			if err == nil {
				peer.client = jsonrpc.NewClient(conn)
			}
			return err
		})
		if err == nil {
			return peer, nil
		}
		if !wait.For(ctx, redialInterval) {
			return nil, fmt.Errorf("reach %s: %w (start it with --part %d and the same --peers)", peer, err, part)
		}
	}
}

func (p *Peer) String() string { return fmt.Sprintf("part %d at %s", p.Part, p.addr) }

// Call calls a method of the peer's service. Reply may be nil.
func (p *Peer) Call(method string, args, reply any) error {
	return p.call("Part."+method, args, reply)
}

func (p *Peer) call(method string, args, reply any) error {
	err := p.client.Call(method, args, reply)
	if _, answered := errors.AsType[rpc.ServerError](err); err != nil && !answered {
		return fmt.Errorf("%s has gone: %w (the output on its machine says why)", p, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", p, err)
	}
	return nil
}
