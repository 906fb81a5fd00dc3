package machine

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// A port is a namespace on a tenant's network at a host.
type port struct {
	spec fleet.Spec
	ns   *topology.Namespace
}

func (n *node) Status(ctx context.Context) (*agentv1.StatusResponse, error) {
	n.mu.Lock()
	ns, serving := n.ns, n.serving()
	n.mu.Unlock()
	return n.askStatus(ctx, serving, ns.DialContext)
}

func (n *node) askStatus(ctx context.Context, serving bool, dial daemon.Dial) (*agentv1.StatusResponse, error) {
	asker, err := n.machine.authority.Identity(pki.Controller, "lab") // agents answer only controllers
	if err != nil {
		return nil, err
	}
	if !serving {
		return nil, fmt.Errorf("the agent of %s is not running", n.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	web := daemon.ClientVia(dial, asker, pki.Host, n.Name)
	defer web.CloseIdleConnections()
	agent := agentv1.NewAgentServiceClient(web, daemon.URL(n.Addr, fleet.AgentPort))
	answer, err := agent.Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

func (n *node) ReadResources() (held Resources, err error) {
	if held.Memories, err = n.guestMemories(); err != nil {
		return held, err
	}
	err = n.inNamespace(func() error {
		links, err := netlink.LinkList()
		held.TAPs = len(slices.DeleteFunc(links, func(link netlink.Link) bool {
			// A guest's own TAP lasts no longer than its keeper, which holds its port too.
			return link.Type() != "tuntap" || strings.HasPrefix(link.Attrs().Name, guesttap.NamePrefix)
		}))
		return err
	})
	return held, err
}

// openTable opens the routes in the host's kernel.
func (n *node) openTable() (table *forwarder.Table, err error) {
	err = n.inNamespace(func() (err error) {
		table, err = forwarder.OpenTable()
		return err
	})
	return table, err
}

func (n *node) inNamespace(do func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ns == nil {
		return fmt.Errorf("%s is powered off", n.Name)
	}
	return n.ns.Do(do)
}

func (n *node) Plug(spec fleet.Spec) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	ns, err := topology.Plug(n.ns, spec.Interface, spec.NIC)
	if err != nil {
		return err
	}
	n.ports[spec.Name] = &port{spec, ns}
	return n.plugIntoBridge(spec)
}

func (n *node) Unplug(port string) error {
	ns := n.portNamespace(port)
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.ports, port)
	return ns.Close()
}

func (n *node) portNamespace(port string) *topology.Namespace {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ports[port].ns
}

// PortPath is the path of a port's namespace, as the sandbox sees it.
func (m *Local) PortPath(host, port string) string { return m.nodes[host].portNamespace(port).Path() }

func (n *node) StartClient(port string, config traffic.Config) error {
	config.Record = n.machine.layout.Record
	return n.machine.clients.Start(config, sandbox.Self(traffic.Verb), n.portNamespace(port).Start)
}

func (n *node) AskVM(port string, vm netip.Addr) (counter uint64, err error) {
	var conn net.Conn
	err = n.portNamespace(port).Do(func() (err error) {
		conn, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(vm, service.Port)))
		return err
	})
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(vmAnswerTimeout)); err != nil {
		return 0, err
	}
	message := make([]byte, service.Size)
	service.Request{Op: service.Read}.Put(message)
	if _, err := conn.Write(message); err != nil {
		return 0, err
	}
	if _, err := conn.Read(message); err != nil {
		return 0, err
	}
	reply, err := service.ParseReply(message)
	return reply.Value, err
}
