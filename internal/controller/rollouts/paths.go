package rollouts

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// tryPaths finds out whether moves and tenants' packets pass between each host and another, both ways. It
// says what fails, by host. The other host is drawn anew each time, so that its own faults count against nobody for long.
func (r *Roller) tryPaths(ctx context.Context, rack string, hosts []string) map[string]string {
	var peers []string
	for h := range r.Fleet.AllHosts() {
		if h.Report.Answered() && h.Memory > 0 && !h.Cordoned && !h.Named(rack) {
			peers = append(peers, h.Name)
		}
	}
	var mu sync.Mutex
	troubles := map[string]string{}
	wait.Do(hosts, func(name string) {
		var trouble string
		if host, _ := r.Fleet.Host(name); len(peers) > 0 {
			peer, _ := r.Fleet.Host(peers[rand.IntN(len(peers))])
			if err := r.tryPathsBetween(ctx, host, peer); err != nil {
				trouble = err.Error()
			}
		}
		mu.Lock()
		defer mu.Unlock()
		troubles[name] = trouble
	})
	return troubles
}

// tryPathsBetween fails in words that follow the host's name.
func (r *Roller) tryPathsBetween(ctx context.Context, host, peer inventory.Host) error {
	ctx, cancel := context.WithTimeout(ctx, pathsTimeout)
	defer cancel()
	try := func(from, to inventory.Host) (*agentv1.TryPathsResponse, error) {
		answer, err := r.Fleet.AgentOf(from.Name).TryPaths(ctx, connect.NewRequest(&agentv1.TryPathsRequest{To: to.Name, Addr: to.Addr.String()}))
		if err != nil {
			return nil, fmt.Errorf("has failed a trial of its paths to and from %s: %s", peer.Name, outcome.MessageOf(err))
		}
		return answer.Msg, nil
	}
	for _, ends := range [][2]inventory.Host{{peer, host}, {host, peer}} {
		from, to := ends[0], ends[1]
		before, errBefore := try(to, inventory.Host{})
		sent, errSend := try(from, to)
		wait.For(ctx, frameTravelTime)
		after, errAfter := try(to, inventory.Host{})
		if err := cmp.Or(errBefore, errSend, errAfter); err != nil {
			return err
		}
		if sent.HasTunnel && after.HasTunnel && after.Dropped <= before.Dropped {
			return fmt.Errorf("has failed a trial of its paths: %s gets no VXLAN packets from %s", to.Name, from.Name)
		}
	}
	return nil
}
