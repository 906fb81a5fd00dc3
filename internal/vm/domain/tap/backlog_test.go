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

// Bug 920. A guest that is seconds behind is paused while QEMU still reads frames from before its move.
func TestAFrameFromBeforeTheWatchIsHandedOverOnce(t *testing.T) {
	for _, queues := range []int{1, 4} {
		for _, suspended := range []bool{false, true} {
			t.Run(fmt.Sprint(queues, " queues, suspended: ", suspended), func(t *testing.T) {
				must.Do(t, namespace.Fresh(func() error {
					w := newWire(queues)
					defer w.close()
					w.send(100)
					backlog := must.Get(w.tap.Watch(os.Getpid()))
					defer backlog.Close()
					if !suspended {
						for _, queue := range w.device.Fds {
							w.take(int(queue.Fd()), backlog.headerSize)
							w.take(int(queue.Fd()), -1)
						}
					}
					return errors.Join(w.tap.FeedDecoys(), w.handOver(backlog), w.check())
				}))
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

// A wire is a TAP whose frames are numbered, and noted as they arrive.
type wire struct {
	device  *netlink.Tuntap
	tap     TAP
	host    int // a packet socket
	sent    int
	arrived []int
}

func newWire(queues int) *wire {
	device := must.Get(newDevice(queues))
	return &wire{device: device, tap: must.Get(Find("vnet0", fleet.MAC{}, queues)), host: must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0))}
}

func (w *wire) close() {
	unix.Close(w.host)
	for _, queue := range w.device.Fds {
		queue.Close()
	}
}

func (w *wire) send(count int) {
	for range count {
		_ = unix.Sendto(w.host, numbered(w.sent), 0, &unix.SockaddrLinklayer{Ifindex: w.tap.Index})
		w.sent++
	}
}

// take reads a frame, and throws it away if header is negative.
func (w *wire) take(fd, header int) bool {
	buffer := make([]byte, 2000)
	_, err := unix.Preadv2(fd, [][]byte{buffer}, -1, unix.RWF_NOWAIT)
	if err == nil && header >= 0 {
		w.arrived = append(w.arrived, int(binary.BigEndian.Uint32(buffer[header+40:])))
	}
	return err == nil
}

// deliver gives the guest all that waits.
func (w *wire) deliver(backlog *Backlog) {
	for _, queue := range w.device.Fds {
		for w.take(int(queue.Fd()), backlog.headerSize) {
		}
	}
}

func (w *wire) handOver(backlog *Backlog) error {
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err := errors.Join(unix.Bind(w.host, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: w.tap.Index}), backlog.HandOver())
	for w.take(w.host, 0) {
	}
	return err
}

// check fails unless each flow's frames have arrived once, and in order.
func (w *wire) check() error {
	slices.SortStableFunc(w.arrived, func(a, b int) int { return a%flows - b%flows })
	var want []int
	for flow := range flows {
		for n := flow; n < w.sent; n += flows {
			want = append(want, n)
		}
	}
	if !slices.Equal(w.arrived, want) {
		return fmt.Errorf("of %d frames, these arrived, by flow: %v", w.sent, w.arrived)
	}
	return nil
}

func pause(queues, beforeDecoys int, calledOff bool) error {
	w := newWire(queues)
	defer w.close()
	backlog := must.Get(w.tap.Watch(os.Getpid()))
	defer backlog.Close()

	w.send(100)
	w.deliver(backlog)
	w.send(beforeDecoys)
	if err := w.tap.FeedDecoys(); err != nil {
		return err
	}
	for _, queue := range w.device.Fds {
		w.take(int(queue.Fd()), -1)
	}
	w.send(40)

	if !calledOff {
		return errors.Join(w.handOver(backlog), w.check())
	}
	backlog.vhost = true
	for i := range backlog.reads {
		backlog.reads[i] = oneRead()
	}
	if err := backlog.PutBack(); err != nil {
		return err
	}
	w.deliver(backlog)
	return w.check()
}
