package redirect

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// The tests play both QEMUs and the switch, on real TAPs. Package test has real ones.

// TestMain gives the whole process a network namespace of its own, since a redirect has many threads.
func TestMain(m *testing.M) {
	if os.Getenv("FERRY_OWN_NETWORK") == "" {
		runtime.LockOSThread()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			panic(err)
		}
		panic(unix.Exec("/proc/self/exe", os.Args, append(os.Environ(), "FERRY_OWN_NETWORK=1")))
	}
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0) // the kernel may have no IPv6
	os.Exit(m.Run())
}

const header = 10

var guest = fleet.MAC{2, 0, 0, 0, 0, 0x60}

// A device is a TAP in a bridge, whose other port is the test's.
type device struct {
	Port
	queues []*os.File
	uplink *os.File
}

func newTAP(t *testing.T, name string, queues int, bridge netlink.Link) *netlink.Tuntap {
	link := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP, NonPersist: true,
		Queues: queues, Flags: netlink.TUNTAP_MULTI_QUEUE | netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR,
	}
	must.Do(t, netlink.LinkAdd(link))
	t.Cleanup(func() {
		netlink.LinkDel(link)
		for _, queue := range link.Fds {
			queue.Close()
		}
	})
	must.Do(t, unix.IoctlSetInt(int(link.Fds[0].Fd()), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
	must.Do(t, netlink.LinkSetMaster(link, bridge))
	must.Do(t, netlink.LinkSetUp(link))
	return link
}

func newDevice(t *testing.T, name string, queues int) *device {
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: name + "-br", Flags: net.FlagUp}, MulticastSnooping: new(false)}
	must.Do(t, netlink.LinkAdd(bridge))
	t.Cleanup(func() { netlink.LinkDel(bridge) })
	d := &device{queues: newTAP(t, name, queues, bridge).Fds, uplink: newTAP(t, name+"-up", 1, bridge).Fds[0]}
	d.Port = Port{Name: Name{MAC: guest}, TAP: must.Get(tap.Find(name, guest, queues))}
	for d.arrive(numbered(0)); len(d.read()) == 0; d.arrive(numbered(0)) { // the bridge takes a moment to forward
		time.Sleep(10 * time.Millisecond)
	}
	return d
}

// arrive has the switch send frames to the port.
func (d *device) arrive(frames ...tap.Frame) {
	for _, frame := range frames {
		must.Get(d.uplink.Write(frame))
	}
}

// read returns what the guest would get, less the decoys.
func (d *device) read() (frames []tap.Frame) {
	buffer := make([]byte, tap.MaxFrame)
	for _, queue := range d.queues {
		for {
			n, err := unix.Preadv2(int(queue.Fd()), [][]byte{buffer}, -1, unix.RWF_NOWAIT)
			if err != nil {
				break
			}
			if buffer[header] != 6 {
				frames = append(frames, slices.Clone(buffer[:n]))
			}
		}
	}
	return frames
}

// swallow reads one frame from each queue, as a QEMU does whose guest has stopped.
func (d *device) swallow() {
	for _, queue := range d.queues {
		unix.Preadv2(int(queue.Fd()), [][]byte{make([]byte, tap.MaxFrame)}, -1, unix.RWF_NOWAIT)
	}
}

// numbered is a frame for the guest, of the type that is kept for experiments.
func numbered(n int) tap.Frame {
	return binary.BigEndian.AppendUint32(slices.Concat(make([]byte, header), guest[:], []byte{2, 0, 0, 0, 0, 1, 0x88, 0xb5}), uint32(n))
}

func series(from, count int) (frames []tap.Frame) {
	for n := range count {
		frames = append(frames, numbered(from+n))
	}
	return frames
}

func broadcast(n int) tap.Frame {
	frame := numbered(n)
	copy(frame[header:], bytes.Repeat([]byte{0xff}, 6))
	return frame
}

// offloaded is TCP on a VLAN, without its checksum. If it is long, it asks to be cut into segments.
func offloaded(length int) tap.Frame {
	frame := slices.Concat(numbered(0)[:header+12], []byte{0x81, 0, 0, 7, 0x08, 0, 0x45, 14: 64, 15: unix.IPPROTO_TCP, 38: 0x50}, make([]byte, length))
	ip := frame[header+18:]
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	frame[0] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	binary.NativeEndian.PutUint16(frame[6:], 38)
	binary.NativeEndian.PutUint16(frame[8:], 16)
	if length > 1400 {
		frame[1] = unix.VIRTIO_NET_HDR_GSO_TCPV4
		binary.NativeEndian.PutUint16(frame[4:], 1400)
	}
	return frame
}

