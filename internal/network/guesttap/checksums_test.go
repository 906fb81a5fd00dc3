package guesttap

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// sendAndReceive has the guest send a frame, and returns what the forwarder sees of it, if
// the kernel takes it at all. Both frames begin with a virtio-net header.
func (r *rig) sendAndReceive(frame []byte) (seen []byte, taken bool) {
	r.Helper()
	if _, err := unix.Write(r.queues[0], frame); err != nil {
		return nil, false
	}
	seen = make([]byte, maxFrame)
	return seen[:must.Get(unix.Read(r.wire, seen))], true
}

func (r *rig) showOffloadsOnTheWire() {
	timeout := unix.NsecToTimeval(testTimeout.Nanoseconds())
	must.Do(r, unix.SetsockoptTimeval(r.wire, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout))
	must.Do(r, unix.SetsockoptInt(r.wire, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
}

// leaveChecksum is a virtio-net header that asks for the checksum of the bytes from start to be written at an offset.
func leaveChecksum(start, at int) []byte {
	header := []byte{0: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 5: 0}
	return binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(header, uint16(start)), uint16(at-start))
}

// A checksum that was written later could turn a port that the forwarder had passed into a DHCP server's.
func TestTheForwarderSeesAFrameWithItsChecksumWritten(t *testing.T) {
	r := newRig(t, 1, 1)
	r.showOffloadsOnTheWire()
	frame := append(numbered(0), bytes.Repeat([]byte{1}, 9000)...) // a jumbo frame
	const udpHeader = 34
	for at := range 100 {
		seen, taken := r.sendAndReceive(append(leaveChecksum(min(at, udpHeader), at), frame...))
		if !taken && at >= udpHeader {
			t.Errorf("the kernel refused a checksum at %d", at)
		}
		if taken && (seen[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 || bytes.Equal(seen[headerSize:], frame)) {
			t.Fatalf("the checksum at %d has yet to be written: %.110x", at, seen)
		}
	}
}

func TestALargeFrameReachesTheForwarderWhole(t *testing.T) {
	r := newRig(t, 1, 1)
	r.showOffloadsOnTheWire()
	const tcpHeader, length, segment = 34, 30_000, 1000
	header := leaveChecksum(tcpHeader, tcpHeader+16)
	header[1] = unix.VIRTIO_NET_HDR_GSO_TCPV4
	binary.NativeEndian.PutUint16(header[4:], segment)
	frame := slices.Concat(numbered(0)[:tcpHeader], []byte{12: 5 << 4, length - tcpHeader - 1: 0})
	frame[23] = unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(frame[16:], length-14)
	if seen, _ := r.sendAndReceive(append(header, frame...)); !bytes.HasSuffix(seen, frame) {
		t.Errorf("the forwarder saw %d bytes of %d", len(seen), length)
	}
}

// A large frame's checksum is not written before the forwarder's checks, so Ferry relies on this.
func TestTheKernelCutsUpNoFrameWhoseChecksumIsMisplaced(t *testing.T) {
	const ipOptions, transport, data, segment = 34, 74, 3000, 1000
	kinds := []struct {
		offload, protocol byte
		header            []byte
		checksum          int
	}{
		{unix.VIRTIO_NET_HDR_GSO_TCPV4, unix.IPPROTO_TCP, []byte{1: 7, 3: 7, 12: 5 << 4, 19: 0}, 16},
		{unix.VIRTIO_NET_HDR_GSO_UDP_L4, unix.IPPROTO_UDP, []byte{1: 7, 3: 7, 7: 0}, 6},
	}
	r := newRig(t, 1, 1)
	for _, kind := range kinds {
		frame := slices.Concat(numbered(0)[:ipOptions], bytes.Repeat([]byte{1}, transport-ipOptions), kind.header, make([]byte, data))
		frame[14] = 0x4f // the longest IP header, in which a checksum could claim to begin
		frame[23] = kind.protocol
		binary.BigEndian.PutUint16(frame[16:], uint16(len(frame)-14))
		for start := 0; start <= transport; start += 2 {
			header := leaveChecksum(start, start+kind.checksum)
			header[1] = kind.offload
			binary.NativeEndian.PutUint16(header[4:], segment)
			_ = send(r.behind, header, frame) // the port has no offloads
			pieces := guesttaptest.Waiting(r.port)
			if start == transport && len(pieces) != data/segment {
				t.Errorf("an honest frame of protocol %d was cut into %d pieces", kind.protocol, len(pieces))
			}
			for _, piece := range pieces {
				if !bytes.Equal(piece[26:transport+4], frame[26:transport+4]) {
					t.Fatalf("a checksum from byte %d has overwritten an address or a port: %.80x", start, piece)
				}
			}
		}
	}
}
