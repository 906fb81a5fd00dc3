package tap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

const flows = 8

// numbered is a frame of one of several flows.
func numbered(n int) []byte {
	frame := decoy(1000 + n%flows)
	frame[0] = 2
	binary.BigEndian.PutUint32(frame[40:], uint32(n))
	return frame
}

// The test plays QEMU, which reads one frame from each queue after its guest has stopped. test/hosts has a real one.
func TestEveryFrameIsHandedOverOrDeliveredOnce(t *testing.T) {
	for _, queues := range []int{1, 4} {
		for _, beforeDecoys := range []int{0, 1, 50} {
			t.Run(fmt.Sprint(queues, " queues, ", beforeDecoys, " frames before the decoys"), func(t *testing.T) {
				must.Do(t, namespace.Fresh(func() error { return pause(queues, beforeDecoys, false) }))
			})
		}
	}
}

func TestAPauseThatIsCalledOffLosesNoFrame(t *testing.T) {
	for _, queues := range []int{1, 4} {
		for _, beforeDecoys := range []int{0, 1, 50} {
			t.Run(fmt.Sprint(queues, " queues, ", beforeDecoys, " frames before the decoys"), func(t *testing.T) {
				must.Do(t, namespace.Fresh(func() error { return pause(queues, beforeDecoys, true) }))
			})
		}
	}
}

// oneRead stands in for the counter of a QEMU that uses vhost-net.
func oneRead() *readCounter {
	event, kernel, _ := os.Pipe()
	defer kernel.Close()
	for range 2 {
		kernel.Write(binary.NativeEndian.AppendUint64(nil, 1))
	}
	return &readCounter{event}
}

// newDevice is called in a namespace of the test's own.
func newDevice(queues int) (*netlink.Tuntap, error) {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "vnet0"}, Mode: netlink.TUNTAP_MODE_TAP, NonPersist: true,
		Queues: queues, Flags: netlink.TUNTAP_MULTI_QUEUE | netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return nil, err
	}
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/vnet0/disable_ipv6", []byte("1"), 0) // the kernel may have no IPv6
	return device, netlink.LinkSetUp(device)
}

func pause(queues, beforeDecoys int, calledOff bool) error {
	device := must.Get(newDevice(queues))
	for _, queue := range device.Fds {
		defer queue.Close()
	}
	tap := must.Get(Find("vnet0", fleet.MAC{}, queues))
	backlog := must.Get(tap.Watch(os.Getpid()))
	defer backlog.Close()

	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	host := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0))
	defer unix.Close(host)
	sent := 0
	send := func(count int) {
		for range count {
			_ = unix.Sendto(host, numbered(sent), 0, &unix.SockaddrLinklayer{Ifindex: tap.Index})
			sent++
		}
	}
	var arrived []int
	buffer := make([]byte, 2000)
	take := func(fd, header int) bool {
		_, err := unix.Preadv2(fd, [][]byte{buffer}, -1, unix.RWF_NOWAIT)
		if err == nil && header >= 0 {
			arrived = append(arrived, int(binary.BigEndian.Uint32(buffer[header+40:])))
		}
		return err == nil
	}

	send(100)
	for _, queue := range device.Fds {
		for take(int(queue.Fd()), backlog.headerSize) {
		}
	}
	send(beforeDecoys)
	if err := tap.FeedDecoys(); err != nil {
		return err
	}
	for _, queue := range device.Fds {
		take(int(queue.Fd()), -1)
	}
	send(40)

	if calledOff {
		backlog.vhost = true
		for i := range backlog.reads {
			backlog.reads[i] = oneRead()
		}
		if err := backlog.PutBack(); err != nil {
			return err
		}
		for _, queue := range device.Fds {
			for take(int(queue.Fd()), backlog.headerSize) {
			}
		}
	} else {
		if err := errors.Join(unix.Bind(host, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: tap.Index}), backlog.HandOver()); err != nil {
			return err
		}
		for take(host, 0) {
		}
	}
	slices.SortStableFunc(arrived, func(a, b int) int { return a%flows - b%flows })
	var want []int
	for flow := range flows {
		for n := flow; n < sent; n += flows {
			want = append(want, n)
		}
	}
	if !slices.Equal(arrived, want) {
		return fmt.Errorf("of %d frames, these arrived, by flow: %v", sent, arrived)
	}
	return nil
}
