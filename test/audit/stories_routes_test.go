package audit

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
)

// delay holds back all that a node sends to some others. It needs no netem.
func (n *node) delay(by time.Duration, to []*node) (heal func()) {
	const released = 7 // the mark of a packet that has waited
	var tun, raw int
	inside(n.space, func() {
		tun = get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
		request := get(unix.NewIfreq("slow"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		must(unix.IoctlIfreq(tun, unix.TUNSETIFF, request))
		raw = get(unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW))
	})
	must(unix.SetsockoptInt(raw, unix.SOL_SOCKET, unix.SO_MARK, released))
	type packet struct {
		due   time.Time
		bytes []byte
	}
	queue, device := make(chan packet, 1<<16), os.NewFile(uintptr(tun), "slow")
	go func() {
		defer close(queue)
		for buffer := make([]byte, 1<<16); ; {
			size, err := device.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{time.Now().Add(by), slices.Clone(buffer[:size])}
		}
	}()
	go func() {
		defer unix.Close(raw)
		for p := range queue {
			if time.Sleep(time.Until(p.due)); p.bytes[0]>>4 == 4 {
				unix.Sendto(raw, p.bytes, 0, &unix.SockaddrInet4{Addr: [4]byte(p.bytes[16:20])})
			}
		}
	}()
	script := "ip link set slow up; ip rule add not fwmark 7 lookup 7"
	for _, other := range to {
		script += fmt.Sprintf("; ip route add %s dev slow src %s table 7", other.addr(), n.addr())
	}
	get(n.shell(script))
	return func() {
		get(n.shell("ip rule del not fwmark 7 lookup 7"))
		device.Close()
	}
}

// timeRoutes moves a VM, and returns how long after it resumed some endpoints all led to it.
func (s *shift) timeRoutes(v *tenantVM, to *node, endpoints []*node) (took record.Time) {
	began := now()
	s.insist("move", v.name, "--to", to.name)
	for _, n := range endpoints {
		eventually(patience, func() bool { return s.routesAt(n)[v.name].Host == to.name })
	}
	runs := readRuns()[v.name]
	s.write(func(r *record.Record) {
		for _, route := range r.Routes {
			if route.VM == v.name && route.At > began && slices.Contains(endpoints, s.nodes[route.Endpoint]) {
				took = max(took, route.At-runs[len(runs)-1].From)
			}
		}
	})
	return took
}

// delayTheWayToTheReflectors moves a VM to a host whose packets take long to reach them, and the rest of the control plane (bug 56).
func delayTheWayToTheReflectors(s *shift) {
	v, slow := s.vms[0], s.nodes["r1h0"]
	for _, by := range []time.Duration{0, 200 * time.Millisecond, 800 * time.Millisecond} {
		heal := slow.delay(by, slices.Concat(s.reflectors, s.stores, s.controllers))
		sleep(2)
		for range 3 {
			began := now()
			took := s.timeRoutes(v, slow, s.agents)
			s.t.Logf("behind a delay of %v, a route took %.0f ms", by, 1000*took)
			s.require("P22", took < 0.6, "behind a delay of %v, a route took %.0f ms", by, 1000*took)
			s.requireNoLoss("P28", began, now())
			s.insist("move", v.name, "--to", "r0h0")
			sleep(1)
		}
		heal()
	}
}

// moveWhileAnEndpointReadsNothing stops an agent whose sockets hold very little.
func moveWhileAnEndpointReadsNothing(s *shift) {
	deaf := s.nodes["r3h1"]
	get(deaf.shell("echo 4096 4096 4096 >/proc/sys/net/ipv4/tcp_rmem"))
	s.inflict(blow{kind: "kill", on: deaf})()
	s.comesToRest()
	thaw := s.inflict(blow{kind: "freeze", on: deaf})
	s.insist("vm", "create", "filler", "--count", "40", "--memory", "4MiB")
	s.insist("vm", "delete", "filler")
	others := slices.DeleteFunc(slices.Clone(s.agents), func(n *node) bool { return n == deaf })
	for range 5 {
		for _, v := range s.vms {
			took := s.timeRoutes(v, s.elsewhere(s.hostOf(v)), others)
			s.require("P26", took < 0.6, "beside an endpoint that reads nothing, a route took %.0f ms", 1000*took)
		}
	}
	thaw()
	s.comesToRest()
}
