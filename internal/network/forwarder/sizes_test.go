package forwarder

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// An uncutFrame is one that a guest leaves to its NIC to cut into segments.
type uncutFrame struct {
	offload  byte // a VIRTIO_NET_HDR_GSO_ constant
	segment  int
	data     int // how many bytes follow the IP headers
	ipv6     bool
	options  int    // how many bytes of IPv6 hop-by-hop options
	fragment uint16 // the IPv4 fragment offset
}

// bytes gives the frame an honest transport header, unless it is a later fragment. Its data looks
// like the header of a DHCP reply, wherever it is cut.
func (u uncutFrame) bytes(from fleet.NIC, to fleet.MAC) []byte {
	protocol, transport, checksum := byte(unix.IPPROTO_UDP), ports(7, 7), 6
	if u.offload == unix.VIRTIO_NET_HDR_GSO_TCPV4 || u.offload == unix.VIRTIO_NET_HDR_GSO_TCPV6 {
		protocol, transport, checksum = unix.IPPROTO_TCP, []byte{1: 7, 3: 7, 12: 5 << 4, 19: 0}, 16
	}
	frame, reply := udp4(from, nil, nil), ports(67, 68)
	binary.BigEndian.PutUint16(frame[16:], uint16(min(20+u.data, 0xffff)))
	binary.BigEndian.PutUint16(frame[20:], u.fragment)
	frame[23] = protocol
	if u.ipv6 {
		frame, reply = packet6(from, from.IP6, protocol), ports(547, 546)
		binary.BigEndian.PutUint16(frame[18:], uint16(min(u.options+u.data, 0xffff)))
	}
	if u.options > 0 {
		frame[20] = unix.IPPROTO_HOPOPTS
		frame = slices.Concat(frame, []byte{protocol, byte(u.options/8 - 1)}, make([]byte, u.options-2))
	}
	data := bytes.Repeat(reply, u.data/len(reply))
	if u.fragment == 0 {
		copy(data, transport)
	}
	header := leaveChecksum(len(frame), len(frame)+checksum)
	header[1] = u.offload
	binary.NativeEndian.PutUint16(header[4:], uint16(u.segment))
	return slices.Concat(header, to[:], frame[len(to):], data)
}

// isDHCPReply reads a frame as its receiver would.
func isDHCPReply(frame []byte) bool {
	field := func(at int) uint16 { return binary.BigEndian.Uint16(append(slices.Clone(frame[at:]), 0, 0)) }
	if field(12) == unix.ETH_P_IP {
		return frame[23] == unix.IPPROTO_UDP && field(20)&0x1fff == 0 && len(frame) >= 42 && field(36) == 68
	}
	next, at := frame[20], 54
	if next == unix.IPPROTO_HOPOPTS {
		next, at = frame[at], at+8*(int(frame[at+1])+1)
	}
	if next == unix.IPPROTO_FRAGMENT && field(at+2)&0xfff8 == 0 {
		next, at = frame[at], at+8
	}
	return next == unix.IPPROTO_UDP && len(frame) >= at+8 && field(at+2) == 546
}

// waiting takes the frames that wait for g. Within one host, a frame is delivered before its write returns,
// unless it goes by the checksum link. So the sender follows its frames with one that takes that way too.
func (g *guest) waiting(send func([]byte), sender fleet.NIC) (frames [][]byte) {
	last := datagram(sender, g.nic, 0)
	send(append(leaveChecksum(udpHeader, udpChecksum), last...))
	for {
		frame := g.receive(frameTimeout)
		if frame == nil {
			g.t.Errorf("an honest frame was lost, behind %d others", len(frames))
		}
		if frame == nil || len(frame) == len(last) && bytes.Equal(frame[:udpChecksum], last[:udpChecksum]) {
			return frames
		}
		frames = append(frames, frame)
	}
}

