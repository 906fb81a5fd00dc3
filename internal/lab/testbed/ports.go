package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Port is a namespace on a tenant's network at a host, for a client or for any
// program. To Ferry it is an external VM.
type Port struct {
	Spec fleet.Spec
	Host *Node

	Probes []traffic.Target // the VMs that a prober asks from here, if it has one

	record fleet.VM // as the ledger first had it
}

// IsOnBridge reports whether the port is on its host's own bridge instead, and so unknown to Ferry.
func (p *Port) IsOnBridge() bool { return p.Spec.Tenant == scenario.Bridges }

// AskVM asks a VM for one answer.
func (p *Port) AskVM(vm netip.Addr) error {
	_, err := p.Host.AskVM(p.Spec.Name, vm)
	return err
}

// nextPortSpec numbers the ports, which take their addresses from the top of the
// tenants' range. The addresses count down, because Ferry gives a new VM the one after the highest.
func (b *Testbed) nextPortSpec(tenant string) fleet.Spec {
	n := uint16(b.portsOpened.Add(1))
	high, low := byte(n>>8), byte(n)
	return fleet.Spec{
		Name: fmt.Sprint("lab-port-", n), Tenant: tenant, Hypervisor: fleet.External, Interface: fmt.Sprint("port", n),
		NIC: fleet.NIC{MAC: fleet.MAC{0x02, 0x1a, 0xb0, 0, high, low}, IP: netip.AddrFrom4([4]byte{100, 126, ^high, ^low})},
	}
}

// OpenPort makes a port, and has Ferry connect it to the tenant.
func (b *Testbed) OpenPort(ctx context.Context, tenant, host string) (*Port, error) {
	if hosts := layout.Names(b.Hosts); !slices.Contains(hosts, host) {
		return nil, fmt.Errorf("this lab has no host %s; it has %s", host, show.Names(hosts))
	}
	p := &Port{Spec: b.nextPortSpec(tenant), Host: b.Node(host)}
	if p.IsOnBridge() {
		return p, p.Host.Plug(p.Spec)
	}
	network, own, err := b.networkOf(ctx, tenant)
	if err != nil {
		return nil, err
	}
	if own {
		b.choosingAddress.Lock() // until the port is registered
		defer b.choosingAddress.Unlock()
		p.Spec.NIC, err = b.freeNIC(ctx, network)
	}
	if err == nil {
		err = p.Host.Plug(p.Spec)
	}
	if err != nil {
		return nil, err
	}
	vni, err := b.registerPort(ctx, p)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("join tenant %s at %s: %w", tenant, host, err), p.Host.Unplug(p.Spec.Name))
	}
	p.Spec.VNI = vni
	return p, nil
}

func (b *Testbed) networkOf(ctx context.Context, tenant string) (network fleet.TenantNetwork, own bool, err error) {
	networks, err := b.Ledger.Networks(ctx)
	i := slices.IndexFunc(networks, func(n fleet.TenantNetwork) bool { return n.Tenant == tenant })
	if i < 0 {
		return network, false, err
	}
	return networks[i], true, nil
}

// freeNIC chooses a port's addresses, which it needs before it is registered. It takes them
// from the top of the tenant's subnet, out of the way of the VMs. The MAC follows from the
// address, because a guest may still remember the last port that had that address.
func (b *Testbed) freeNIC(ctx context.Context, network fleet.TenantNetwork) (fleet.NIC, error) {
	vms, err := b.API.ListVMs(ctx, &ferryv1.ListVMsRequest{})
	if err != nil {
		return fleet.NIC{}, err
	}
	book := address.NewBook(network)
	for _, vm := range vms.Vms {
		if spec, err := vm.Spec.Fleet(); err == nil && spec.Tenant == network.Tenant {
			spec.Network = network.Network
			book.Note(spec)
		}
	}
	for ip := network.DHCPServer().Prev(); network.Subnet.Contains(ip); ip = ip.Prev() {
		port := fleet.Spec{Name: "port", Tenant: network.Tenant}
		port.IP = ip
		port.MAC = fleet.MAC(append([]byte{0x02, 0x1a}, ip.AsSlice()...))
		if ip != network.Gateway && book.Assign(&port) == nil {
			return port.NIC, nil
		}
	}
	return fleet.NIC{}, fmt.Errorf("the subnet %s of tenant %s has no address left for a port", network.Subnet, network.Tenant)
}

// ClosePort undoes OpenPort.
func (b *Testbed) ClosePort(ctx context.Context, p *Port) error {
	if p.IsOnBridge() {
		return p.Host.Unplug(p.Spec.Name)
	}
	_, err := b.API.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{p.Spec.Name}})
	return cmp.Or(err, p.Host.Unplug(p.Spec.Name))
}

func (b *Testbed) registerPort(ctx context.Context, p *Port) (vni uint32, err error) {
	made, err := b.API.CreateVMs(ctx, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: ferryv1.SpecOf(p.Spec), At: p.Host.Name}}, WithoutBroadcast: true})
	if err != nil {
		return 0, err
	}
	return made.Vms[0].Spec.Vni, nil
}

// StartClients gives each client a port, and returns those once every client has
// had an answer from each of its VMs. It keeps them in the ledger until ctx ends.
func (b *Testbed) StartClients(ctx context.Context, clients []traffic.Config) ([]*Port, error) {
	starting, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	var mu sync.Mutex
	var ports []*Port
	start := func(config traffic.Config) error {
		p, err := b.OpenPort(starting, config.Tenant, config.Host)
		if err != nil {
			return err
		}
		entry, err := b.Ledger.VM(starting, p.Spec.Name)
		if err != nil {
			return err
		}
		p.record = entry.VM
		if config.Prober {
			p.Probes = config.Targets
		}
		mu.Lock()
		ports = append(ports, p)
		mu.Unlock()
		return p.Host.StartClient(p.Spec.Name, config)
	}
	if err := b.unlessAGuestDies(ctx, func() error { return wait.Each(clients, start) }); err != nil {
		return nil, err
	}
	go b.keepPortsRegistered(ctx, ports)
	return ports, nil
}

// keepPortsRegistered tells each new incarnation of the store of the ports that no
// agent will: those of a host that has lost power meanwhile.
func (b *Testbed) keepPortsRegistered(ctx context.Context, ports []*Port) {
	for known, err := b.Ledger.NextIncarnation(ctx, ""); err == nil; {
		if known, err = b.Ledger.NextIncarnation(ctx, known); err == nil {
			for _, p := range ports {
				go b.restorePort(ctx, p)
			}
		}
	}
}

// restorePort registers a port again if both the store and its host have forgotten
// it. It tries until the run ends, where a port that is still missing is a leak.
//
// It writes the record itself. The controller would refuse while any other host is missing,
// since it cannot know that nothing there has the port's address.
func (b *Testbed) restorePort(ctx context.Context, p *Port) {
	if p.IsOnBridge() {
		return
	}
	wait.For(ctx, portClaimDelay)
	_ = wait.Until(ctx, func() error {
		entry, err := b.Ledger.VM(ctx, p.Spec.Name)
		if err != nil || entry.Exists {
			return err
		}
		// The controller may have removed the port's old route by now, as one that no VM has.
		tombstone, err := b.Ledger.Tombstone(ctx, p.record.NIC)
		if err != nil {
			return err
		}
		records := []fleet.VM{p.record}
		records[0].Sequence += tombstone.Sequence
		records[0].Incarnation = entry.Incarnation
		if err := b.sign(records); err != nil {
			return err
		}
		return b.Ledger.Create(ctx, records...)
	})
}
