package tap

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A gauge tells how many frames wait in a TAP's queues, which the kernel does not. It counts the frames
// that enter them, and the device counts those that have been read or dropped. It is for one goroutine.
type gauge struct {
	counter int // a packet socket that nobody reads
	device  string
	qemu    procfs.Proc

	entered, left int // at least so many have left
	offset        int // of the device's count from left
}

func openGauge(device TAP, pid int) (*gauge, error) {
	qemu, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	counter, err := openListener(device.Index, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
	})
	if err != nil {
		return nil, fmt.Errorf("count the frames of %s: %w", device.Name, err)
	}
	_ = unix.SetsockoptInt(counter, unix.SOL_SOCKET, unix.SO_RCVBUF, 0) // a full socket counts a frame without copying it
	g := &gauge{counter: counter, device: device.Name, qemu: qemu}
	g.zero()
	return g, nil
}

// atMost takes one system call. It is exact only just after zero, noteEmpty or measure.
func (g *gauge) atMost() int {
	if counts, err := unix.GetsockoptTpacketStats(g.counter, unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
		g.entered += int(counts.Packets)
	}
	return g.entered - g.left
}

// noteEmpty says that the queues have been seen empty since the last call of atMost.
func (g *gauge) noteEmpty() { g.left = g.entered }

// measure reads the counts of all the host's devices. netlink would give one's, but waits for the kernel's lock on all networks.
func (g *gauge) measure() int {
	before := g.entered
	if count, known := g.devicesCount(); known {
		g.atMost()
		g.offset = max(g.offset, count-g.entered) // some were waiting before the count began
		g.left = max(g.left, count-g.offset)
	}
	return max(before-g.left, 0)
}

// zero takes the queues to be empty, and so ends any drift between the two counts.
func (g *gauge) zero() {
	g.atMost()
	g.noteEmpty()
	if count, known := g.devicesCount(); known {
		g.offset = count - g.left
	}
}

func (g *gauge) devicesCount() (count int, known bool) {
	devices, _ := g.qemu.NetDev() // QEMU may have ended
	counts, known := devices[g.device]
	return int(counts.TxPackets + counts.TxDropped), known
}

func (g *gauge) close() { go unix.Close(g.counter) } // which takes milliseconds
