package forwarder

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A guest with offloads says where in a frame its checksum is to go, and its data decides the
// value. Written after the forwarder's checks, that could replace an address or a port which they had
// passed, and no program can read where it will land. So such a frame first crosses a link that has
// no offloads, and the kernel writes its checksum there. A frame that has yet to be cut up
// skips that step if the kernel is proved to check the place of its checksum as it cuts it up (probe.go).
// On any other kernel the link cuts it up, and each segment is checked.
//
// The link is a veth pair that all of a host's ports share. Like the tunnel, it outlasts the agent.
const checksumEntrance, checksumExit = "ferry-sum0", "ferry-sum1"

// openChecksumLink finds or makes that link as the first port is connected. An endpoint without ports needs none.
func (f *Forwarder) openChecksumLink() error {
	f.linking.Lock()
	defer f.linking.Unlock()
	if f.hasChecksumLink {
		return nil
	}
	return f.setUpChecksumLink()
}

// keepChecksumLink undoes whatever has been done to the link, even its deletion.
func (f *Forwarder) keepChecksumLink() error {
	f.linking.Lock()
	defer f.linking.Unlock()
	if !f.hasChecksumLink {
		return nil
	}
	entrance, noEntrance := f.links.LinkByName(checksumEntrance)
	exit, noExit := f.links.LinkByName(checksumExit)
	if errors.Join(noEntrance, noExit, turnOffChecksumOffload(f.packets, checksumEntrance)) != nil || !isUp(entrance) {
		return f.setUpChecksumLink()
	}
	return f.keepAttached(exit, f.kernel.BackToPort)
}

func (f *Forwarder) setUpChecksumLink() error {
	var checksPlace uint32
	if err := proveKernelChecks(); err == nil {
		checksPlace = 1
	} else {
		slog.Warn("guests' large frames are cut up before they are checked, which lowers their throughput; Linux 6.12 needs none of that", "because", err)
	}
	entrance, exit, err := findOrMakeChecksumLink(f.links)
	if err == nil {
		err = errors.Join(
			turnOffChecksumOffload(f.packets, checksumEntrance),
			f.kernel.ChecksumEntrance.Set(uint32(entrance.Attrs().Index)),
			f.kernel.ChecksumExit.Set(uint32(exit.Attrs().Index)),
			f.kernel.KernelChecksPlace.Set(checksPlace),
			attach(f.links, exit, f.kernel.BackToPort),
			bringUp(f.links, entrance),
		)
	}
	if err != nil {
		return fmt.Errorf("set up the veth pair %s: %w (the kernel needs the module veth)", checksumEntrance, err)
	}
	f.hasChecksumLink = true
	return nil
}

func findOrMakeChecksumLink(links *netlink.Handle) (entrance, exit netlink.Link, err error) {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = checksumEntrance
	attrs.MTU = fleet.MaxMTU
	attrs.NumTxQueues = 1
	attrs.NumRxQueues = 1
	pair := netlink.NewVeth(attrs)
	pair.PeerName = checksumExit
	if err := links.LinkAdd(pair); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, nil, err
	}
	entrance, noEntrance := links.LinkByName(checksumEntrance)
	exit, noExit := links.LinkByName(checksumExit)
	return entrance, exit, errors.Join(noEntrance, noExit)
}

// turnOffChecksumOffload does as `ethtool --offload NAME tx off`, through any socket of the device's namespace.
func turnOffChecksumOffload(socket *os.File, name string) error {
	type setting struct{ command, value uint32 } // struct ethtool_value
	request := struct {                          // struct ifreq
		name    [unix.IFNAMSIZ]byte
		setting *setting
		_       [16]byte
	}{setting: &setting{command: unix.ETHTOOL_STXCSUM, value: 0}}
	copy(request.name[:], name)
	return withFD(socket, func(fd int) error {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return fmt.Errorf("turn checksum offload off: %w", errno)
		}
		return nil
	})
}
