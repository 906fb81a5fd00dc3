package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Node is one of the fleet's, on whichever machine.
type Node struct {
	machine.Node
	Name string

	addr netip.Addr
	fail func(error)
}

// Node returns the node of that name, or nil if no such node runs a daemon.
func (b *Testbed) Node(name string) *Node { return b.nodes[name] }

// Nodes returns the nodes of those names.
func (b *Testbed) Nodes(names ...string) []*Node {
	nodes := make([]*Node, len(names))
	for i, name := range names {
		nodes[i] = b.nodes[name]
	}
	return nodes
}

// HostNodes returns every node that runs an agent.
func (b *Testbed) HostNodes() []*Node { return b.Nodes(layout.Names(b.Hosts)...) }

// IsPowered reports whether an endpoint has power. A simulated host always has.
func (b *Testbed) IsPowered(endpoint string) bool {
	host := b.nodes[endpoint]
	return host == nil || host.Powered()
}

// Powered reports whether the node has power.
func (n *Node) Powered() bool { return n.state().Powered }

// Serving reports whether the node's daemon can run.
func (n *Node) Serving() bool { return n.state().Serving }

// state ends the lab if the node's machine has gone.
func (n *Node) state() machine.State {
	state, err := n.State()
	if err != nil {
		n.fail(err)
	}
	return state
}

// AwaitHealth returns when the daemon says that it is healthy, or else with what
// it last said.
func (n *Node) AwaitHealth(ctx context.Context) error {
	return wait.Until(ctx, func() error { return n.CheckHealth(ctx) })
}

// healthClient keeps no connections: one to a node that has since lost power would hang.
var healthClient = &http.Client{Timeout: healthTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// CheckHealth asks the daemon once, over the lab's network.
func (n *Node) CheckHealth(ctx context.Context) error {
	_, err := n.get(ctx, "healthz")
	return err
}

// ReadMetrics returns the daemon's metrics, by their names and labels as it prints them.
func (n *Node) ReadMetrics(ctx context.Context) (map[string]float64, error) {
	text, err := n.get(ctx, "metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		var name string
		var value float64
		if _, err := fmt.Sscan(line, &name, &value); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}

func (n *Node) get(ctx context.Context, page string) ([]byte, error) {
	url := fmt.Sprintf("http://%s/%s", netip.AddrPortFrom(n.addr, fleet.MetricsPort), page)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := healthClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return body, err
}
