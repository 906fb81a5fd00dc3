package tap

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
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
	bug := knownbug.Expect(t, 27, "of 141 frames")
	defer bug.End()
	if err := namespace.Fresh(func() error { return pause(1, 1, true) }); err != nil {
		bug.Error(err)
	}
}

func pause(queues, beforeDecoys int, calledOff bool) error {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "vnet0"}, Mode: netlink.TUNTAP_MODE_TAP, NonPersist: true,
		Queues: queues, Flags: netlink.TUNTAP_MULTI_QUEUE | netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return err
	}
	for _, queue := range device.Fds {
		defer queue.Close()
	}
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/vnet0/disable_ipv6", []byte("1"), 0) // the kernel may have no IPv6
	if err := netlink.LinkSetUp(device); err != nil {
		return err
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

	if err := unix.Bind(host, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: tap.Index}); err != nil {
		return err
	}
	if calledOff {
		backlog.Close()
		for queue := int(device.Fds[0].Fd()); take(queue, backlog.headerSize); {
			if isDecoy(buffer[backlog.headerSize:][:len(decoy(0))]) {
				arrived = arrived[:len(arrived)-1]
			}
		}
	} else if err := backlog.HandOver(); err != nil {
		return err
	}
	for take(host, 0) {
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
