package reflector

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// listen serves the sessions of one port until ctx ends.
func (r *Reflector) listen(ctx context.Context, port uint16, secure *tls.Config, keys map[netip.Addr]string) error {
	listener, err := session.Listen(ctx, netip.AddrPortFrom(r.config.Addr, port), keys)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	var peers sync.WaitGroup
	defer peers.Wait()
	for ctx.Err() == nil {
		conn, err := listener.AcceptTCP()
		if err != nil {
			if wait.For(ctx, retryInterval) {
				r.config.Log.Error("cannot accept a session; a reflector needs an open file for each endpoint", "error", err)
			}
			continue
		}
		peers.Go(func() {
			s, err := session.Accept(ctx, evpn.Speaker{ID: r.config.Addr, Ferry: true}, conn, secure, r.admit)
			if err != nil {
				r.metrics.refused.Inc()
				r.config.Log.Debug("no session", "from", conn.RemoteAddr(), "error", err)
				return
			}
			r.serve(s)
		})
	}
	return nil
}

// admit lets in reflectors, and registered hosts that have proved who they are.
func (r *Reflector) admit(s *session.Session) error {
	select {
	case <-r.caughtUp:
	case <-s.Done():
		return s.Err()
	}
	for late := time.After(registrationWait); ; {
		r.mu.Lock()
		err, listed := r.checkRegistered(s), r.hostsListed.Next()
		r.mu.Unlock()
		if err == nil || s.Peer.Role != pki.Host {
			return err
		}
		select {
		case <-listed:
		case <-late:
			return err
		}
	}
}

// checkRegistered needs r.mu.
func (r *Reflector) checkRegistered(s *session.Session) error {
	switch {
	case s.Peer.Role == pki.Reflector:
		return nil
	case s.Peer.Role == pki.Host && r.registry.hosts[s.Peer.Name] == s.Addr:
		return nil
	case s.Peer != pki.Peer{}:
		return evpn.Rejected("%s is not a host that is registered at %s", s.Peer, s.Addr)
	case r.config.Keys[s.Addr] == "":
		return evpn.Rejected("%s has no key in the reflector's --peer-keys", s.Addr)
	case !r.registry.hosts.Registered(s.Addr):
		return evpn.Rejected("%s is not registered; run: ferry host add NAME --addr %[1]s", s.Addr)
	}
	return nil
}

// sendKnocks asks the peers that have been cut off to open new sessions, and sends routes past
// the sessions that are held up, until ctx ends.
func (r *Reflector) sendKnocks(ctx context.Context) error {
	socket, err := (&net.ListenConfig{Control: dscp.Mark}).ListenPacket(ctx, "udp4", netip.AddrPortFrom(r.config.Addr, 0).String())
	if err != nil {
		return fmt.Errorf("open a socket for knocks: %w", err)
	}
	defer socket.Close()
	conn := socket.(*net.UDPConn)
	r.announce(ctx, conn)
	for tick := time.Tick(session.KnockEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		peers := slices.DeleteFunc(r.allPeers(), func(p *peer) bool { return !p.Speaker.Ferry })
		cut := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !p.SeemsCut() })
		isBehind := r.egress.isBehind()
		if !isBehind {
			for _, p := range peers {
				p.bypassIfHeldUp(conn)
			}
		}
		// A queue holds up many peers, and new sessions would only add to it.
		if !isBehind || len(cut) <= max(len(peers)/peersPerCutPeer, 1) {
			for _, p := range cut {
				p.Knock(conn, fleet.RoutePort)
			}
		}
	}
}

// bypassIfHeldUp sends in datagrams the part of the log that has waited in the peer's session since the last call.
func (p *peer) bypassIfHeldUp(via *net.UDPConn) {
	sent := p.sent.Load()
	if p.left == sent || p.Peer.Role != pki.Host || !p.caughtUp.Load() {
		p.left = sent
		return
	}
	switch heldUp, clear := p.IsHeldUp(); {
	case clear:
		p.left = sent
	case heldUp:
		var updates []byte
		updates, p.left = nextBypass(p.r.log.Load(), p.left, sent)
		for len(updates) > 0 {
			_, first, _ := evpn.Next(updates)
			some := evpn.Cut(updates, max(bypassSize, first))
			p.Bypass(via, fleet.RoutePort, some)
			updates = updates[len(some):]
		}
	}
}

// nextBypass returns as many of the updates between two places as may be sent at once, and the place of the rest.
func nextBypass(log *updateLog, from, to uint64) (updates []byte, rest uint64) {
	messages, kept := log.between(from, to)
	if !kept {
		return nil, to
	}
	messages = evpn.Cut(messages, maxBypass)
	return updatesIn(messages), from + uint64(len(messages))
}

// updatesIn leaves the probes out of a part of the log.
func updatesIn(messages []byte) (updates []byte) {
	for m, size, _ := evpn.Next(messages); size > 0; m, size, _ = evpn.Next(messages) {
		if m.Type == evpn.Update {
			updates = append(updates, messages[:size]...)
		}
		messages = messages[size:]
	}
	return updates
}

// announce tells every host that the reflector has started. It reads the hosts
// apart, so that they shake hands while the mirror is still reading the VMs.
func (r *Reflector) announce(ctx context.Context, via *net.UDPConn) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	r.config.Ledger.FollowHosts(ctx, func(u ledger.Update) {
		defer done()
		for _, host := range u.Hosts {
			if !host.ThirdParty {
				session.Announce(via, netip.AddrPortFrom(host.Addr, fleet.RoutePort))
			}
		}
	})
}
