// Package forwarder carries tenants' frames between VMs, in the kernel.
//
//	VM ── port ── from_vm ──┬── another port here
//	                        └── VXLAN ══► from_tunnel ──┬── port ── VM
//	                                                    └── VXLAN ══► (redirect)
//
// A frame goes to the local Port that delivers for its address if there is one,
// and otherwise to the host that its route names. So a host that a VM has left
// redirects, up to a hop limit. Tenants are isolated, a VM can send only as
// itself, ARP and neighbour discovery are answered from the routes, DHCP goes to
// the agent, and every drop has a counter. A broadcast or multicast becomes one
// frame for each VM of the tenant (flood.h). A checksum that a guest has left open
// is written before any check (checksums.go), and a frame may be cut into segments only
// in ways that keep what was checked (sizes.h). Nothing else on the host can send VXLAN in its name
// (firewall.go), and what other hosts say of who has an address is checked again (claims.h).
//
// The programs and their tables belong to the tunnel device, not to a process:
// forwarding carries on without the agent, and Open takes it over as it is.
// Which route is true, and when a port is to deliver, is for the caller to say.
package forwarder

//go:generate go tool bpf2go -target bpfel -output-stem forward -type counter -type mac -type right_kind kernel forward.c -- -Wall -Werror -I/usr/include/x86_64-linux-gnu
//go:generate sh -c "sha256sum forward.c *.h forward_bpfel.go forward_bpfel.o >forward.sha256"

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

const (
	tunnelName = "ferry0"
	filterName = "ferry"
	vxlanPort  = 4789 // RFC 7348
)

// A Forwarder controls the forwarding of one host. It is safe for concurrent use.
type Forwarder struct {
	Table
	self   netip.Addr
	kernel kernelObjects
	links  *netlink.Handle
	tunnel netlink.Link

	firewall *firewall

	mending     sync.Mutex  // lets one caller at a time mend the tunnel or the firewall
	needsTunnel atomic.Bool // see tunnel.go
	fitness     atomic.Pointer[fitness]

	rights      []location.Right // as SetRights last set them
	knowsRights bool             // the kernel has those, and no others

	packets   *os.File // a socket that sends frames to guests
	connected sync.Map // of each port's interface index to its *Port

	routing      sync.Mutex // makes a route and its address change together
	lastAdmitted netip.Addr // the host of the last route installed; routing guards it

	displaced map[tenantAddr][]fleet.MAC // see bind; routing guards it

	listing sync.Mutex             // makes a port wait while its tenant's members are being listed
	tenants map[uint32]*memberList // by VNI; routing guards it

	allowing sync.Mutex // keeps the virtual IPs from changing while a port reads them

	linking         sync.Mutex // guards hasChecksumLink
	hasChecksumLink bool

	porting sync.Mutex // keeps two copies of one VM from racing for its entry

	watcher watcher
}

// Open starts forwarding for the host with that address, or takes over from an
// earlier agent without losing a frame.
func Open(addr netip.Addr) (*Forwarder, error) {
	f := &Forwarder{self: addr, displaced: map[tenantAddr][]fleet.MAC{}}
	if err := f.open(); err != nil {
		f.Close()
		return nil, fmt.Errorf("start forwarding at %s: %w (the agent needs root, and a kernel with VXLAN, cls_bpf and nf_tables)", addr, err)
	}
	return f, nil
}

func (f *Forwarder) open() (err error) {
	if !f.self.Is4() {
		return errors.New("the address is not IPv4")
	}
	if f.links, err = openLinks(); err != nil {
		return err
	}
	if f.packets, err = openPacketSocket(); err != nil {
		return err
	}
	f.watcher.watches = map[*watch]bool{}
	if f.watcher.devices, err = os.Open("/proc/thread-self/net/dev"); err != nil {
		return err
	}
	if f.tunnel, err = openTunnel(f.links, 0); err != nil {
		return err
	}
	if f.firewall, err = openFirewall(f.self); err != nil {
		return err
	}
	if err := f.load(); err != nil {
		return err
	}
	f.Table = Table{f.kernel.Routes, f.kernel.Routes6}
	if err := f.adoptMemberLists(); err != nil {
		return fmt.Errorf("take over the lists of tenants' VMs: %w", err)
	}
	if err := cmp.Or(setProgram(f.links, f.tunnel, f.kernel.FromTunnel), f.adoptDisplaced()); err != nil {
		return err
	}
	f.needsTunnel.Store(isUp(f.tunnel) || !isEmpty(f.kernel.Routes) || !isEmpty(f.kernel.Ports))
	_ = f.keepTunnel() // a host without its tunnel still takes domains on the operator's own networks
	return cmp.Or(f.firewall.install(), f.forgetVanishedPorts())
}

