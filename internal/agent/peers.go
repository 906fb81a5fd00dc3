package agent

import (
	"errors"
	"net/netip"

	"github.com/tallowmere/ferry/internal/ledger"
)

// followPeers has the forwarder accept tunnelled packets from every registered
// host. The routes alone would not do: a VM that has moved to an empty host
// answers its clients a moment before they have any route that leads there.
func (a *agent) followPeers() {
	peers := map[string]netip.Addr{}
	a.ledger.FollowHosts(a.ctx, func(u ledger.Update) {
		// A reset expels nobody. A restored store may only have forgotten a host.
		var err error
		for _, name := range u.RemovedHosts {
			if addr, known := peers[name]; known {
				err = errors.Join(err, a.forwarder.Expel(addr))
				delete(peers, name)
			}
		}
		for _, host := range u.Hosts {
			peers[host.Name] = host.Addr
			err = errors.Join(err, a.forwarder.Admit(host.Addr))
		}
		if err != nil {
			a.log.Error("cannot keep up with the fleet's hosts", "error", err)
		}
	})
}
