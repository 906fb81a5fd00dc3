// Package pathprobe measures the network between the machines of a run, without Ferry.
//
// Every machine sends every other a small datagram at a steady rate, outside the lab's
// namespaces and links, and records the times when those that it expects were late or
// lost. The judge sets these stalls beside what went wrong. They excuse nothing.
package pathprobe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// Port is the UDP port of every machine's probe.
const Port = 7411

// A Probe is one machine's end of all its paths.
type Probe struct {
	conn     *net.UDPConn
	machines []netip.Addr // by part
	self     int
	stop     func()
	running  sync.WaitGroup
}

// Listen opens the probe of machines[self], in the caller's network namespace.
func Listen(machines []netip.Addr, self int) (*Probe, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(machines[self], Port)))
	if err != nil {
		return nil, fmt.Errorf("open the probe of the paths between machines: %w", err)
	}
	if err := errors.Join(stampArrivals(conn), conn.SetReadBuffer(socketBuffer)); err != nil {
		conn.Close()
		return nil, fmt.Errorf("set up the probe of the paths between machines: %w", err)
	}
	return &Probe{conn: conn, machines: machines, self: self}, nil
}

// stampArrivals has the kernel say when each datagram came, so that a slow reader is
// not taken for a slow path.
func stampArrivals(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	return errors.Join(err, refused)
}

// Interval is the time between two datagrams on one path, among that many machines.
func Interval(machines int) time.Duration {
	return tick * time.Duration((machines+datagramsPerTick-1)/datagramsPerTick)
}

// Start probes until Stop, and calls stalled for each stall of this machine or of a path to it.
func (p *Probe) Start(ctx context.Context, stalled func(record.Stall)) {
	ctx, p.stop = context.WithCancel(ctx)
	p.running.Go(func() { p.send(ctx, stalled) })
	p.running.Go(func() { p.receive(stalled) })
}

// Stop returns once the last stall has been reported.
func (p *Probe) Stop() {
	p.stop()
	p.conn.Close()
	p.running.Wait()
}

// send gives each tick its share of the machines. A tick that comes late shows a stall of
// this machine, and so of all its paths, however seldom each is probed.
func (p *Probe) send(ctx context.Context, stalled func(record.Stall)) {
	runtime.LockOSThread() // for good, so that the thread's priority ends with it
	priority.SetThreadRealtime(0)
	rest := unix.NsecToTimespec(int64(tick))
	for number := uint64(1); ctx.Err() == nil; number++ {
		for some := range slices.Chunk(p.machines, datagramsPerTick) {
			began := time.Now()
			for _, addr := range some {
				p.sendTo(addr, number)
			}
			_ = unix.Nanosleep(&rest, nil) // a signal only makes the next tick early
			if late := time.Since(began) - tick; late >= shortestStall {
				stalled(record.Stall{From: p.self, To: p.self, Start: began, End: time.Now(), Held: late})
			}
		}
	}
}

func (p *Probe) sendTo(addr netip.Addr, number uint64) {
	if addr == p.machines[p.self] {
		return
	}
	packet := binary.BigEndian.AppendUint64(nil, number)
	packet = binary.BigEndian.AppendUint64(packet, uint64(time.Now().UnixNano()))
	_, _ = p.conn.WriteToUDPAddrPort(packet, netip.AddrPortFrom(addr, Port)) // its receiver counts it as lost
}

func (p *Probe) receive(stalled func(record.Stall)) {
	paths := make([]path, len(p.machines))
	for part := range paths {
		paths[part] = path{from: part, to: p.self, interval: Interval(len(p.machines)), stalled: stalled}
	}
	packet := make([]byte, 16)
	stamp := make([]byte, unix.CmsgSpace(16))
	for {
		n, _, _, sender, err := p.conn.ReadMsgUDPAddrPort(packet, stamp)
		if errors.Is(err, net.ErrClosed) {
			break
		}
		part := slices.Index(p.machines, sender.Addr().Unmap())
		if err != nil || n < len(packet) || part < 0 {
			continue
		}
		paths[part].hear(datagram{
			number:  binary.BigEndian.Uint64(packet),
			sent:    int64(binary.BigEndian.Uint64(packet[8:])),
			arrived: arrivalTime(stamp),
		})
	}
	for i := range paths {
		paths[i].endStall()
	}
}

// arrivalTime reads the control message of SO_TIMESTAMPNS.
func arrivalTime(stamp []byte) int64 {
	seconds := binary.NativeEndian.Uint64(stamp[unix.CmsgLen(0):])
	nanoseconds := binary.NativeEndian.Uint64(stamp[unix.CmsgLen(8):])
	return time.Unix(int64(seconds), int64(nanoseconds)).UnixNano()
}
