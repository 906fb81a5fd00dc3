package agent

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/forwarder"
)

// followPeers has the forwarder accept tunnelled packets from every registered
// host. The routes alone would not do: a VM that has moved to an empty host
// answers its clients a moment before they have any route that leads there.
func followPeers(ctx context.Context, store *ledger.Client, kernel *forwarder.Forwarder, log *slog.Logger) {
	peers := map[string]netip.Addr{}
	store.FollowHosts(ctx, func(u ledger.Update) {
		// A reset expels nobody. A restored store may only have forgotten a host.
		var err error
		for _, name := range u.RemovedHosts {
			if addr, known := peers[name]; known {
				err = errors.Join(err, kernel.Expel(addr))
				delete(peers, name)
			}
		}
		for _, host := range u.Hosts {
			peers[host.Name] = host.Addr
			err = errors.Join(err, kernel.Admit(host.Addr))
		}
		if err != nil {
			log.Error("cannot keep up with the fleet's hosts", "error", err)
		}
	})
}
