// Package starter runs an arriving guest while libvirt is still asking its QEMU about the devices.
//
// libvirt has QEMU's only monitor, and passes no command on during an arrival. But it makes that monitor's
// socket before it starts QEMU, and the monitor serves its clients in order. So a starter gets in first, has
// QEMU attach its debugger's stub to a private socket, and leaves. The stub passes commands to a monitor of its own.
//
// Nothing depends on a starter: libvirt runs the guest anyway. The caller decides when running it is safe.
// See journal/domain-pause.md.
package starter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// lookInterval is how often the socket of a new monitor is looked for. libvirt connects to it after its
// hooks have run and QEMU has been launched, which takes it tens of milliseconds.
const lookInterval = 2 * time.Millisecond

// name is that of the socket in QEMU.
const name = "ferry-starter"

// A Starter is for one use. Close must be called at last.
type Starter struct {
	stub  *os.File
	heard []byte
}

// During calls launch, in which libvirt starts the QEMU of the domain with that UUID. monitors lists the
// sockets that could be that QEMU's. The starter is nil if libvirt came first, or QEMU would not give one.
func During(launch func() error, uuid string, monitors func() []string) (*Starter, error) {
	ctx, launched := context.WithCancel(context.Background())
	found, tried := make(chan *Starter, 1), monitors()
	go func() {
		defer close(found)
		for wait.For(ctx, lookInterval) {
			for _, path := range monitors() {
				if slices.Contains(tried, path) {
					continue
				}
				if monitor, err := net.Dial("unix", path); err == nil { // or it is not listening yet
					tried = append(tried, path)
					if s, err := attach(ctx, monitor.(*net.UnixConn), uuid); err == nil {
						found <- s
						return
					}
				}
			}
		}
	}()
	err := launch()
	launched()
	s := <-found
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// attach closes the monitor's connection.
func attach(ctx context.Context, conn *net.UnixConn, uuid string) (*Starter, error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.CloseRead() })() // fails only if it has ended
	socket, err := conn.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	monitor, err := qemu.NewMonitor(socket, func(qemu.Event) {})
	if err != nil {
		return nil, err
	}
	var found struct{ UUID string }
	if err := monitor.Run(qemu.Command{Name: "query-uuid", Result: &found}); err != nil || !strings.EqualFold(found.UUID, uuid) {
		return nil, errors.Join(err, errors.New("the monitor is another domain's"))
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	s, theirs := &Starter{stub: os.NewFile(uintptr(pair[0]), name)}, os.NewFile(uintptr(pair[1]), name)
	defer theirs.Close()
	address := qemu.Object{"type": "fd", "data": qemu.Object{"str": name}}
	err = monitor.Run(
		qemu.Command{Name: "getfd", Arguments: qemu.Object{"fdname": name}, File: theirs},
		qemu.Command{Name: "chardev-add", Arguments: qemu.Object{"id": name, "backend": qemu.Object{"type": "socket", "data": qemu.Object{"addr": address, "server": false}}}},
		qemu.Command{Name: "human-monitor-command", Arguments: qemu.Object{"command-line": "gdbserver chardev:" + name}},
	)
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// The stub answers a command with done, after a packet that begins with said for each line of its output.
const done, said = "$OK#", "$O"

// command does not wait. The stub takes its first byte for an acknowledgement. If the guest is running,
// the second stops it, and is not part of the packet.
func (s *Starter) command(line string) {
	packet, sum := fmt.Sprintf("qRcmd,%x", line), byte(0)
	for _, b := range []byte(packet) {
		sum += b
	}
	s.heard = nil
	_, _ = unix.SendmsgN(ipc.Descriptor(s.stub), fmt.Appendf(nil, "++$%s#%02x", packet, sum), nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) // or else no answer comes
}

// Ping asks whether QEMU is responsive. Nothing may have told it to run the guest yet.
func (s *Starter) Ping() { s.command(" ") }

// HasAnswered reports whether QEMU has carried out the last Ping or Start. It does not wait.
func (s *Starter) HasAnswered() bool {
	room := make([]byte, 4096-len(s.heard))
	if n, _, err := unix.Recvfrom(ipc.Descriptor(s.stub), room, unix.MSG_DONTWAIT); err == nil {
		s.heard = append(s.heard, room[:n]...)
	}
	return bytes.Contains(s.heard, []byte(done))
}

// Start tells QEMU to run the guest, and does not wait. A guest that runs already is stopped for that moment.
func (s *Starter) Start() { s.command("cont") }

// HasComplained reports whether QEMU has answered Start with an error or a warning.
func (s *Starter) HasComplained() bool {
	return s.HasAnswered() && bytes.Count(s.heard, []byte(said)) > 1
}

// Close leaves the stub without a socket, for good. The starter may be nil.
func (s *Starter) Close() {
	if s != nil {
		s.stub.Close()
	}
}
