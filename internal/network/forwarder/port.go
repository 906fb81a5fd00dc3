package forwarder

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A Port connects one copy of a VM to its tenant. A new one is given no frames.
// In a move, the destination's goes through Expect to Deliver, and the source's
// from Deliver through Redirect to Close. Those take microseconds, and wait for
// nothing else on the host.
type Port struct {
	f       *Forwarder
	nic     fleet.NIC
	ifindex uint32
	name    string

	expected   atomic.Bool // from Expect until the next Watch
	redirected atomic.Bool

	handOverForeign func() error // nil unless the port is of another process's TAP

	mu       sync.Mutex
	tap      int           // the port's own descriptor, or noTAP
	sweeping chan struct{} // closed to stop the sweeper; nil if there is none

	droppedEarlier int64 // by the device before it was a port, such as the broadcasts of libvirt's bridge
}

const noTAP = -1

// NewTAP makes a TAP for nic, and its port. The file reads and writes one bare
// Ethernet frame at a time. The TAP lasts until the port and every copy of the
// file are closed.
func (f *Forwarder) NewTAP(nic fleet.NIC) (*Port, *os.File, error) {
	if err := f.CheckPorts([]fleet.NIC{nic}); err != nil {
		return nil, nil, err
	}
	frames := max(tapFrames*usualMTU/max(nic.Network.OrDefault().MTU, usualMTU), leastTAPFrames)
	tap, link, err := newTAP(f.links, frames)
	if err != nil {
		return nil, nil, fmt.Errorf("make a TAP for %s: %w (the agent needs root)", nic.MAC, err)
	}
	port, err := f.connect(nic, link, tap)
	if err != nil {
		tap.Close()
		return nil, nil, err
	}
	return port, tap, nil
}

