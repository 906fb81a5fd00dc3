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
	if p.nic.IP6.IsValid() {
		err = errors.Join(err, k.Guests6.Put(p.ifindex, kernelIp6{Bytes: p.nic.IP6.As16()}))
	}
	if p.nic.Router {
		err = errors.Join(err, k.Routers.Put(p.ifindex, uint8(1)))
	}
	p.f.connected.Store(p.ifindex, p)
	return err
}

// forget undoes describe, setGuest and Allow.
func (p *Port) forget() (err error) {
	p.f.connected.CompareAndDelete(p.ifindex, p)
	k := &p.f.kernel
	for _, table := range []*ebpf.Map{k.Guests, k.Guests6, k.Networks, k.RequestsSpent, k.Routers} {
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
		Subnet6:    kernelIp6{Bytes: n.Subnet6.Addr().As16()},
		Bits6:      uint32(max(n.Subnet6.Bits(), 0)),
		Gateway6:   kernelIp6{Bytes: n.Gateway6.As16()},
	}
}
