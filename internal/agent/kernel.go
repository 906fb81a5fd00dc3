package agent

import (
	"iter"
	"net/netip"
	"os"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/push"
)

// A Kernel forwards the packets of a host's VMs. forwarder.Forwarder describes the methods.
type Kernel interface {
	localvm.Network
	AttachDomain(ifindex int, nic fleet.NIC, handOver func() error) (localvm.Port, error)

	Counters() (map[string]uint64, error)
	AllRoutes() (iter.Seq[location.Route], error)
	SetPushKey(push.Key) error
	Push(to netip.Addr, payloads [][]byte) error
	LinkMTU() uint32
	CheckPorts([]fleet.NIC) error
}

// A Platform is what an agent runs on: a real host, or one of the thousands that a lab can model.
type Platform struct {
	OpenKernel  func(endpoint.Config) (Kernel, *endpoint.Endpoint, error)
	Accelerator fleet.Accelerator
	DomainsOnly bool // see fleet.Host

	// The rest are nil on a real host. Modelled hosts share a network stack, so each must
	// connect from its own address, and no probe could measure their paths.
	Keepers  localvm.ModelledKeepers
	Dial     daemon.Dial
	PathRate func(to string) fleet.Rate
}

// openKernel takes over the host's forwarder in the state in which the previous agent left it. It
// also returns the endpoint that installs routes in the kernel.
func openKernel(config endpoint.Config) (Kernel, *endpoint.Endpoint, error) {
	kernel, err := forwarder.Open(config.Addr)
	if err != nil {
		return nil, nil, err
	}
	config.Hosts, config.Rights = kernel, kernel
	routes, err := endpoint.New(config, kernel)
	return realKernel{kernel}, routes, err
}

// realKernel is the forwarder as a Kernel.
type realKernel struct{ *forwarder.Forwarder }

func (k realKernel) NewTAP(nic fleet.NIC) (localvm.Port, *os.File, error) {
	return k.Forwarder.NewTAP(nic)
}

func (k realKernel) Adopt(nic fleet.NIC, tap *os.File) (localvm.Port, error) {
	return k.Forwarder.Adopt(nic, tap)
}

func (k realKernel) Attach(ifname string, nic fleet.NIC) (localvm.Port, error) {
	return k.Forwarder.Attach(ifname, nic)
}

func (k realKernel) AttachDomain(ifindex int, nic fleet.NIC, handOver func() error) (localvm.Port, error) {
	return k.AttachForeignTAP(ifindex, nic, handOver)
}

func (k realKernel) AllRoutes() (iter.Seq[location.Route], error) {
	routes, err := k.Routes()
	return slices.Values(routes), err
}