// Adopt returns the port of a TAP that an earlier agent made. It goes on
// getting the frames that it was getting. The caller keeps tap.
func (f *Forwarder) Adopt(nic fleet.NIC, tap *os.File) (*Port, error) {
	var link netlink.Link
	err := withFD(tap, func(fd int) (err error) {
		link, err = linkOf(f.links, fd)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("find the TAP of %s: %w", nic.MAC, err)
	}
	return f.connect(nic, link, tap)
}

// Attach makes, or adopts, the port of an interface that is not Ferry's, such as
// a container's veth. The host's own network stack no longer hears it. An interface that was
// renamed keeps its port, unless another has taken its name.
func (f *Forwarder) Attach(ifname string, nic fleet.NIC) (*Port, error) {
	link, err := f.links.LinkByName(ifname)
	if earlier := f.findUnadoptedLink(nic); earlier != nil && err != nil {
		link, err = earlier, nil
	} else if earlier != nil && earlier.Attrs().Index != link.Attrs().Index {
		if err := (&Port{f: f, nic: nic, ifindex: uint32(earlier.Attrs().Index), tap: noTAP}).Close(); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, fmt.Errorf("find interface %s: %w (make it on the host first)", ifname, err)
	}
	return f.attachLink(link, nic)
}

// findUnadoptedLink returns the interface that an earlier agent attached for a NIC, or nil.
func (f *Forwarder) findUnadoptedLink(nic fleet.NIC) netlink.Link {
	var port kernelPort
	if f.kernel.Ports.Lookup(keyOf(location.KeyOf(nic)), &port) != nil {
		return nil
	}
	link, err := f.links.LinkByIndex(int(port.Ifindex))
	if _, adopted := f.connected.Load(port.Ifindex); err != nil || adopted || isOwnTAP(link) {
		return nil
	}
	if isSame, _ := f.hasProgram(link); !isSame { // another interface may have been given the index
		return nil
	}
	return link
}

func (f *Forwarder) attachLink(link netlink.Link, nic fleet.NIC) (*Port, error) {
	if err := f.mayAttach(link, nic); err != nil {
		return nil, fmt.Errorf("attach interface %s: %w", link.Attrs().Name, err)
	}
	return f.connect(nic, link, nil)
}

// AttachForeignTAP is Attach for a TAP that another process reads. Redirect calls handOver, which
// must write the frames that wait there back into the TAP. It goes by the index, since the name
// of a TAP that has gone is given to the next, which may be another guest's.
func (f *Forwarder) AttachForeignTAP(ifindex int, nic fleet.NIC, handOver func() error) (*Port, error) {
	link, err := f.links.LinkByIndex(ifindex)
	if err != nil {
		return nil, fmt.Errorf("find the TAP of %s: %w (if that interface has been unplugged, release its domain and adopt it again)", nic.MAC, err)
	}
	port, err := f.attachLink(link, nic)
	if err == nil {
		port.handOverForeign = handOver
	}
	return port, err
}

// mayAttach keeps a mistyped name from cutting off the host or another VM.
func (f *Forwarder) mayAttach(link netlink.Link, nic fleet.NIC) error {
	var guest kernelGuest
	if f.kernel.Guests.Lookup(uint32(link.Attrs().Index), &guest) != nil {
		return cmp.Or(f.checkIsSpare(link, nic.Router), f.CheckPorts([]fleet.NIC{nic}))
	}
	if guest.Key != keyOf(location.KeyOf(nic)) {
		return fmt.Errorf("that interface belongs to the VM with MAC %s", fleet.MAC(guest.Key.Mac.Bytes))
	}
	return nil
}

func (f *Forwarder) connect(nic fleet.NIC, link netlink.Link, tap *os.File) (*Port, error) {
	if !nic.IP.Is4() {
		return nil, fmt.Errorf("connect %s: its address %s is not IPv4", nic.MAC, nic.IP)
	}
	p := &Port{f: f, nic: nic, ifindex: uint32(link.Attrs().Index), name: link.Attrs().Name, tap: noTAP}
	p.droppedEarlier = int64(link.Attrs().Statistics.TxDropped)
	err := errors.Join(f.openChecksumLink(), f.links.LinkSetGroup(link, portGroup), f.links.LinkSetMTU(link, nic.Network.OrDefault().MTU),
		f.joinTenant(nic.VNI, p.ifindex), p.describe(), p.beginCount(), p.setGuest(false))
	if err == nil {
		err = attach(f.links, link, f.kernel.FromVm)
	}
	if err == nil && tap != nil {
		err = withFD(tap, func(fd int) (err error) {
			p.tap, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("connect %s: %w", nic.MAC, err)
	}
	return p, nil
}

// withFD lends out file's descriptor. Unlike Fd, it never makes it blocking,
// which would change it for the hypervisor too.
func withFD(file *os.File, f func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(closed, err)
}

// Expect queues the frames that source redirects here. All others follow the route. Only a copy
// that is committed may expect frames, since they are lost if it never runs.
func (p *Port) Expect(source netip.Addr) error {
	if err := p.f.Admit(source); err != nil {
		return err
	}
	if err := p.f.kernel.CameFrom.Put(p.ifindex, hostNumber(source)); err != nil {
		return fmt.Errorf("note where %s comes from: %w", p.nic.MAC, err)
	}
	p.expected.Store(true)
	return p.receive(hostNumber(source))
}

// Deliver gives the port every frame for its VM that reaches this host, whatever
// the route says.
func (p *Port) Deliver() error { return p.receive(0) }

func (p *Port) receive(onlyFrom uint32) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopSweeping()
	p.redirected.Store(false)
	if err := errors.Join(p.setGuest(false), p.claim(onlyFrom)); err != nil {
		return fmt.Errorf("open the port of %s: %w", p.nic.MAC, err)
	}
	return nil
}

// Close disconnects the port. It does not wait for the kernel to remove a TAP, which takes tens of
// milliseconds.
func (p *Port) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.release()
	if p.sweeping != nil {
		err = errors.Join(err, p.handOver())
		p.stopSweeping()
	}
	if p.tap != noTAP {
		go unix.Close(p.tap)
		p.tap = noTAP
	}
	if p.handOverForeign != nil { // its owner may want the host to reach it again, unless it has gone
		_ = p.f.links.LinkSetGroup(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: int(p.ifindex)}}, 0)
	}
	if err = errors.Join(err, p.forget(), p.f.leaveTenant(p.nic.VNI, p.ifindex)); err != nil {
		return fmt.Errorf("close the port of %s: %w", p.nic.MAC, err)
	}
	return nil
}

