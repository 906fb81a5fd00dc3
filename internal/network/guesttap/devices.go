package guesttap

import (
	"errors"
	"fmt"
	"os"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// headerSize is that of struct virtio_net_hdr. A TAP's header may be longer, but begins with it.
	headerSize = 10

	// maxFrame has room for the longest header, and the largest frame that is left for a NIC to cut up.
	maxFrame = 68 << 10

	// largestMTU is the largest that a TAP can have. Keeping to the network's own is left to the guest.
	largestMTU = 65521

	// The marks begin "FRY", which no firewall is likely to have chosen.
	directMark, heldMark = 0x46525901, 0x46525902

	filterName = "ferry-guest"
)

// makeQueues makes a TAP that lasts as long as its descriptors.
func makeQueues(options Options) (queues []int, err error) {
	request, err := unix.NewIfreq(NamePrefix + "%d") // the kernel writes its choice back
	if err != nil {
		return nil, err
	}
	flags := uint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if options.Offloads {
		flags |= unix.IFF_VNET_HDR
	}
	if options.Queues > 1 {
		flags |= unix.IFF_MULTI_QUEUE
	}
	request.SetUint16(flags)
	for range options.Queues {
		queue, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return queues, fmt.Errorf("open /dev/net/tun: %w", err)
		}
		queues = append(queues, queue)
		if err := unix.IoctlIfreq(queue, unix.TUNSETIFF, request); err != nil {
			return queues, fmt.Errorf("make a TAP with %d queues: %w", options.Queues, err)
		}
	}
	return queues, nil
}

// duplicate never makes the file blocking, as File.Fd would for every process that has it.
func duplicate(file *os.File) (fd int, err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return -1, err
	}
	fd = -1
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

func namespaceOf(tap int) (*os.File, error) {
	fd, err := unix.IoctlRetInt(tap, unix.TUNGETDEVNETNS)
	if err != nil {
		return nil, fmt.Errorf("find the port's network namespace: %w", err)
	}
	return os.NewFile(uintptr(fd), "network namespace"), nil
}

// linkOf finds the device behind a TAP's descriptor.
func linkOf(links *netlink.Handle, tap int) (netlink.Link, error) {
	var request unix.Ifreq
	if err := unix.IoctlIfreq(tap, unix.TUNGETIFF, &request); err != nil {
		return nil, fmt.Errorf("ask a TAP for its name: %w", err)
	}
	link, err := links.LinkByName(request.Name())
	if err != nil {
		return nil, fmt.Errorf("find the TAP %s beside the VM's port: %w", request.Name(), err)
	}
	return link, nil
}

// HeaderSizeOf is how many bytes a TAP puts before each frame.
func HeaderSizeOf(tap int) int {
	var request unix.Ifreq
	if unix.IoctlIfreq(tap, unix.TUNGETIFF, &request) != nil || request.Uint16()&unix.IFF_VNET_HDR == 0 {
		return 0
	}
	size, _ := unix.IoctlGetUint32(tap, unix.TUNGETVNETHDRSZ) // a TAP that has gone has no frames either
	return int(size)
}

// setUp brings the guest's TAP up with no queue but its own, so that an empty TAP has no frame waiting.
func setUp(links *netlink.Handle, link netlink.Link) error {
	const noAddresses = 1 // IN6_ADDR_GEN_MODE_NONE: the host has nothing of its own to say there
	if err := links.LinkSetIP6AddrGenMode(link, noAddresses); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("keep IPv6 off %s: %w", link.Attrs().Name, err)
	}
	none := &netlink.GenericQdisc{QdiscType: "noqueue", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}}
	err := errors.Join(links.LinkSetGroup(link, Group), links.LinkSetTxQLen(link, queueFrames), links.LinkSetMTU(link, largestMTU), links.QdiscReplace(none), links.LinkSetUp(link))
	if err != nil {
		return fmt.Errorf("bring up %s: %w", link.Attrs().Name, err)
	}
	return nil
}

// attach runs program at one of link's hooks, in place of any earlier one. It lasts as long as link.
func attach(links *netlink.Handle, link netlink.Link, hook uint32, program *ebpf.Program) error {
	index := link.Attrs().Index
	hooks := &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}}
	if err := links.QdiscAdd(hooks); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the clsact hook to %s: %w", link.Attrs().Name, err)
	}
	filter := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: hook, Handle: 1, Priority: 1, Protocol: unix.ETH_P_ALL},
		Fd:          program.FD(), Name: filterName, DirectAction: true,
	}
	if err := links.FilterReplace(filter); err != nil {
		return fmt.Errorf("attach a program to %s: %w", link.Attrs().Name, err)
	}
	return nil
}

// packetSocket sends frames to a device as the forwarder does, and receives none.
func packetSocket(link netlink.Link, mark int) (int, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		err = errors.Join(
			unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MARK, mark),
			unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
			unix.Bind(socket, &unix.SockaddrLinklayer{Ifindex: link.Attrs().Index}),
		)
	}
	if err != nil {
		return socket, fmt.Errorf("open a packet socket on %s: %w (the agent needs CAP_NET_RAW)", link.Attrs().Name, err)
	}
	return socket, nil
}

// send takes a TAP's header for the frame, or nil for a frame that is whole.
func send(socket int, header, frame []byte) error {
	var offloads [headerSize]byte
	copy(offloads[:], header)
	_, err := unix.Writev(socket, [][]byte{offloads[:], frame})
	return err
}

// read returns the length of a TAP's next frame, or zero if it has none.
func read(tap int, buffer []byte) int {
	n, _ := unix.Preadv2(tap, [][]byte{buffer}, -1, unix.RWF_NOWAIT) // a TAP that has gone has no frames
	return max(n, 0)
}
