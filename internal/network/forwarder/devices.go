package forwarder

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Everything here takes the kernel's one lock on network devices, which others
// hold for tens of milliseconds at a time. None of it is used inside a pause.

func openLinks() (*netlink.Handle, error) { return netlink.NewHandle(unix.NETLINK_ROUTE) }

// openPacketSocket returns a socket that sends frames on any interface, and receives none.
func openPacketSocket() (*os.File, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket: %w", err)
	}
	return os.NewFile(uintptr(fd), "packets"), nil
}

// newTAP makes a TAP that lasts as long as its file.
func newTAP(links *netlink.Handle, frames int) (*os.File, netlink.Link, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	tap := os.NewFile(uintptr(fd), "tap")
	link, err := setUpTAP(links, fd, frames)
	if err != nil {
		tap.Close()
		return nil, nil, err
	}
	return tap, link, nil
}

func setUpTAP(links *netlink.Handle, fd, frames int) (netlink.Link, error) {
	request, err := unix.NewIfreq("vm%d") // the kernel picks the number
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	link, err := links.LinkByName(request.Name())
	if err != nil {
		return nil, err
	}
	// With no queue in front of the TAP's own, reading the TAP dry finds every
	// waiting frame, and a full one is seen by the program that counts it.
	none := &netlink.GenericQdisc{QdiscType: "noqueue", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}}
	return link, errors.Join(links.LinkSetTxQLen(link, frames), links.QdiscReplace(none))
}

var ownTAPName = regexp.MustCompile(`^vm[0-9]+$`)

// isOwnTAP tells one that newTAP has made from a domain's or an operator's, which has offloads or is persistent.
func isOwnTAP(link netlink.Link) bool {
	tap, isTAP := link.(*netlink.Tuntap)
	return isTAP && tap.NonPersist && tap.Flags&netlink.TUNTAP_VNET_HDR == 0 && ownTAPName.MatchString(tap.Name)
}

// linkOf finds the device behind a TAP's descriptor.
func linkOf(links *netlink.Handle, fd int) (netlink.Link, error) {
	var request unix.Ifreq
	if err := unix.IoctlIfreq(fd, unix.TUNGETIFF, &request); err != nil {
		return nil, err
	}
	return links.LinkByName(request.Name())
}

// attach runs program on all that link receives, in place of any earlier one,
// and brings link up.
//
// It uses a tc filter, which belongs to its device. A tcx link would end with
// the agent unless it were pinned in a file system, and then outlast the device.
func attach(links *netlink.Handle, link netlink.Link, program *ebpf.Program) error {
	if err := setProgram(links, link, program); err != nil {
		return err
	}
	return bringUp(links, link)
}

func setProgram(links *netlink.Handle, link netlink.Link, program *ebpf.Program) error {
	index, name := link.Attrs().Index, link.Attrs().Name
	hook := &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}}
	if err := links.QdiscAdd(hook); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the clsact hook to %s: %w", name, err)
	}
	filter := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Handle: 1, Priority: 1, Protocol: unix.ETH_P_ALL},
		Fd:          program.FD(), Name: filterName, DirectAction: true,
	}
	if err := links.FilterReplace(filter); err != nil {
		return fmt.Errorf("attach the forwarder to %s: %w", name, err)
	}
	return nil
}

func bringUp(links *netlink.Handle, link netlink.Link) error {
	name := link.Attrs().Name
	// Without an IPv6 address, the host has nothing of its own to say there.
	const noAddresses = 1 // IN6_ADDR_GEN_MODE_NONE
	if err := links.LinkSetIP6AddrGenMode(link, noAddresses); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("keep IPv6 off %s: %w", name, err)
	}
	if err := links.LinkSetUp(link); err != nil {
		return fmt.Errorf("bring up %s: %w", name, err)
	}
	return nil
}

// tables are the kernel's, by their names in tables.h.
type tables map[string]*ebpf.Map

func (t tables) close() {
	for _, table := range t {
		table.Close()
	}
}

// tablesOf opens the tables of the program on a device. A new tunnel has none.
func tablesOf(links *netlink.Handle, link netlink.Link) (tables, error) {
	filters, err := links.FilterList(link, netlink.HANDLE_MIN_INGRESS)
	if err != nil {
		return nil, fmt.Errorf("list the filters of %s: %w", link.Attrs().Name, err)
	}
	found := tables{}
	for _, filter := range filters {
		if filter, ok := filter.(*netlink.BpfFilter); ok && filter.Name == filterName {
			if err := found.add(ebpf.ProgramID(filter.Id)); err != nil {
				found.close()
				return nil, fmt.Errorf("open the tables of %s: %w", link.Attrs().Name, err)
			}
		}
	}
	return found, nil
}

func (t tables) add(id ebpf.ProgramID) error {
	program, err := ebpf.NewProgramFromID(id)
	if err != nil {
		return err
	}
	defer program.Close()
	info, err := program.Info()
	if err != nil {
		return err
	}
	ids, _ := info.MapIDs()
	for _, id := range ids {
		table, err := ebpf.NewMapFromID(id)
		if err != nil {
			return err
		}
		info, err := table.Info()
		if err != nil {
			table.Close()
			return err
		}
		if strings.HasPrefix(info.Name, ".") { // the program's own constants
			table.Close()
			continue
		}
		t[info.Name] = table
	}
	return nil
}
