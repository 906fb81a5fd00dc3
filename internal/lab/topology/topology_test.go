package topology

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// A testbed has racks r0 and r1, and a node with many addresses on the spine.
type testbed struct {
	*Network
	t      testing.TB
	addrs  map[string]netip.Addr
	others []*Network // the other parts, if it is spread
}

// Namespace finds a node on whichever part has it.
func (bed *testbed) Namespace(node string) (*Namespace, error) {
	for _, other := range bed.others {
		if ns, err := other.Namespace(node); err == nil {
			return ns, nil
		}
	}
	return bed.Network.Namespace(node)
}

func testPlan(link, uplink fleet.Rate) Plan {
	return Plan{
		Racks: []Rack{{"r0", uplink}, {"r1", uplink}},
		Nodes: []Node{
			{Name: "a", Rack: "r0", Addr: netip.MustParseAddr("10.1.0.1"), Link: link},
			{Name: "b", Rack: "r0", Addr: netip.MustParseAddr("10.1.0.2"), Link: link},
			{Name: "c", Rack: "r1", Addr: netip.MustParseAddr("10.2.0.1"), Link: link},
			{Name: "d", Rack: "r1", Addr: netip.MustParseAddr("10.2.0.2"), Link: link},
			{Name: "x", Addr: netip.MustParseAddr("10.0.0.1"), Block: netip.MustParsePrefix("10.128.0.0/16")},
		},
		Switch: func(string) *exec.Cmd { return exec.Command("cat") },
	}
}

func newTestbed(t testing.TB, plan Plan) *testbed {
	n, err := Build(plan)
	must.Do(t, err)
	t.Cleanup(func() { must.Do(t, n.Close()) })
	bed := &testbed{Network: n, t: t, addrs: map[string]netip.Addr{}}
	for _, node := range plan.Nodes {
		bed.addrs[node.Name] = node.Addr
	}
	return bed
}

func (bed *testbed) in(node string, f func() error) {
	bed.t.Helper()
	ns, err := bed.Namespace(node)
	must.Do(bed.t, err)
	must.Do(bed.t, ns.Do(f))
}

func (bed *testbed) listenUDP(node string, addr netip.Addr) (conn *net.UDPConn) {
	bed.in(node, func() (err error) {
		conn, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
		return err
	})
	bed.t.Cleanup(func() { conn.Close() })
	return conn
}

// stream connects two nodes by TCP, marked with tos.
func (bed *testbed) stream(from, to string, tos int) (sender, receiver *net.TCPConn) {
	var listener *net.TCPListener
	bed.in(to, func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: bed.addrs[to].AsSlice()})
		return err
	})
	defer listener.Close()
	ns, err := bed.Namespace(from)
	must.Do(bed.t, err)
	conn, err := ns.DialContext(context.Background(), "tcp4", listener.Addr().String())
	must.Do(bed.t, err)
	sender = conn.(*net.TCPConn)
	receiver, err = listener.AcceptTCP()
	must.Do(bed.t, err)
	bed.t.Cleanup(func() { sender.Close(); receiver.Close() })
	bed.tune(sender, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, tos) })
	return sender, receiver
}

func (bed *testbed) tune(conn *net.TCPConn, f func(fd int) error) {
	raw, err := conn.SyscallConn()
	must.Do(bed.t, err)
	must.Do(bed.t, raw.Control(func(fd uintptr) { must.Do(bed.t, f(int(fd))) }))
}

func (bed *testbed) reading(link string) Reading {
	readings, err := bed.Read()
	must.Do(bed.t, err)
	return readings[slices.IndexFunc(readings, func(r Reading) bool { return r.Link == link })]
}

// expectLost sends a datagram between every two nodes that are on, and checks
// that exactly the listed ones are lost: "ab" is the one from a to b.
func (bed *testbed) expectLost(lost string) {
	bed.t.Helper()
	conns := map[string]*net.UDPConn{}
	for node, addr := range bed.addrs {
		if _, err := bed.Namespace(node); err == nil {
			conns[node] = bed.listenUDP(node, addr)
		}
	}
	want := map[string][]string{}
	for from, sender := range conns {
		for to, receiver := range conns {
			_, err := sender.WriteTo([]byte(from+to), receiver.LocalAddr())
			must.Do(bed.t, err)
			if !strings.Contains(lost, from+to) {
				want[to] = append(want[to], from+to)
			}
		}
	}
	for to, conn := range conns {
		slices.Sort(want[to])
		if got := receive(conn, len(want[to])); !slices.Equal(got, want[to]) {
			bed.t.Errorf("%s received %v, want %v", to, got, want[to])
		}
	}
}

// receive waits long for the datagrams that are due, and a moment for any more.
func receive(conn *net.UDPConn, due int) (got []string) {
	buf := make([]byte, 16)
	for {
		wait := 10 * time.Second
		if len(got) >= due {
			wait = 10 * time.Millisecond
		}
		conn.SetReadDeadline(time.Now().Add(wait))
		n, err := conn.Read(buf)
		if err != nil {
			slices.Sort(got)
			return got
		}
		got = append(got, string(buf[:n]))
	}
}