// describe leaves out the length of a frame's headers, which is only a hint.
func describe(frames []tap.Frame) (texts []string) {
	for _, f := range frames {
		texts = append(texts, fmt.Sprintf("%x %x %.40x/%d", f[:2], f[4:header], f[header:], len(f)))
	}
	return texts
}

type unbuffered struct{ net.Conn }

func (unbuffered) Flush() error { return nil }

// A move is both ends of a redirect, for a guest that still runs on its source.
type move struct {
	t        *testing.T
	old, new *device
	backlog  *tap.Backlog
	sender   *Sender
	receiver *Receiver
	ended    chan error
}

func (m *move) serve() Conn {
	near, far := net.Pipe()
	ctx, end := context.WithCancel(context.Background())
	m.t.Cleanup(end)
	receiver, ended := NewReceiver(), make(chan error, 1)
	m.receiver, m.ended = receiver, ended
	go func() {
		_, err := receiver.Serve(ctx, unbuffered{far}, []Port{m.new.Port}, os.Getpid())
		ended <- err
	}()
	return unbuffered{near}
}

func newMove(t *testing.T, queues int) *move {
	m := &move{t: t, old: newDevice(t, "old", queues), new: newDevice(t, "new", queues)}
	m.backlog = must.Get(m.old.TAP.Watch(os.Getpid()))
	m.sender = must.Get(Offer(m.serve(), []Port{m.old.Port}, os.Getpid()))
	t.Cleanup(m.backlog.Close)
	t.Cleanup(m.sender.Close)
	return m
}

// stop has the old QEMU swallow the first of these frames.
func (m *move) stop(first ...tap.Frame) {
	m.old.read()
	m.old.arrive(first...)
	must.Do(m.t, m.backlog.FeedDecoys())
	m.old.swallow()
}

func (m *move) flood(frames ...tap.Frame) {
	m.old.arrive(frames...)
	m.new.arrive(frames...)
}

func (m *move) commit() {
	m.receiver.NoteCommitted()
	m.sender.Start(func(tap.TAP) func() tap.Unread {
		unread := m.backlog.Take()
		return func() tap.Unread { return unread }
	})
}

// run is the guest on its destination. It returns what that gets until the redirect ends by itself.
func (m *move) run(count int) (got []tap.Frame) {
	for until := time.Now().Add(10 * time.Second); len(got) < count && time.Now().Before(until); time.Sleep(time.Millisecond) {
		got = append(got, m.new.read()...)
	}
	m.receiver.NoteResumed()
	m.sender.Await(m.t.Context())
	must.Do(m.t, <-m.ended)
	return append(got, m.new.read()...)
}

