package guesttap

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A guest with offloads says where in a frame its checksum is to go, and its data decides the
// value. Written after the forwarder's checks, that could replace an address or a port which they had
// passed, and no program can read where it will land. So guests' frames first cross a link that has
// no offloads, and the kernel writes their checksums there. A frame that has yet to be cut up
// skips that step, since the kernel checks the place of its checksum as it cuts it up.
//
// The link is a veth pair that all of a host's guests share. It keeps no state, and is never removed.
const checksumEntrance, checksumExit = "ferry-sum0", "ferry-sum1"

// openChecksumLink finds or makes that link. Other keepers may be doing the same. It runs in the port's namespace.
func openChecksumLink(links *netlink.Handle) (entrance, exit netlink.Link, err error) {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = checksumEntrance
	attrs.MTU = largestMTU
	attrs.NumTxQueues = 1
	attrs.NumRxQueues = 1
	pair := netlink.NewVeth(attrs)
	pair.PeerName = checksumExit
	if err := links.LinkAdd(pair); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, nil, fmt.Errorf("make the veth pair %s: %w (the kernel needs the module veth)", checksumEntrance, err)
	}
	entrance, noEntrance := links.LinkByName(checksumEntrance)
	exit, noExit := links.LinkByName(checksumExit)
	if err := errors.Join(noEntrance, noExit, turnOffChecksumOffload(checksumEntrance)); err != nil {
		return nil, nil, fmt.Errorf("set up the veth pair %s: %w", checksumEntrance, err)
	}
	return entrance, exit, nil
}

// turnOffChecksumOffload does as `ethtool --offload NAME tx off`.
func turnOffChecksumOffload(name string) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	type setting struct{ command, value uint32 } // struct ethtool_value
	request := struct {                          // struct ifreq
		name    [unix.IFNAMSIZ]byte
		setting *setting
		_       [16]byte
	}{setting: &setting{command: unix.ETHTOOL_STXCSUM, value: 0}}
	copy(request.name[:], name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("turn checksum offload off: %w", errno)
	}
	return nil
}
