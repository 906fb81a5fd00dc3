package forwarder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// bootWithOffloads starts a VM whose frames each come after a virtio-net header.
func (h *host) bootWithOffloads(nic fleet.NIC) (tap *os.File) {
	name := fmt.Sprintf("tap%x", nic.MAC[:])
	must.Do(h.t, h.ns.Do(func() error {
		fd := must.Get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
		tap = os.NewFile(uintptr(fd), "tap")
		request := must.Get(unix.NewIfreq(name))
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		return unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}))
	port := must.Get(h.Attach(name, nic))
	h.t.Cleanup(func() { port.Close(); tap.Close() })
	must.Do(h.t, port.Deliver())
	announce(location.At(nic, h.addr, 1), h)
	return tap
}

// leaveChecksum is a virtio-net header that asks for the checksum of the bytes from start to be written at an offset.
func leaveChecksum(start, at int) []byte {
	header := []byte{0: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 5: 0}
	return binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(header, uint16(start)), uint16(at-start))
}

// Where the parts of a datagram begin.
const sourceIP, udpHeader, udpChecksum = 26, 34, 40

// Each frame is honest as it is sent, and its checksum would then make it a forgery.
func TestAChecksumCannotOverwriteWhatWasChecked(t *testing.T) {
	a, _, _ := newHosts(t)
	victim, intruder := a.boot(vm), a.bootWithOffloads(client)

	// withChecksum ends a jumbo frame with the two bytes that give it the wanted checksum.
	withChecksum := func(start, at int, want uint16) []byte {
		frame := append(datagram(client, vm, 0), make([]byte, 8900)...)
		sum := uint32(want)
		for word := range slices.Chunk(frame[start:], 2) {
			sum += uint32(binary.BigEndian.Uint16(word))
			sum = sum&0xffff + sum>>16
		}
		return slices.Concat(leaveChecksum(start, at), binary.BigEndian.AppendUint16(frame, ^uint16(sum)))
	}
	const dhcpClient = 68
	must.Get(intruder.Write(withChecksum(udpHeader, udpHeader+2, dhcpClient)))
	a.expectCount("dropped_forged_server", 1)
	if _, err := intruder.Write(withChecksum(sourceIP, sourceIP+2, 99)); err == nil { // a recent kernel refuses this itself
		a.expectCount("dropped_forged_ip", 1)
	}
	victim.expect()

	must.Get(intruder.Write(withChecksum(udpHeader, udpChecksum, 0x1234)))
	if got := victim.receive(frameTimeout); got == nil || binary.BigEndian.Uint16(got[udpChecksum:]) != 0x1234 {
		t.Errorf("an honest frame came as %.50x", got)
	}
}

// A large frame's checksum is not written before the checks, so Ferry relies on the kernel for this.
func TestALargeFramesChecksumCannotOverwriteWhatWasChecked(t *testing.T) {
	const ipOptions, transport, segment, segments = 34, 74, 1000, 3
	kinds := []struct {
		offload, protocol byte
		header            []byte
		checksum          int
	}{
		{unix.VIRTIO_NET_HDR_GSO_TCPV4, unix.IPPROTO_TCP, []byte{1: 7, 3: 7, 12: 5 << 4, 19: 0}, 16},
		{unix.VIRTIO_NET_HDR_GSO_UDP_L4, unix.IPPROTO_UDP, []byte{1: 7, 3: 7, 7: 0}, 6},
	}
	a, _, _ := newHosts(t)
	victim, intruder := a.boot(vm), a.bootWithOffloads(client)
	for _, kind := range kinds {
		frame := slices.Concat(datagram(client, vm, 0)[:ipOptions], bytes.Repeat([]byte{1}, transport-ipOptions), kind.header, make([]byte, segments*segment))
		frame[14] = 0x4f // the longest IP header, in which a checksum could claim to begin
		frame[23] = kind.protocol
		binary.BigEndian.PutUint16(frame[16:], uint16(len(frame)-14))
		for start := 0; start <= transport; start += 2 { // only the last is honest
			header := leaveChecksum(start, start+kind.checksum)
			header[1] = kind.offload
			binary.NativeEndian.PutUint16(header[4:], segment)
			intruder.Write(append(header, frame...)) // the kernel refuses the earliest at once
		}
		for range segments {
			if got := victim.receive(frameTimeout); got == nil || !bytes.Equal(got[sourceIP:transport+4], frame[sourceIP:transport+4]) {
				t.Fatalf("a frame of protocol %d came as %.80x", kind.protocol, got)
			}
		}
		victim.expect()
	}
}

func TestTheChecksumLinkIsMadeAgain(t *testing.T) {
	a, b, _ := newHosts(t)
	sender, receiver := a.plug(client, b), b.plug(vm, a)
	must.Do(t, a.links.LinkDel(must.Get(a.links.LinkByName(checksumEntrance))))
	must.Do(t, a.mend())
	expectTCP(t, sender, receiver, vm)
}

func TestTheProbeFindsAChecksumThatTheKernelDoesNotCheck(t *testing.T) {
	if err := probeKernel(0); !errors.Is(err, errChecksumMisplaced) {
		t.Errorf("no kernel checks the checksum of a small frame, but the probe says: %v", err)
	}
	if err := probeKernel(probeSegment); err != nil && !errors.Is(err, errChecksumMisplaced) {
		t.Errorf("the probe has no answer: %v", err)
	}
}

// The receiver would take a large frame whole, with its checksum still open.
func TestAKernelThatIsNotProvedToCheckHasLargeFramesCutUpFirst(t *testing.T) {
	const segment, segments = 1000, 3
	defer func(probe func() error) { proveKernelChecks = probe }(proveKernelChecks)
	proveKernelChecks = func() error { return errChecksumMisplaced }
	a, b, _ := newHosts(t)
	sender, receiver := a.bootWithOffloads(client), a.bootWithOffloads(vm)
	const all = unix.TUN_F_CSUM | unix.TUN_F_USO4 | unix.TUN_F_USO6
	must.Do(t, withFD(receiver, func(fd int) error { return unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, all) }))

	frame := append(datagram(client, vm, 0)[:udpChecksum+2], make([]byte, segments*segment)...)
	binary.BigEndian.PutUint16(frame[16:], uint16(len(frame)-14))
	header := leaveChecksum(udpHeader, udpChecksum)
	header[1] = unix.VIRTIO_NET_HDR_GSO_UDP_L4
	binary.NativeEndian.PutUint16(header[4:], segment)
	must.Get(sender.Write(append(header, frame...)))
	a.expectCount("delivered", segments)
	for range segments {
		got := make([]byte, 2*len(frame))
		got = got[:must.Get(receiver.Read(got))]
		if got[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 || len(got) != virtioHeaderLen+udpChecksum+2+segment {
			t.Fatalf("a frame of %d bytes came with the header %x", len(got), got[:virtioHeaderLen])
		}
	}

	one, other := nicOf(7, 71), nicOf(7, 72)
	expectTCP(t, a.plug(one, b), b.plug(other, a), other)
}
