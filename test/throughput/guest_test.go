package throughput

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
)

func newNamespace(t testing.TB) *topology.Namespace {
	ns := must.Get(topology.NewNamespace())
	t.Cleanup(func() { ns.Close() })
	return ns
}

// configure runs commands of iproute2 inside ns.
func configure(t testing.TB, ns *topology.Namespace, format string, args ...any) {
	t.Helper()
	var printed strings.Builder
	cmd := exec.Command("sh", "-ec", fmt.Sprintf(format, args...))
	cmd.Stderr = &printed
	must.Do(t, ns.Start(cmd))
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &printed)
	}
}

// newTAP makes a TAP whose frames each come after a virtio-net header.
func newTAP(t testing.TB, ns *topology.Namespace, name string) (tap int) {
	must.Do(t, ns.Do(func() error {
		tap = must.Get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0))
		request := must.Get(unix.NewIfreq(name))
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		return unix.IoctlIfreq(tap, unix.TUNSETIFF, request)
	}))
	t.Cleanup(func() { unix.Close(tap) })
	return tap
}

func allowOffloads(t testing.TB, tap int) {
	must.Do(t, unix.IoctlSetInt(tap, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO6))
}

// A guest is a Linux network stack, and the threads that play its hypervisor.
type guest struct {
	t    testing.TB
	nic  fleet.NIC
	ns   *topology.Namespace
	eth0 int

	sent, received tally
	stopped        atomic.Bool
	threads        sync.WaitGroup
}

func newGuest(t testing.TB, n byte) *guest {
	nic := fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, 0, n}, IP: netip.AddrFrom4([4]byte{100, 64, 0, n})}
	g := &guest{t: t, nic: nic, ns: newNamespace(t)}
	g.eth0 = newTAP(t, g.ns, "eth0")
	allowOffloads(t, g.eth0)
	configure(t, g.ns, "ip link set eth0 address %v addrgenmode none; ip address add %v/10 dev eth0; ip link set eth0 up", nic.MAC, nic.IP)
	return g
}

// run copies the guest's frames to and from a TAP on its host, until stop.
func (g *guest) run(tap int) {
	allowOffloads(g.t, tap)
	g.stopped.Store(false)
	g.threads.Go(func() { g.copyFrames(g.eth0, tap, &g.sent) })
	g.threads.Go(func() { g.copyFrames(tap, g.eth0, &g.received) })
}

func (g *guest) stop() {
	g.stopped.Store(true)
	g.threads.Wait()
}

func (g *guest) copyFrames(from, to int, seen *tally) {
	frame := make([]byte, 68<<10)
	for !g.stopped.Load() {
		if n, _ := unix.Read(from, frame); n > 0 {
			seen.add(frame[virtioHeader:n])
			unix.Write(to, frame[:n]) // the tallies show any failure
		} else {
			unix.Poll([]unix.PollFd{{Fd: int32(from), Events: unix.POLLIN}}, 5)
		}
	}
}

const virtioHeader = 10

// A tally counts TCP's packets in a way that cutting them up does not change.
type tally struct{ bytes, emptyPackets atomic.Int64 }

func (t *tally) add(frame []byte) {
	const ethernetHeader, ipHeader = 14, 20
	ip := frame[ethernetHeader:]
	if binary.BigEndian.Uint16(frame[12:]) != unix.ETH_P_IP || ip[9] != unix.IPPROTO_TCP {
		return
	}
	data := int(binary.BigEndian.Uint16(ip[2:])) - ipHeader - 4*int(ip[ipHeader+12]>>4)
	t.bytes.Add(int64(data))
	if data == 0 {
		t.emptyPackets.Add(1)
	}
}

func (t *tally) String() string {
	return fmt.Sprintf("%d bytes and %d empty packets", t.bytes.Load(), t.emptyPackets.Load())
}
