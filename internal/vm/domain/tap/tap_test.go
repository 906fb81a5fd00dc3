package tap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// largeFrame is 60,000 bytes of TCP, after a header that asks for segments of 1,400.
func largeFrame() []byte {
	frame := make([]byte, captureHeader+60_000)
	frame[0], frame[1] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4
	for i, field := range []uint16{54, 1400, 34, 16} { // the headers' length, the segments', and the checksum's start and offset
		binary.NativeEndian.PutUint16(frame[2+2*i:], field)
	}
	copy(frame[captureHeader:], []byte{0: 2, 6: 2, 11: 1, 12: 0x08, 14: 0x45, 22: 64, 23: unix.IPPROTO_TCP, 46: 0x50})
	binary.BigEndian.PutUint16(frame[captureHeader+16:], 60_000-14)
	return frame
}

// The guest has asked for large frames, and then reads none.
func TestADeafDomainHoldsLittleOfItsHostsMemory(t *testing.T) {
	must.Do(t, namespace.Fresh(func() error {
		device := must.Get(newDevice(1))
		defer device.Fds[0].Close()
		queue := int(device.Fds[0].Fd())
		tap := must.Get(Find("vnet0", fleet.MAC{}, 1))
		host := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0))
		defer unix.Close(host)
		err := errors.Join(tap.Take(), unix.IoctlSetInt(queue, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
			unix.SetsockoptInt(host, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
		if err != nil {
			return err
		}
		frame, buffer := largeFrame(), make([]byte, maxFrame)
		fill := func(count int) (frames, bytes int) {
			for range count {
				_ = unix.Sendto(host, frame, 0, &unix.SockaddrLinklayer{Ifindex: tap.Index}) // the queue may be full
			}
			for {
				n, err := unix.Preadv2(queue, [][]byte{buffer}, -1, unix.RWF_NOWAIT)
				if err != nil {
					return frames, bytes
				}
				frames, bytes = frames+1, bytes+n
			}
		}
		if frames, bytes := fill(2000); frames != queueFrames || bytes > 64<<20 {
			return fmt.Errorf("%d frames wait for the guest: %d MiB", frames, bytes>>20)
		}
		if err := tap.GiveBack(); err != nil {
			return err
		}
		if frames, _ := fill(1); frames != 1 {
			return fmt.Errorf("after a release, one large frame comes as %d", frames)
		}
		return nil
	}))
}
