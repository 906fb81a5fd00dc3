package agent

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"

	"github.com/tallowmere/ferry/internal/ledger"
)

// A peerFilter decides which addresses may send tunnelled packets to this host.
type peerFilter interface {
	Admit(netip.Addr) error
	Expel(netip.Addr) error
}

// followPeers has the forwarder accept tunnelled packets from every registered
// host. The routes alone would not do: a VM that has moved to an empty host
// answers its clients a moment before they have any route that leads there.
func followPeers(ctx context.Context, store *ledger.Client, kernel peerFilter, log *slog.Logger) {
	p := peers{kernel: kernel, addrs: ledger.HostAddrs{}}
	store.FollowHosts(ctx, func(u ledger.Update) {
		if err := p.apply(u); err != nil {
			log.Error("cannot keep up with the fleet's hosts", "error", err)
		}
	})
}

type peers struct {
	kernel      peerFilter
	addrs       ledger.HostAddrs
	incarnation string
}

// apply expels an address only when no registered host has it any more.
func (p *peers) apply(u ledger.Update) (err error) {
	for _, addr := range p.addrs.Apply(u, u.Incarnation == p.incarnation) {
		if !p.addrs.Registered(addr) {
			err = errors.Join(err, p.kernel.Expel(addr))
		}
	}
	p.incarnation = u.Incarnation
	for _, host := range u.Hosts {
		err = errors.Join(err, p.kernel.Admit(host.Addr))
	}
	return err
}
