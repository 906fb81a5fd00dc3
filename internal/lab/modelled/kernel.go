package modelled

import (
	"context"
	"errors"
	"iter"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/push"
)

// A kernel is a host's forwarding, from one loss of power to the next. Its routes are those in the
// table of the latest agent, since a second copy would double what the lab needs.
type kernel struct {
	installs *hostInstalls
	first    *location.Table // which the rack's hosts share; nil after a loss of power
	endpoint atomic.Pointer[endpoint.Endpoint]
	filled   atomic.Pointer[string] // see endpoint.LastingInstaller
}

// filledKernel returns a kernel that already has the routes in first, as if an earlier agent had
// installed them.
func filledKernel(first *location.Table, incarnation string, installs *hostInstalls) *kernel {
	k := &kernel{installs: installs, first: first}
	k.filled.Store(&incarnation)
	if installs.watched {
		for r := range first.All() {
			installs.add(r)
		}
	}
	return k
}

// open gives a new agent the routes that the last one left.
func (k *kernel) open(config endpoint.Config) (agent.Kernel, *endpoint.Endpoint, error) {
	if last := k.endpoint.Load(); last != nil {
		config.Table = last.Table()
	} else if k.first != nil {
		config.Table = k.first.Fork()
	}
	e, err := endpoint.New(config, installer{k})
	k.endpoint.Store(e)
	return k, e, err
}

func (k *kernel) countRoutes() int {
	if e := k.endpoint.Load(); e != nil {
		return e.Len()
	}
	return 0
}

// readingTable lets one host of a rack read its whole table at a time. A real host has a core to
// spare for that, but here forty at once would keep the rack's routes and pauses waiting.
var readingTable sync.Mutex

func (k *kernel) AllRoutes() (iter.Seq[location.Route], error) {
	return func(yield func(location.Route) bool) {
		readingTable.Lock()
		defer readingTable.Unlock()
		for route := range k.endpoint.Load().Table().All() {
			if !route.Deleted() && !yield(route) {
				return
			}
		}
	}, nil
}

// An installer is a kernel as an endpoint sees it. It has nothing to read back.
type installer struct{ *kernel }

var _ endpoint.LastingInstaller = installer{}

func (in installer) Install(r location.Route) error {
	in.installs.add(r)
	return nil
}

func (in installer) MarkFilled(incarnation string) error {
	in.filled.Store(&incarnation)
	return nil
}

func (in installer) Filled() (incarnation string, filled bool, err error) {
	if under := in.filled.Load(); under != nil {
		return *under, true, nil
	}
	return "", false, nil
}

func (installer) Routes() ([]location.Route, error)     { return nil, errors.ErrUnsupported }
func (installer) Tombstones() ([]location.Route, error) { return nil, nil }
func (installer) Forget(location.Key) error             { return nil }
func (installer) Unanswered(map[location.Key]location.Route) ([]location.Key, error) {
	return nil, nil
}

// ErrNoPackets is why nothing can be connected to a modelled host.
var ErrNoPackets = errors.New("a modelled host forwards no packets; leave out `modelled: true` to connect something to it")

func (*kernel) NewTAP(fleet.NIC) (localvm.Port, *os.File, error) { return nil, nil, ErrNoPackets }
func (*kernel) Adopt(fleet.NIC, *os.File) (localvm.Port, error)  { return nil, ErrNoPackets }
func (*kernel) Attach(string, fleet.NIC) (localvm.Port, error)   { return nil, ErrNoPackets }
func (*kernel) UnadoptedTAPs() (map[string]fleet.MAC, error)     { return nil, nil }
func (*kernel) Counters() (map[string]uint64, error)             { return nil, nil }
func (*kernel) SetPushKey(push.Key) error                        { return nil }
func (*kernel) Push(netip.Addr, [][]byte) error                  { return nil }
func (*kernel) LinkMTU() uint32                                  { return linkMTU }
func (*kernel) CheckPorts([]fleet.NIC) error                     { return nil }

func (*kernel) AttachDomain(int, fleet.NIC, func() error) (localvm.Port, error) {
	return nil, ErrNoPackets
}

// An idlePort is that of a VM which gets no packets.
type idlePort struct{}

func (idlePort) Expect(netip.Addr) error { return nil }
func (idlePort) Deliver() error          { return nil }
func (idlePort) Redirect() error         { return nil }
func (idlePort) Allow(fleet.Addrs) error { return nil }
func (idlePort) Delivered() uint64       { return 0 }
func (idlePort) InterfaceRemoved() bool  { return false }
func (idlePort) Close() error            { return nil }

func (idlePort) Watch(int) func(context.Context) fleet.Frames {
	return func(context.Context) fleet.Frames { return fleet.Frames{} }
}
