package forwarder

import (
	"errors"
	"net"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/fleet"
)

// describe tells the kernel of the port's addresses and network, which never change.
func (p *Port) describe() error {
	k := &p.f.kernel
	err := errors.Join(k.Networks.Put(p.ifindex, networkOf(p.nic)), k.RequestsSpent.Put(p.ifindex, uint64(0)))
	p.f.connected.Store(p.ifindex, p)
	return errors.Join(err,
		putOrRemove(k.Guests6, p.ifindex, kernelIp6{Bytes: p.nic.IP6.As16()}, p.nic.IP6.IsValid()),
		putOrRemove(k.Routers, p.ifindex, uint8(1), p.nic.Router),
	)
}

// putOrRemove leaves a port no right of an earlier VM, whose port on the same interface was never closed.
func putOrRemove(table *ebpf.Map, ifindex uint32, value any, wanted bool) error {
	if wanted {
		return table.Put(ifindex, value)
	}
	return remove(table, ifindex)
}

// forget undoes describe, setGuest and Allow.
func (p *Port) forget() (err error) {
	p.f.connected.CompareAndDelete(p.ifindex, p)
	k := &p.f.kernel
	for _, table := range []*ebpf.Map{k.Guests, k.Guests6, k.Networks, k.RequestsSpent, k.Routers, k.CameFrom, k.Given} {
		err = errors.Join(err, remove(table, p.ifindex))
	}
	return errors.Join(err, p.Allow(""))
}

func networkOf(nic fleet.NIC) kernelNetwork {
	n := nic.Network.OrDefault()
	return kernelNetwork{
		Subnet:     n.Subnet.Addr().As4(),
		Mask:       [4]byte(net.CIDRMask(n.Subnet.Bits(), 32)),
		DhcpServer: n.DHCPServer().As4(),
		Gateway6:   kernelIp6{Bytes: n.Gateway6.As16()},
	}
}
