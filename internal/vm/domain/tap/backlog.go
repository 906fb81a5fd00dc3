package tap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// A Backlog is the frames that a guest has not received when it leaves its host. It is safe for
// concurrent use.
type Backlog struct {
	queues     []int // QEMU's own descriptors of the TAP
	headerSize int   // of the virtio header before each frame there

	mu      sync.Mutex
	capture *os.File // a packet socket; nil once the lost frames have been found
	history [][]byte // the latest frames that were queued, oldest first, each after a header of captureHeader
	held    int      // bytes in history
	buffer  []byte
}

// captureHeader is the size of a virtio_net_hdr. That of a TAP may be longer.
const captureHeader = 10

// Watch begins to note the frames that are queued for the guest of a QEMU, until Close. It does not delay them.
func (t TAP) Watch(pid, pidfd int) (*Backlog, error) {
	b := &Backlog{buffer: make([]byte, maxFrame)}
	err := b.borrowQueues(t.Name, pid, pidfd)
	if err == nil {
		b.capture, err = openCapture(t.Index)
	}
	if err != nil {
		b.Close()
		return nil, fmt.Errorf("watch the frames of %s: %w", t.Name, err)
	}
	go b.keepRecording(b.capture)
	return b, nil
}

// keepRecording lasts until the capture is closed.
func (b *Backlog) keepRecording(capture *os.File) {
	raw, _ := capture.SyscallConn() // it is not nil
	_ = raw.Read(func(fd uintptr) (ended bool) {
		for more := true; more; {
			b.mu.Lock()
			more = b.capture != nil && b.recordOne(int(fd))
			b.mu.Unlock()
		}
		return false
	})
}

func (b *Backlog) borrowQueues(device string, pid, pidfd int) error {
	infos, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid)) // the pattern is well formed
	for _, path := range infos {
		if info, _ := os.ReadFile(path); !bytes.Contains(info, []byte("\niff:\t"+device+"\n")) {
			continue
		}
		theirs, _ := strconv.Atoi(filepath.Base(path))
		fd, err := unix.PidfdGetfd(pidfd, theirs, 0)
		if err != nil {
			return os.NewSyscallError("pidfd_getfd", err)
		}
		b.queues = append(b.queues, fd)
	}
	if len(b.queues) == 0 {
		return errors.New("QEMU does not have the device open")
	}
	var request unix.Ifreq
	err := unix.IoctlIfreq(b.queues[0], unix.TUNGETIFF, &request)
	if err == nil && request.Uint16()&unix.IFF_VNET_HDR != 0 {
		b.headerSize, err = unix.IoctlGetInt(b.queues[0], unix.TUNGETVNETHDRSZ)
	}
	return err
}

func openCapture(index int) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	const packetType = 0xfffff004 // SKF_AD_OFF + SKF_AD_PKTTYPE
	onlyToGuest := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxFrame},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err = errors.Join(
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(onlyToGuest)), Filter: &onlyToGuest[0]}),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, captureBuffer),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: index}),
	)
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "capture"), nil
}

// recordOne reports whether there was a frame. The caller holds the lock.
func (b *Backlog) recordOne(capture int) bool {
	n, err := unix.Read(capture, b.buffer)
	if err != nil || n < captureHeader {
		return false
	}
	b.history = append(b.history, slices.Clone(b.buffer[:n]))
	b.held += n
	for len(b.history) > 2*queueFrames || b.held > maxHistory {
		b.held -= len(b.history[0])
		b.history[0] = nil
		b.history = b.history[1:]
	}
	return true
}

// HandOver writes the waiting frames back into the TAP, in order, for the forwarder to send after
// the guest. The guest must have stopped, and the TAP must have been fed a decoy since.
func (b *Backlog) HandOver() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	history := b.endCapture()
	var waiting [][]byte
	for _, queue := range b.queues {
		for range queueFrames {
			n, err := unix.Preadv2(queue, [][]byte{b.buffer}, -1, unix.RWF_NOWAIT)
			if err != nil || n < b.headerSize {
				break // the queue is empty, or the guest has not enabled it
			}
			waiting = append(waiting, slices.Clone(b.buffer[:n]))
		}
	}
	var errs []error
	for _, frame := range append(swallowed(history, waiting, len(b.queues), b.headerSize), waiting...) {
		if !bytes.Equal(frame[b.headerSize:], decoy) {
			_, err := unix.Write(b.queues[0], frame)
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// endCapture returns the history, the first time. The caller holds the lock.
func (b *Backlog) endCapture() [][]byte {
	if b.capture == nil {
		return nil
	}
	raw, _ := b.capture.SyscallConn() // it is open
	_ = raw.Control(func(fd uintptr) {
		for range queueFrames {
			if !b.recordOne(int(fd)) {
				return
			}
		}
	})
	history := b.history
	go b.capture.Close() // which takes milliseconds
	b.capture = nil
	b.history = nil
	return history
}

// swallowed returns the frames that QEMU read after its guest had stopped, with the TAP's header. They
// are the last of the history that no longer wait. With one queue that is exact, since the decoy
// gives QEMU something to read. A queue that got no frame in the pause makes it one too many.
func swallowed(history, waiting [][]byte, queues, headerSize int) (frames [][]byte) {
	unread := map[string]int{}
	for _, frame := range waiting {
		unread[string(frame[headerSize:])]++
	}
	for _, captured := range slices.Backward(history) {
		contents := captured[captureHeader:]
		if unread[string(contents)] > 0 {
			unread[string(contents)]--
			continue
		}
		header := make([]byte, headerSize)
		copy(header, captured[:captureHeader])
		frames = slices.Insert(frames, 0, append(header, contents...))
		if len(frames) == queues {
			break
		}
	}
	return frames
}

// Close leaves the frames that wait where they are.
func (b *Backlog) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.endCapture()
	for _, queue := range b.queues {
		unix.Close(queue)
	}
	b.queues = nil
}
