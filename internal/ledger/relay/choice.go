package relay

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/pki"
)

// A node is one that may serve as a relay.
type node struct {
	pki.Peer
	addr netip.AddrPort
}

// A choice decides which relays a host tries, when it has failed to reach a member.
//
// Most such failures are the member's own, and then every host of the fleet has them at
// once. So a host tries no relay while it reaches a member that serves. After that it tries only
// a node that has called it since, and only once for each call and member. A controller
// stops calling when it loses the store, so an outage of the store ends the tries.
type choice struct {
	direct int // members that serve, and are reached without a relay
	calls  map[node]call
}

// A call is the latest from one node.
type call struct {
	at    time.Time
	tried []string // the members for which the node has been tried since
}

func (c *choice) opened() {
	c.direct++
	clear(c.calls)
}

func (c *choice) closed() { c.direct-- }

func (c *choice) heardFrom(n node, now time.Time) {
	if c.direct > 0 {
		return
	}
	if c.calls == nil {
		c.calls = map[node]call{}
	}
	c.calls[n] = call{at: now}
}

// take returns the relays to try for a member, with the controllers first.
func (c *choice) take(member string, now time.Time) (relays []node) {
	maps.DeleteFunc(c.calls, func(_ node, last call) bool { return now.Sub(last.at) > callLifetime })
	for n, last := range c.calls {
		if !slices.Contains(last.tried, member) {
			relays, c.calls[n] = append(relays, n), call{last.at, append(last.tried, member)}
		}
	}
	slices.SortFunc(relays, func(a, b node) int { return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name)) })
	return relays
}