// The kernel writes each segment's headers after the forwarder's checks.
func TestCuttingUpAFrameMakesNothingThatAGuestMayNotSend(t *testing.T) {
	const mostSegments, largestSegment = 1024, 9216
	a, _, _ := newHosts(t)
	sender := routedNIC(66)
	victim, tap := a.boot(routedNIC(2)), a.bootWithOffloads(sender)
	send := func(frame []byte) { tap.Write(frame) } // the kernel refuses some at once

	var tries []uncutFrame
	for _, segment := range []int{1, 8, 64, 1016, 1024, 30_000} {
		for _, data := range []int{2048, 60_000, 65_336, 1<<16 + 512, 1<<17 + 512} {
			for _, offload := range []byte{unix.VIRTIO_NET_HDR_GSO_UDP, unix.VIRTIO_NET_HDR_GSO_UDP_L4, unix.VIRTIO_NET_HDR_GSO_TCPV4, unix.VIRTIO_NET_HDR_GSO_TCPV6} {
				for _, try := range []uncutFrame{{}, {fragment: 1}, {ipv6: true}, {ipv6: true, options: 8}, {ipv6: true, options: 2048}} {
					try.offload, try.segment, try.data = offload, segment, data
					tries = append(tries, try)
				}
			}
		}
	}
	for _, try := range tries {
		send(try.bytes(sender, victim.nic.MAC))
		frames := victim.waiting(send, sender)
		switch {
		case slices.ContainsFunc(frames, isDHCPReply):
			t.Errorf("%+v became a DHCP reply", try)
		case len(frames) > mostSegments:
			t.Fatalf("%+v became %d frames", try, len(frames))
		case slices.ContainsFunc(frames, func(frame []byte) bool { return len(frame) > largestSegment }):
			t.Errorf("%+v became a frame that is too large to hand over", try)
		}
	}

	for _, honest := range []uncutFrame{
		{offload: unix.VIRTIO_NET_HDR_GSO_TCPV4, segment: 536, data: 65_512},
		{offload: unix.VIRTIO_NET_HDR_GSO_TCPV4, segment: fleet.MaxMTU - 40, data: 65_512},
		{offload: unix.VIRTIO_NET_HDR_GSO_TCPV6, segment: fleet.MaxMTU - 60, data: 65_528, ipv6: true},
		{offload: unix.VIRTIO_NET_HDR_GSO_TCPV6, segment: 1400, data: 60_000, ipv6: true, options: 8},
		{offload: unix.VIRTIO_NET_HDR_GSO_UDP_L4, segment: 1400, data: 60_000, ipv6: true},
	} {
		send(honest.bytes(sender, victim.nic.MAC))
		if got, want := len(victim.waiting(send, sender)), honest.data/honest.segment+1; got != want {
			t.Errorf("%+v became %d frames, want %d", honest, got, want)
		}
	}
}

// A port holds so many frames, whatever their size.
func TestAFrameIsNoLargerThanAnyNetworkCarries(t *testing.T) {
	a, _, _ := newHosts(t)
	victim, intruder := a.boot(vm), a.boot(client)
	padded := func(frame []byte, size int) []byte { return append(frame, make([]byte, size-len(frame))...) }
	const largest = ethernetHeader + fleet.MaxMTU
	for _, size := range []int{largest + 1, 60_000, 400_000} {
		intruder.send(padded(datagram(client, vm, 0), size))
		intruder.send(padded(isAt(client, vm), size))
		intruder.send(padded(whoHas(client, vm.IP), size))
	}
	a.expectCount("dropped_too_large", 9)
	intruder.send(padded(datagram(client, vm, 0), largest))
	victim.expect(padded(datagram(client, vm, 0), largest))
}

func TestAFloodIsChargedForEachSegment(t *testing.T) {
	const cost, burst = 100 * time.Microsecond, 250 * time.Millisecond // flood.h charges more for a frame
	a, _, _ := newHosts(t)
	sender := routedNIC(66)
	victim, tap := a.boot(routedNIC(2)), a.bootWithOffloads(sender)
	send := func(frame []byte) { must.Get(tap.Write(frame)) }
	frame := uncutFrame{offload: unix.VIRTIO_NET_HDR_GSO_TCPV4, segment: 64, data: 60 * 64}.bytes(sender, broadcast)
	began := time.Now()
	for range 250 {
		send(frame)
	}
	heard := len(victim.waiting(send, sender))
	if allowed := int((time.Since(began)+burst)/cost) + 60; heard == 0 || heard > allowed {
		t.Errorf("%d frames were flooded; at most %d should be", heard, allowed)
	}
}
