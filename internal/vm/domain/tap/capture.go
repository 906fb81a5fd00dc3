package tap

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A capture notes the latest frames that are put into one of a TAP's queues.
type capture struct {
	socket *os.File // a packet socket

	mu      sync.Mutex
	ended   bool
	history [][]byte // oldest first, and with no gap; each frame is after a header of captureHeader
	held    int      // bytes in history
	buffer  []byte
}

// captureHeader is the size of a virtio_net_hdr. That of a TAP may be longer.
const captureHeader = 10

func startCapture(index, queue int) (*capture, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	const packetType, queueNumber = 0xfffff004, 0xfffff018 // SKF_AD_OFF, plus SKF_AD_PKTTYPE or SKF_AD_QUEUE
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: queueNumber},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(queue), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxFrame},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err = errors.Join(
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, captureBuffer),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: index}),
	)
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	c := &capture{socket: os.NewFile(uintptr(fd), "capture"), buffer: make([]byte, maxFrame)}
	go c.keepRecording()
	return c, nil
}

// keepRecording lasts until the capture ends.
func (c *capture) keepRecording() {
	raw, _ := c.socket.SyscallConn() // it is not nil
	_ = raw.Read(func(fd uintptr) (ended bool) {
		for more := true; more; {
			c.mu.Lock()
			more = !c.ended && c.recordOne(int(fd))
			c.mu.Unlock()
		}
		return false
	})
}

// recordOne reports whether there was a frame. The caller holds the lock.
func (c *capture) recordOne(socket int) bool {
	n, err := unix.Read(socket, c.buffer)
	if err != nil || n < captureHeader {
		// With a gap in the history, a frame that the guest has had could pass for the swallowed one.
		if counts, err := unix.GetsockoptTpacketStats(socket, unix.SOL_PACKET, unix.PACKET_STATISTICS); err != nil || counts.Drops > 0 {
			c.history = nil
			c.held = 0
		}
		return false
	}
	c.history = append(c.history, slices.Clone(c.buffer[:n]))
	c.held += n
	for len(c.history) > 2*queueFrames || c.held > maxHistory {
		c.held -= len(c.history[0])
		c.history[0] = nil
		c.history = c.history[1:]
	}
	return true
}

// takeHistory returns the history and begins another. It returns nothing if frames come faster than they can be noted.
func (c *capture) takeHistory() (history [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, _ := c.socket.SyscallConn() // it is not nil
	_ = raw.Control(func(fd uintptr) {
		for range queueFrames {
			if !c.recordOne(int(fd)) {
				history = c.history
				return
			}
		}
	})
	c.history, c.held = nil, 0
	return history
}

// end is takeHistory for the last time.
func (c *capture) end() [][]byte {
	history := c.takeHistory()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	go c.socket.Close() // which takes milliseconds
	return history
}
