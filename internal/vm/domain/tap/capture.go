package tap

import (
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
	history []Frame // oldest first, and with no gap
	held    int     // bytes in history
	reader  frameReader
}

// A socket's filter can load these: SKF_AD_OFF, plus SKF_AD_PKTTYPE or SKF_AD_QUEUE.
const packetType, queueNumber = 0xfffff004, 0xfffff018

func startCapture(index, queue int) (*capture, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: queueNumber},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(queue), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxFrame},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	fd, err := openListener(index, filter)
	if err != nil {
		return nil, err
	}
	c := &capture{socket: os.NewFile(uintptr(fd), "capture")}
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
	frame := c.reader.read(socket)
	if frame == nil {
		// With a gap in the history, a frame that the guest has had could pass for the swallowed one.
		if counts, err := unix.GetsockoptTpacketStats(socket, unix.SOL_PACKET, unix.PACKET_STATISTICS); err != nil || counts.Drops > 0 {
			c.history = nil
			c.held = 0
		}
		return false
	}
	c.history = append(c.history, slices.Clone(frame))
	c.held += len(frame)
	for len(c.history) > 2*queueFrames || c.held > maxHistory {
		c.held -= len(c.history[0])
		c.history[0] = nil
		c.history = c.history[1:]
	}
	return true
}

// sinceDecoy counts the frames that have followed the last decoy. It is zero if there is none.
func (c *capture) sinceDecoy() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := lastDecoyIn(c.history); last >= 0 {
		return len(c.history) - 1 - last
	}
	return 0
}

// forget removes frames that have been taken out of the queue again, from so many of the latest. They
// could otherwise pass for frames that QEMU has swallowed.
func (c *capture) forget(frames []Frame, latest int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catchUp()
	taken := map[string]int{}
	for _, frame := range frames {
		taken[string(frame.contents())]++
	}
	from := max(len(c.history)-latest, 0)
	for i, frame := range slices.Backward(c.history[from:]) {
		if taken[string(frame.contents())] > 0 {
			taken[string(frame.contents())]--
			c.held -= len(frame)
			c.history[from+i] = nil
		}
	}
	c.history = slices.DeleteFunc(c.history, func(frame Frame) bool { return frame == nil })
}

// catchUp reports whether it has noted every frame so far. The caller holds the lock.
func (c *capture) catchUp() (hasAll bool) {
	raw, _ := c.socket.SyscallConn() // it is not nil
	_ = raw.Control(func(fd uintptr) {
		for n := 0; n < queueFrames && !hasAll; n++ {
			hasAll = !c.recordOne(int(fd))
		}
	})
	return hasAll
}

// takeHistory returns the history and begins another. It returns nothing if frames come faster than they can be noted.
func (c *capture) takeHistory() (history []Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.catchUp() {
		history = c.history
	}
	c.history, c.held = nil, 0
	return history
}

// end is takeHistory for the last time.
func (c *capture) end() []Frame {
	history := c.takeHistory()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	go c.socket.Close() // which takes milliseconds
	return history
}