func expectFrames(t *testing.T, got, want []string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("the guest got %d frames, and not %d:\n%.400s\ninstead of\n%.400s", len(got), len(want), strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestTheFramesOfAPauseFollowTheGuestInOrder(t *testing.T) {
	for name, frames := range map[string][]tap.Frame{
		"a few":                   series(1, 50),
		"more than a queue holds": series(1, 5000),
		"one frame again":         slices.Repeat(series(1, 1), 50),
		"offloaded, on a VLAN":    {offloaded(100), offloaded(60_000), offloaded(200)},
	} {
		for _, queues := range []int{1, 4} {
			t.Run(fmt.Sprint(name, ", ", queues, " queues"), func(t *testing.T) {
				m := newMove(t, queues)
				m.stop(frames[:2]...)
				m.receiver.NoteLoaded()
				m.old.arrive(frames[2:]...)
				m.commit()
				got, want := describe(m.run(len(frames))), describe(frames)
				if queues > 1 && strings.Contains(name, "VLAN") { // the kernel does not keep such a flow to one queue
					slices.Sort(got)
					slices.Sort(want)
				}
				expectFrames(t, got, want)
			})
		}
	}
}

func TestAFrameThatReachesBothPortsIsDeliveredOnce(t *testing.T) {
	m := newMove(t, 1)
	m.flood(broadcast(1), numbered(2)) // the guest has these on its source
	m.stop()
	m.flood(broadcast(3), numbered(4))
	m.receiver.NoteLoaded()
	m.flood(broadcast(5), numbered(6))
	m.new.arrive(numbered(7))

	// A wire pads a short frame.
	m.old.arrive(broadcast(8))
	padded := append(broadcast(8), make([]byte, 42)...)
	m.new.arrive(padded)

	// The guest's own frames come back to the old port, whichever MAC it sends them from.
	own, nested := broadcast(9), broadcast(10)
	copy(own[header+6:], guest[:])
	nested[header+11] = 0x61
	must.Get(m.new.queues[0].Write(nested))
	m.old.arrive(own, nested)

	m.old.arrive(broadcast(11)) // the new port is not in its group yet
	m.commit()
	want := []tap.Frame{broadcast(5), numbered(6), numbered(7), padded, broadcast(3), numbered(4), broadcast(11)}
	expectFrames(t, describe(m.run(len(want))), describe(want))
}

func TestAGuestThatStaysGetsTheFramesOfItsPause(t *testing.T) {
	for _, redirected := range []bool{false, true} {
		t.Run(fmt.Sprint("redirected: ", redirected), func(t *testing.T) {
			m, frames := newMove(t, 1), series(1, 3000)
			m.stop()
			m.receiver.NoteLoaded()
			m.old.arrive(frames...)
			if time.Sleep(100 * time.Millisecond); redirected {
				m.commit()
				must.Do(t, m.sender.Recall())
			}
			must.Do(t, m.backlog.PutBack())
			var got []tap.Frame
			for until := time.Now().Add(10 * time.Second); len(got) < len(frames) && time.Now().Before(until); time.Sleep(time.Millisecond) {
				got = append(got, m.old.read()...)
			}
			expectFrames(t, describe(got), describe(frames))
		})
	}
}

func TestARedirectOutlastsALateSourceAndASlowGuest(t *testing.T) {
	m, frames := newMove(t, 1), series(1, 3000)
	m.stop()
	m.receiver.NoteLoaded()
	m.old.arrive(frames...)
	m.receiver.NoteCommitted()
	m.receiver.NoteResumed()
	time.Sleep(2 * quietTime)
	m.commit()
	time.Sleep(2 * quietTime)
	expectFrames(t, describe(m.run(len(frames))), describe(frames))
}

func TestASourceReachesOnlyItsGuestsPortsAndOnlyAfterTheCommit(t *testing.T) {
	m := &move{t: t, new: newDevice(t, "new", 1)}
	for name, names := range map[string][]Name{"another MAC": {{MAC: fleet.MAC{2}}}, "a second port": {{MAC: guest, Nth: 1}}, "twice": {{MAC: guest}, {MAC: guest}}} {
		if _, err := Offer(m.serve(), slices.Repeat([]Port{{Name: names[0]}}, len(names)), 0); err == nil {
			t.Errorf("an offer for %s is accepted", name)
		}
	}

	conn := m.serve()
	m.receiver.NoteLoaded()
	if _, err := Offer(conn, []Port{m.new.Port}, 0); err == nil {
		t.Error("an offer after the pause is accepted, and would discard a running guest's frames")
	}

	for _, bad := range []record{{1, numbered(2)}, {0, numbered(2)[:tap.MinFrame-1]}, {0, make(tap.Frame, tap.MaxFrame+1)}} {
		conn = m.serve()
		must.Do(t, pipe.Greet(conn, []Name{m.new.Name}))
		must.Do(t, pipe.ReadGreeting(conn, new(greeting)))
		m.receiver.NoteLoaded()
		go func() { _, _ = record{0, numbered(1)}.write(conn), bad.write(conn) }()
		time.Sleep(5 * lookEvery)
		expectFrames(t, describe(m.new.read()), nil)
		m.receiver.NoteCommitted()
		if err := <-m.ended; err == nil || !strings.Contains(err.Error(), "the source redirects") {
			t.Errorf("a record of %d bytes for port %d ends the redirect with %v", len(bad.frame), bad.port, err)
		}
		expectFrames(t, describe(m.new.read()), describe(series(1, 1)))
	}
}

// Bug 1563. The guest never reads its first port, as when that interface is down.
func TestADeafPortHoldsUpNoOther(t *testing.T) {
	deaf, working := newDevice(t, "deaf", 1), newDevice(t, "working", 1)
	deaf.Port.Name.Nth = 1
	near, far := net.Pipe()
	receiver, ended := NewReceiver(), make(chan error, 1)
	go func() {
		_, err := receiver.Serve(t.Context(), unbuffered{far}, []Port{deaf.Port, working.Port}, os.Getpid())
		ended <- err
	}()
	must.Do(t, pipe.Greet(unbuffered{near}, []Name{deaf.Port.Name, working.Port.Name}))
	must.Do(t, pipe.ReadGreeting(unbuffered{near}, new(greeting)))
	receiver.NoteLoaded()
	receiver.NoteCommitted()
	frames := series(1, 20)
	go func() {
		for port, frames := range [][]tap.Frame{series(100, 20_000), frames} {
			for _, frame := range frames {
				_ = record{port, frame}.write(near) // the test fails for want of the frames
			}
		}
	}()
	var got []tap.Frame
	for until := time.Now().Add(8 * time.Second); len(got) < len(frames) && time.Now().Before(until); time.Sleep(time.Millisecond) {
		got = append(got, working.read()...)
	}
	expectFrames(t, describe(got), describe(frames))
	near.Close()
	<-ended
}