func TestCut(t *testing.T) {
	tests := []struct{ name, from, to, lost string }{
		{"all that a host sends", "a", "", "ab ac ad ax"},
		{"all that a host hears", "", "a", "ba ca da xa"},
		{"one way within a rack", "a", "b", "ab"},
		{"a rack from a node on the spine", "r0", "x", "ax bx"},
		{"the spine from two hosts", "x", "a c", "xa xc"},
		{"all that a rack sends", "r1", "", "ca cb cd cx da db dc dx"},
	}
	bed := newTestbed(t, testPlan(fleet.Gbit, fleet.Gbit))
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			bed.t = t
			heal, err := bed.Cut(strings.Fields(tt.from), strings.Fields(tt.to))
			must.Do(t, err)
			bed.expectLost(tt.lost)
			must.Do(t, heal())
			bed.expectLost("")
		})
	}
}

func TestCutsOverlapAndOutlastAPowerCut(t *testing.T) {
	bed := newTestbed(t, testPlan(fleet.Gbit, fleet.Gbit))
	healFirst, err := bed.Cut([]string{"a"}, []string{"c"})
	must.Do(t, err)
	healSecond, err := bed.Cut([]string{"r0"}, []string{"c"})
	must.Do(t, err)
	must.Do(t, bed.PowerOff("r0"))
	must.Do(t, bed.PowerOn("r0"))
	bed.expectLost("ac bc")
	must.Do(t, healSecond())
	bed.expectLost("ac")
	must.Do(t, healFirst())
	bed.expectLost("")
}

func TestPowerOffIsSilentAndKeepsTheCount(t *testing.T) {
	for _, target := range []string{"a", "r0"} {
		t.Run(target, func(t *testing.T) {
			bed := newTestbed(t, testPlan(fleet.Gbit, fleet.Gbit))
			sender, receiver := bed.stream("d", "a", 0)
			go sender.Write(make([]byte, fleet.MiB))
			_, err := io.CopyN(io.Discard, receiver, int64(fleet.MiB))
			must.Do(t, err)

			must.Do(t, bed.PowerOff(target))
			receiver.Close()
			sender.Write([]byte("anybody there?"))
			sender.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if _, err := sender.Read(make([]byte, 1)); !isTimeout(err) {
				t.Errorf("the peer of a dark node read %v, want silence", err)
			}

			must.Do(t, bed.PowerOn(target))
			bed.expectLost("")
			if in := bed.reading("a").In; in < fleet.MiB {
				t.Errorf("a's link has carried %s in, want the 1MiB from before", in)
			}
		})
	}
}

func isTimeout(err error) bool {
	netErr, ok := err.(net.Error)
	return ok && netErr.Timeout()
}

func TestANodeHasItsWholeBlock(t *testing.T) {
	bed := newTestbed(t, testPlan(0, 0))
	host := bed.listenUDP("a", bed.addrs["a"])
	member := bed.listenUDP("x", netip.MustParseAddr("10.128.15.160"))
	member.WriteTo([]byte("there"), host.LocalAddr())
	host.WriteTo([]byte("back"), member.LocalAddr())
	if got := append(receive(host, 1), receive(member, 1)...); !slices.Equal(got, []string{"there", "back"}) {
		t.Errorf("received %v", got)
	}
}

func TestPidsFindsWhatRunsOnANode(t *testing.T) {
	ns, err := NewNamespace()
	must.Do(t, err)
	defer ns.Close()
	cmd := exec.Command("sleep", "60")
	must.Do(t, ns.Start(cmd))
	defer cmd.Wait()
	defer cmd.Process.Kill()
	if pids, err := ns.Pids(); !slices.Equal(pids, []int{cmd.Process.Pid}) {
		t.Errorf("Pids() = %v, %v; want %d", pids, err, cmd.Process.Pid)
	}
}

func TestPidsFindsAChildThatHasANetworkOfItsOwn(t *testing.T) {
	ns := must.Get(NewNamespace())
	defer ns.Close()
	cmd := exec.Command("sh", "-c", "unshare --net sh -c 'echo $$; exec cat'; true")
	input, output := must.Get(cmd.StdinPipe()), must.Get(cmd.StdoutPipe())
	must.Do(t, ns.Start(cmd))
	defer cmd.Wait()
	defer input.Close()
	var child int
	must.Get(fmt.Fscanln(output, &child))
	if pids, err := ns.Pids(); !slices.Equal(pids, []int{cmd.Process.Pid, child}) {
		t.Errorf("Pids() = %v, %v; want %d and %d", pids, err, cmd.Process.Pid, child)
	}
}

func TestPidsFindsAHypervisorWhoseFirstKeeperHasDied(t *testing.T) {
	ns := must.Get(NewNamespace())
	defer ns.Close()
	hypervisor := exec.Command("sleep", "60")
	must.Do(t, namespace.Inside(ns.file, func() error {
		console, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		hypervisor.Stdin = os.NewFile(uintptr(console), "console")
		return err
	}))
	must.Do(t, hypervisor.Start())
	defer hypervisor.Wait()
	defer hypervisor.Process.Kill()
	if pids := must.Get(ns.Pids()); !slices.Equal(pids, []int{hypervisor.Process.Pid}) {
		t.Errorf("Pids() = %v; want %d", pids, hypervisor.Process.Pid)
	}
}
