package topology

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestOnlyABusyVMsPacketsCrossTheSwitchesOnAnotherCore(t *testing.T) {
	bed := newTestbed(t, testPlan(1000*fleet.MBps, 1000*fleet.MBps))
	sender, to := bed.listenUDP("a", bed.addrs["a"]), net.UDPAddrFromAddrPort(netip.AddrPortFrom(bed.addrs["c"], 4789))
	var receiver *net.UDPConn // is connected, or the kernel would not note its CPU
	bed.in("c", func() (err error) {
		receiver, err = net.DialUDP("udp4", to, sender.LocalAddr().(*net.UDPAddr))
		return err
	})
	all := cores.Of(0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores.Pin(0, all[:1])
	defer cores.Pin(0, all)
	deadline := time.Now().Add(time.Minute)
	must.Do(t, receiver.SetReadDeadline(deadline))
	arrivesHere := func(from fleet.MAC) (here bool) {
		packet := make([]byte, 64)
		copy(packet[8+6:], from[:]) // after the VXLAN header, and the frame's destination
		must.Get(sender.WriteTo(packet, to))
		must.Get(receiver.Read(packet))
		must.Do(t, must.Get(receiver.SyscallConn()).Control(func(fd uintptr) {
			here = must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_INCOMING_CPU)) == all[0]
		}))
		return here
	}

	vm, client := fleet.MAC{2, 0, 0, 0, 0, 1}, fleet.MAC{2, 0, 0, 0, 0, 2}
	must.Do(t, steerAsClient(client))
	for range 10 * busyPackets {
		if !arrivesHere(client) {
			t.Fatal("a client's packet left its core")
		}
	}
	for len(all) > 1 && arrivesHere(vm) {
		if time.Until(deadline) < time.Second {
			t.Fatal("a busy VM's core still carries its packets")
		}
	}

	// Bug 227: a host that hands over a busy VM's frames carries them itself.
	must.Do(t, must.Get(sender.SyscallConn()).Control(func(fd uintptr) {
		must.Do(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TTL, 247))
	}))
	for range 10 * busyPackets {
		if !arrivesHere(vm) {
			t.Fatal("a packet that was handed over left its core")
		}
	}
}