// load loads this version's programs around the tables already in use, if any.
func (f *Forwarder) load() error {
	tables, err := tablesOf(f.links, f.tunnel)
	if err != nil {
		return err
	}
	defer tables.close()
	spec, err := loadKernel()
	if err != nil {
		return err
	}
	return f.loadAround(tables, spec)
}

func (f *Forwarder) loadAround(tables tables, spec *ebpf.CollectionSpec) error {
	err := errors.Join(
		spec.Variables["self"].Set(hostNumber(f.self)),
		spec.Variables["tunnel"].Set(uint32(f.tunnel.Attrs().Index)),
		spec.Variables["max_mtu"].Set(uint32(fleet.MaxMTU)),
		spec.Variables["server_mac"].Set(fleet.DHCPServerMAC),
		spec.Variables["request_interval_ns"].Set(uint64(requestInterval)),
		spec.Variables["request_burst"].Set(uint64(requestBurst)),
	)
	if err != nil {
		return err
	}
	grown, err := tables.grow(spec.Maps)
	if err != nil {
		return err
	}
	known := maps.Clone(tables) // a later version of Ferry may have left others
	maps.DeleteFunc(known, func(name string, _ *ebpf.Map) bool { return spec.Maps[name] == nil })
	if err := spec.LoadAndAssign(&f.kernel, &ebpf.CollectionOptions{MapReplacements: known}); err != nil {
		return err
	}
	// The next agent finds the tables through this program, which does not use them all.
	for _, table := range reflect.ValueOf(f.kernel.kernelMaps).Fields() {
		if err := f.kernel.FromTunnel.BindMap(table.Interface().(*ebpf.Map)); err != nil {
			return err
		}
	}
	if grown {
		return f.reattachPorts()
	}
	return nil
}

// Close lets go of the forwarding, which carries on.
func (f *Forwarder) Close() error {
	if f.links != nil {
		f.links.Close()
	}
	f.packets.Close()
	f.watcher.devices.Close()
	f.firewall.close()
	return f.kernel.Close()
}

// Admit accepts VXLAN from host. All else is dropped and counted. The host of
// an installed route, and the source that a port expects, are admitted too.
func (f *Forwarder) Admit(host netip.Addr) error {
	if !host.Is4() {
		return fmt.Errorf("admit host %s: its address is not IPv4", host)
	}
	if err := f.kernel.Hosts.Update(hostNumber(host), uint8(1), ebpf.UpdateNoExist); err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
		return fmt.Errorf("admit host %s: %w", host, err)
	}
	return nil
}

// Expel undoes Admit.
func (f *Forwarder) Expel(host netip.Addr) error {
	if !host.Is4() {
		return nil
	}
	f.routing.Lock()
	defer f.routing.Unlock()
	f.lastAdmitted = netip.Addr{}
	return remove(f.kernel.Hosts, hostNumber(host))
}

func hostNumber(host netip.Addr) uint32 { return binary.BigEndian.Uint32(host.AsSlice()) }

func hostAddr(number uint32) netip.Addr {
	var addr [4]byte
	binary.BigEndian.PutUint32(addr[:], number)
	return netip.AddrFrom4(addr)
}

func isEmpty(table *ebpf.Map) bool {
	first, _ := table.NextKeyBytes(nil) // fails only if the table is closed
	return first == nil
}

// remove deletes an entry that may be gone already.
func remove(table *ebpf.Map, key any) error {
	if err := table.Delete(key); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return err
	}
	return nil
}

// allBits is ALL_BITS of tables.h, for the key of a trie.
func allBits[Key any]() uint32 { return 8 * uint32(reflect.TypeFor[Key]().Size()-4) }
