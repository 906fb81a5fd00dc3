package hypervisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A Console is a guest's serial port. It keeps the latest of what the guest has written.
// It is safe for concurrent use.
type Console struct {
	port int // a non-blocking stream socket, or -1 if nothing is connected

	mu      sync.Mutex
	kept    []byte
	written int64 // since the copy was launched
}

// ConsoleOutput is a piece of what a guest has written to its console.
type ConsoleOutput struct {
	Text []byte `json:",omitempty"`
	Next int64  `json:",omitempty"` // the offset of the byte after Text
}

// NewConsole returns a console, and the end of it that a hypervisor reads and writes.
func NewConsole() (*Console, *os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("make the guest's console: %w", err)
	}
	// A serial port sends single bytes, and the kernel charges the buffer 768 for each.
	unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, consoleBuffer)
	c := &Console{port: ends[0]}
	go c.listen()
	return c, os.NewFile(uintptr(ends[1]), "console"), nil
}

// NewNotice returns a console that only ever shows one text.
func NewNotice(text string) *Console {
	return &Console{port: -1, kept: []byte(text), written: int64(len(text))}
}

// listen lasts as long as the keeper. It rests after each read, so that a guest which writes
// without end cannot keep it busy.
func (c *Console) listen() {
	for {
		ipc.Await(c.port, time.Now().Add(time.Hour))
		c.collect()
		time.Sleep(consoleRest)
	}
}

// collect takes some of what waits in the socket.
func (c *Console) collect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var piece [16 << 10]byte
	n, _ := unix.Read(c.port, piece[:]) // an error means that nothing waits
	if n > 0 {
		c.kept = append(c.kept[max(len(c.kept)+n-consoleSize, 0):], piece[:n]...)
		c.written += int64(n)
	}
}

// Read returns up to limit bytes from an offset on, or from the oldest that is kept. A negative
// offset counts back from the end.
func (c *Console) Read(offset int64, limit int) ConsoleOutput {
	c.collect()
	c.mu.Lock()
	defer c.mu.Unlock()
	if offset < 0 {
		offset += c.written
	}
	oldest := c.written - int64(len(c.kept))
	first := min(max(offset, oldest), c.written)
	text := c.kept[first-oldest:]
	text = text[:min(len(text), limit)]
	return ConsoleOutput{Text: slices.Clone(text), Next: first + int64(len(text))}
}

// Type gives the guest input.
func (c *Console) Type(input []byte) error {
	if len(input) == 0 || c.port < 0 {
		return nil
	}
	if n, _ := unix.SendmsgN(c.port, input, nil, nil, unix.MSG_NOSIGNAL); n < len(input) {
		return errors.New("the guest is not reading its console")
	}
	return nil
}
