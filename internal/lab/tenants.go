package lab

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// createVMs boots the scenario's VMs and the control, and returns their records.
func (l *lab) createVMs(ctx context.Context) ([]fleet.VM, error) {
	var request ferryv1.CreateVMsRequest
	var memory fleet.Bytes
	for _, vm := range l.Scenario.VMs() {
		request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(l.specOf(vm)), At: vm.Host})
		memory += vm.Group.Memory
	}
	l.progress.say("booting %s with %v of memory", show.Count(len(request.Vms), "VM"), memory)
	if l.controlAt != "" {
		control := fleet.Spec{Name: controlVM, Tenant: "lab", Memory: controlMemory, Policy: fleet.DefaultPolicy}
		request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(control), At: l.controlAt})
	}
	if len(request.Vms) == 0 {
		return nil, nil
	}

	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	if _, err := l.api.CreateVMs(ctx, &request); err != nil {
		return nil, fmt.Errorf("boot the VMs: %w", err)
	}
	if l.controlAt == controlHost { // it has no room anyway, but refusals would name it
		if _, err := l.api.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: []string{controlHost}, Cordoned: new(true)}); err != nil {
			return nil, err
		}
	}
	vms := make([]fleet.VM, len(request.Vms))
	for i, vm := range request.Vms {
		entry, err := l.ledger.VM(ctx, vm.Spec.Name)
		if err != nil {
			return nil, err
		}
		vms[i] = entry.VM
	}
	return vms, nil
}

func (l *lab) specOf(vm scenario.VM) fleet.Spec {
	own := fnv.New64a()
	fmt.Fprint(own, l.Scenario.Seed, vm.Name)
	g := vm.Group
	spec := fleet.Spec{
		Name: vm.Name, Group: g.Name, Tenant: g.Tenant, Memory: g.Memory, Policy: g.Policy, Hypervisor: g.Hypervisor,
		Workload: fleet.Workload{Seed: own.Sum64(), Fill: g.Fill, Dirty: g.Dirty},
	}
	if g.Hypervisor == fleet.QEMU {
		spec.Guest = l.image.Guest(vm.Name, spec.Workload)
		spec.Guest.Disk = diskOf(vm)
	}
	return spec
}

// A port is a namespace on a tenant's network at a host, for a client or for
// any program. To Ferry it is an external VM.
type port struct {
	spec fleet.Spec
	host *machine
	ns   *topology.Namespace // nil on every part but its host's

	probes []traffic.Target // the VMs that a prober asks from here
}

// ports numbers the ports, which take their addresses from the top of the
// tenants' range.
type ports struct{ opened atomic.Uint32 }

func (p *ports) next(tenant string) fleet.Spec {
	n := uint16(p.opened.Add(1))
	high, low := byte(n>>8), byte(n)
	return fleet.Spec{
		Name: fmt.Sprint("lab-port-", n), Tenant: tenant, Hypervisor: fleet.External, Interface: fmt.Sprint("port", n),
		NIC: fleet.NIC{MAC: fleet.MAC{0x02, 0x1a, 0xb0, 0, high, low}, IP: netip.AddrFrom4([4]byte{100, 126, high, low})},
	}
}

func (l *lab) openPort(ctx context.Context, tenant, host string) (*port, error) {
	p := &port{spec: l.ports.next(tenant), host: l.machines[host]}
	if p.host == nil || !p.host.isHost() {
		return nil, fmt.Errorf("this lab has no host %s; it has %s", host, show.Names(names(l.hosts)))
	}
	if err := p.host.plug(p); err != nil {
		return nil, err
	}
	vni, err := l.announce(ctx, p)
	if err != nil {
		p.host.unplug(p)
		return nil, fmt.Errorf("join tenant %s at %s: %w", tenant, host, err)
	}
	p.host.mu.Lock()
	defer p.host.mu.Unlock()
	p.spec.VNI = vni
	return p, nil
}

func (l *lab) announce(ctx context.Context, p *port) (vni uint32, err error) {
	made, err := l.api.CreateVMs(ctx, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: ferryv1.SpecOf(p.spec), At: p.host.Name}}})
	if err != nil {
		return 0, err
	}
	return made.Vms[0].Spec.Vni, nil
}

// keepPortsRegistered tells each new incarnation of the store of the ports that no
// agent will: those of a host that has lost power meanwhile.
func (l *lab) keepPortsRegistered(ctx context.Context, ports []*port) {
	for known, err := l.ledger.NextIncarnation(ctx, ""); err == nil; {
		if known, err = l.ledger.NextIncarnation(ctx, known); err == nil {
			for _, p := range ports {
				go l.restorePort(ctx, p)
			}
		}
	}
}

// restorePort announces a port again if both the store and its host have
// forgotten it. Its agent is given time to claim it first.
func (l *lab) restorePort(ctx context.Context, p *port) {
	wait.For(ctx, 2*time.Second)
	await(ctx, func() error {
		entry, err := l.ledger.VM(ctx, p.spec.Name)
		if err == nil && !entry.Exists {
			_, err = l.announce(ctx, p)
		}
		return err
	})
}

func (l *lab) closePort(ctx context.Context, p *port) error {
	_, err := l.api.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{p.spec.Name}})
	return cmp.Or(err, p.host.unplug(p))
}

func (m *machine) plug(p *port) (err error) {
	if m.away() {
		return m.ask("Plug", Order{Port: p.spec}, nil)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.ns, err = topology.Plug(m.ns, p.spec.Interface, p.spec.NIC); err == nil {
		m.ports = append(m.ports, p)
	}
	return err
}

func (m *machine) unplug(p *port) error {
	if m.away() {
		return nil // it is a client's, and goes with the run
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ports = slices.DeleteFunc(m.ports, func(other *port) bool { return other == p })
	return p.ns.Close()
}

// port finds one that plug has made.
func (m *machine) port(name string) *port {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ports[slices.IndexFunc(m.ports, func(p *port) bool { return p.spec.Name == name })]
}