// InterfaceRemoved reports whether the port's interface is known to be gone from the host, or
// to have lost its program. One that leaves the host and returns keeps its index, but not its program.
func (p *Port) InterfaceRemoved() bool {
	if p.hasVanished() {
		return true
	}
	attached, err := p.f.hasProgram(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: int(p.ifindex)}})
	return err == nil && !attached
}

// hasVanished goes by the index, so another interface that has been made with the same name does not count.
func (p *Port) hasVanished() bool {
	_, err := p.f.links.LinkByIndex(int(p.ifindex))
	return errors.As(err, new(netlink.LinkNotFoundError))
}

func (p *Port) key() kernelKey { return keyOf(location.KeyOf(p.nic)) }

// setGuest tells the kernel who may send from the port.
func (p *Port) setGuest(handingOver bool) error {
	guest := kernelGuest{Key: p.key(), Ip: p.nic.IP.As4()}
	if handingOver {
		guest.HandingOver = 1
	}
	return p.f.kernel.Guests.Put(p.ifindex, guest)
}

// claim points the VM's entry at p. A VM that comes back soon has two ports
// here, and the entry is that of the last to claim it.
func (p *Port) claim(onlyFrom uint32) error {
	p.f.porting.Lock()
	defer p.f.porting.Unlock()
	return p.f.kernel.Ports.Put(p.key(), kernelPort{Ifindex: p.ifindex, OnlyFrom: onlyFrom})
}

// release removes the VM's entry, unless another port has claimed it.
func (p *Port) release() error {
	p.f.porting.Lock()
	defer p.f.porting.Unlock()
	var entry kernelPort
	err := p.f.kernel.Ports.Lookup(p.key(), &entry)
	if errors.Is(err, ebpf.ErrKeyNotExist) || err == nil && entry.Ifindex != p.ifindex {
		return nil
	}
	return errors.Join(err, remove(p.f.kernel.Ports, p.key()))
}

// forgetVanishedPorts removes the entries of interfaces that have gone, and that no Port will close:
// they went while no agent ran, or before this one had adopted them.
func (f *Forwarder) forgetVanishedPorts() error {
	var vanished []*Port
	var ifindex uint32
	var guest kernelGuest
	guests := f.kernel.Guests.Iterate()
	for guests.Next(&ifindex, &guest) {
		if _, isConnected := f.connected.Load(ifindex); isConnected {
			continue
		}
		nic := fleet.NIC{VNI: guest.Key.Vni, MAC: guest.Key.Mac.Bytes}
		if port := (&Port{f: f, nic: nic, ifindex: ifindex, tap: noTAP}); port.InterfaceRemoved() {
			vanished = append(vanished, port)
		}
	}
	err := guests.Err()
	for _, port := range vanished {
		err = errors.Join(err, port.Close())
	}
	return err
}

// UnadoptedTAPs returns, by name, the MAC of each TAP that an earlier agent made and that has no port in
// this one. Such a TAP lasts only as long as some process holds it, so its VM may be running.
func (f *Forwarder) UnadoptedTAPs() (map[string]fleet.MAC, error) {
	taps := map[string]fleet.MAC{}
	links, err := f.links.LinkList()
	for _, link := range links {
		if _, adopted := f.connected.Load(uint32(link.Attrs().Index)); adopted || !isOwnTAP(link) {
			continue
		}
		guest, failure := guestBehind(f.links, link)
		if guest != nil {
			taps[link.Attrs().Name] = guest.Key.Mac.Bytes
		}
		err = errors.Join(err, failure)
	}
	return taps, err
}

// guestBehind returns nil for a device that is no port. It asks the device's own program, because a
// tunnel that has been deleted takes with it the only other way to the earlier agent's tables.
func guestBehind(links *netlink.Handle, link netlink.Link) (*kernelGuest, error) {
	found, err := tablesOf(links, link)
	defer found.close()
	if found["guests"] == nil {
		return nil, err
	}
	guest := new(kernelGuest)
	if err = found["guests"].Lookup(uint32(link.Attrs().Index), guest); err == nil {
		return guest, nil
	}
	if errors.Is(err, ebpf.ErrKeyNotExist) { // its copy has ended
		err = nil
	}
	return nil, err
}
