package forwarder

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A machine is a Linux network stack on a network whose gateways are 100.64.0.1 and fd00:7::1.
type machine struct {
	*topology.Namespace
	t    *testing.T
	port *Port
}

func (h *host) plugMachine(t *testing.T, nic fleet.NIC, others ...*host) machine {
	name := fmt.Sprint("machine", nic.MAC[5])
	m := machine{Namespace: must.Get(topology.Plug(h.ns, name, nic)), t: t}
	t.Cleanup(func() { m.Close() })
	m.port = must.Get(h.Attach(name, nic))
	must.Do(t, m.port.Deliver())
	announce(location.At(nic, h.addr, 1), append(others, h)...)
	if nic.Router {
		m.run("echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding; ip link set lo up; ip -6 route flush default")
	} else {
		m.run("ip route replace default via 100.64.0.1; ip -6 route replace default via fe80::1 dev eth0")
	}
	return m
}

func (m machine) try(script string) (output []byte, err error) {
	err = m.Do(func() error {
		output, err = exec.Command("sh", "-ec", script).CombinedOutput()
		return err
	})
	return output, err
}

func (m machine) run(script string) {
	m.t.Helper()
	if output, err := m.try(script); err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// until repeats a script until it succeeds.
func (m machine) until(script string) {
	m.t.Helper()
	for deadline := time.Now().Add(6 * frameTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if _, err := m.try(script); err == nil {
			return
		}
	}
	m.run(script)
}

const (
	holdOutside = "ip address add 192.0.2.1/32 dev lo; ip address add 2001:db8::1/128 dev lo"
	pingOutside = "ping -c 1 -W 1 192.0.2.1; ping -c 1 -W 1 2001:db8::1"
)

func routerNIC(n byte) fleet.NIC {
	nic := routedNIC(n)
	nic.Router = true
	return nic
}

// The gateway passes a guest's packets back into the subnet, with the guest's address, as to a VPN's router.
func TestARouterPassesAGuestsPacketsToAnother(t *testing.T) {
	a, b, c := newHosts(t)
	gatewayNIC, vpnNIC := routerNIC(1), routerNIC(5)
	gatewayNIC.IP6 = routed.Gateway6
	gateway, vpn, guest := a.plugMachine(t, gatewayNIC, b, c), b.plugMachine(t, vpnNIC, a, c), c.plugMachine(t, routedNIC(10), a, b)
	vpn.run(holdOutside)
	gateway.run(fmt.Sprintf("ip route add 192.0.2.0/24 via %s; ip route add 2001:db8::/64 via %s", vpnNIC.IP, vpnNIC.IP6))
	gateway.run("echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects")
	guest.until(pingOutside)
	expectCount("dropped_forged_ip", 0, a, b, c)
}

// Any router may send from the gateway's address, and could thus have guests send it the gateway's traffic.
func TestARouterSendsNoRedirectInAnothersName(t *testing.T) {
	a, _, _ := newHosts(t)
	router, victim := a.boot(routerNIC(5)), a.boot(routedNIC(2))
	redirectFrom := func(addr netip.Addr) []byte {
		frame := datagram(fleet.NIC{MAC: router.nic.MAC, IP: addr}, victim.nic, 0)
		frame[23], frame[udpHeader] = syscall.IPPROTO_ICMP, 5
		return frame
	}
	router.send(redirectFrom(netip.MustParseAddr("100.64.0.1")))
	a.expectCount("dropped_forged_server", 1)
	router.send(redirectFrom(router.nic.IP))
	victim.expect(redirectFrom(router.nic.IP))
}

const keepalivedConfig = `
vrrp_instance four {
	interface eth0
	virtual_router_id 4
	priority PRIORITY
	advert_int 0.2
	version 3
	virtual_ipaddress {
		100.64.0.1/24
	}
}
vrrp_instance six {
	interface eth0
	virtual_router_id 6
	priority PRIORITY
	advert_int 0.2
	virtual_ipaddress {
		fe80::1/64
		fd00:7::1/64
	}
}
`

func (m machine) startKeepalived(priority string) {
	dir := m.t.TempDir()
	config := filepath.Join(dir, "keepalived.conf")
	must.Do(m.t, os.WriteFile(config, []byte(strings.ReplaceAll(keepalivedConfig, "PRIORITY", priority)), 0o644))
	cmd := exec.Command("keepalived", "--dont-fork", "--no-syslog", "--vrrp", "--use-file", config,
		"--pid", filepath.Join(dir, "pid"), "--vrrp_pid", filepath.Join(dir, "vrrp.pid"))
	must.Do(m.t, m.Start(cmd))
	m.t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		cmd.Wait()
	})
}

func TestTwoRoutersFailOverTheGateway(t *testing.T) {
	const (
		holdsGateway = "ip address | grep -F 100.64.0.1/; ip address | grep -F fe80::1/"
		holdsNothing = `test -z "$(ip address | grep -Fe 100.64.0.1/ -e fe80::1/)"`
	)
	a, b, c := newHosts(t)
	first, second, guest := a.plugMachine(t, routerNIC(3), b, c), b.plugMachine(t, routerNIC(4), a, c), c.plugMachine(t, routedNIC(10), a, b)
	for priority, router := range map[string]machine{"150": first, "100": second} {
		must.Do(t, router.port.Allow("100.64.0.1 fd00:7::1"))
		router.run(holdOutside)
		router.startKeepalived(priority)
	}
	expectGateway := func(router machine) {
		t.Helper()
		router.until(holdsGateway)
		guest.until(fmt.Sprintf("%s; ip neigh show 100.64.0.1 | grep %s; ip neigh show fe80::1 | grep '%[2]s router'", pingOutside, router.port.nic.MAC))
	}
	expectGateway(first)
	second.until(holdsNothing)

	first.run("ip link set eth0 down")
	expectGateway(second)
	expectCount("dropped_forged", 0, a, b, c)
}
