package forwarder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/namespace"
)

// This file proves that the kernel checks where the checksum of a frame that has yet to be cut up
// is to go. Not every kernel that Ferry supports does, and a version number does not tell.

var errChecksumMisplaced = errors.New("the kernel lets a guest say where a large frame's checksum goes")

// proveKernelChecks returns nil if large frames need not cross the checksum link.
var proveKernelChecks = sync.OnceValue(func() error { return probeKernel(probeSegment) })

const (
	probeSegment    = 1000
	virtioHeaderLen = 10
	ethernetLen     = 14
)

// A probeKind is one kind of frame that a guest may leave to be cut up.
type probeKind struct {
	offload, protocol byte
	ipv6              bool
}

var probeKinds = []probeKind{
	{unix.VIRTIO_NET_HDR_GSO_TCPV4, unix.IPPROTO_TCP, false},
	{unix.VIRTIO_NET_HDR_GSO_TCPV6, unix.IPPROTO_TCP, true},
	{unix.VIRTIO_NET_HDR_GSO_UDP_L4, unix.IPPROTO_UDP, false},
	{unix.VIRTIO_NET_HDR_GSO_UDP_L4, unix.IPPROTO_UDP, true},
}

// probeKernel sends frames with misplaced checksums from one TAP to another, in a namespace of
// their own. With a segment of zero they are not to be cut up, which no kernel checks.
func probeKernel(segment int) error {
	return namespace.Fresh(func() error {
		in, errIn := openProbeTAP("in")
		out, errOut := openProbeTAP("out")
		defer func() { go func() { in.Close(); out.Close() }() }() // which takes tens of milliseconds
		if err := errors.Join(errIn, errOut); err != nil {
			return err
		}
		if err := joinProbeTAPs(); err != nil {
			return err
		}
		// A receiver may leave the cutting to the kernel, or take the frame whole.
		const cuts = unix.TUN_F_TSO4 | unix.TUN_F_TSO6 | unix.TUN_F_USO4 | unix.TUN_F_USO6
		for _, offloads := range []int{unix.TUN_F_CSUM, unix.TUN_F_CSUM | cuts} {
			if err := withFD(out, func(fd int) error { return unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads) }); err != nil {
				return err
			}
			for _, kind := range probeKinds {
				if err := kind.try(in, out, segment); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func openProbeTAP(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	return os.NewFile(uintptr(fd), name), err // only now can it be polled
}

// joinProbeTAPs redirects all that one TAP receives to the other.
func joinProbeTAPs() error {
	links, err := openLinks()
	if err != nil {
		return err
	}
	defer links.Close()
	in, noIn := links.LinkByName("in")
	out, noOut := links.LinkByName("out")
	if err := errors.Join(noIn, noOut); err != nil {
		return err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, License: "Apache-2.0", Instructions: asm.Instructions{
		asm.Mov.Imm(asm.R1, int32(out.Attrs().Index)), asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return(),
	}})
	if err != nil {
		return err
	}
	defer program.Close()
	return errors.Join(bringUp(links, out), attach(links, in, program))
}

// try sends every lie, and then the truth. It fails if a lie comes out, or the truth does not.
func (k probeKind) try(in, out *os.File, segment int) error {
	frame, addresses, transport, offset := k.frame()
	send := func(start, offset int) error {
		header := []byte{0: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 3: 0}
		if segment > 0 {
			header[1] = k.offload
		}
		for _, field := range []int{segment, start, offset} {
			header = binary.NativeEndian.AppendUint16(header, uint16(field))
		}
		_, err := in.Write(append(header, frame...))
		return err
	}
	for start := ethernetLen; start < transport; start += 2 {
		_ = send(start, offset) // the kernel refuses some at once
	}
	_ = send(transport, 0)
	_ = send(transport, 2)
	frame[len(frame)-1] = 1 // which marks the last segment of all
	if err := errors.Join(send(transport, offset), out.SetReadDeadline(time.Now().Add(probeTimeout))); err != nil {
		return err
	}

	for buffer := make([]byte, virtioHeaderLen+len(frame)); ; {
		n, err := out.Read(buffer)
		if err != nil {
			return fmt.Errorf("wait for an honest frame: %w", err)
		}
		got := buffer[virtioHeaderLen:n]
		start, at := int(binary.NativeEndian.Uint16(buffer[6:])), int(binary.NativeEndian.Uint16(buffer[8:]))
		isOpen := buffer[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0
		const ports = 4
		if isOpen && (start != transport || at != offset) || !bytes.HasPrefix(got[min(addresses, len(got)):], frame[addresses:transport+ports]) {
			return errChecksumMisplaced
		}
		if got[len(got)-1] == 1 {
			return nil
		}
	}
}

// frame also returns where its addresses and its transport header begin, and the checksum's offset in that header.
// An IPv4 header is as long as it can be, since a checksum could claim to begin there.
func (k probeKind) frame() (frame []byte, addresses, transport, offset int) {
	payload := make([]byte, 2*probeSegment)
	copy(payload, []byte{1: 7, 3: 7, 12: 5 << 4}) // ports, and the length of a TCP header
	offset = 6
	if k.protocol == unix.IPPROTO_TCP {
		offset = 16
	}
	frame = []byte{0: 2, 6: 2, 11: 1}
	var ip []byte
	if k.ipv6 {
		frame = binary.BigEndian.AppendUint16(frame, unix.ETH_P_IPV6)
		ip, addresses = []byte{0: 0x60, 6: k.protocol, 7: 64, 8: 0xfd, 24: 0xfd, 39: 1}, 8
		binary.BigEndian.PutUint16(ip[4:], uint16(len(payload)))
	} else {
		frame = binary.BigEndian.AppendUint16(frame, unix.ETH_P_IP)
		ip, addresses = []byte{0: 0x4f, 8: 64, 9: k.protocol, 12: 10, 16: 10, 19: 1, 59: 0}, 12
		binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)+len(payload)))
	}
	return append(append(frame, ip...), payload...), ethernetLen + addresses, ethernetLen + len(ip), offset
}
