package forwarder

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// sh runs a script in the host's namespace.
func (h *host) sh(script string) {
	machine{Namespace: h.ns, t: h.t.(*testing.T)}.run(script)
}

// moveAddressToLoopback sets the host up as in a routed fabric.
func (h *host) moveAddressToLoopback() {
	h.sh(`gateway=$(ip route show default | cut -d' ' -f3); ip address flush dev eth0; ip address add ` + h.addr.String() + `/32 dev lo
		ip route replace default via $gateway dev eth0 onlink`)
}

// Bug 535.
func TestAHostMendsWhatCarriesItsVMsPackets(t *testing.T) {
	for _, harm := range []string{
		"ip link set ferry0 down", "ip link delete ferry0", "tc qdisc delete dev ferry0 clsact", "ip link set ferry0 mtu 68",
		"ip link set vm0 down", "tc qdisc delete dev vm0 clsact",
	} {
		t.Run(harm, func(t *testing.T) {
			a, b, _ := newHosts(t)
			server, asker := a.boot(vm, b), b.boot(client, a)
			a.sh(harm)
			must.Do(t, a.mend())
			request, answer := append(datagram(client, vm, 1), make([]byte, 1000)...), append(datagram(vm, client, 2), make([]byte, 1000)...)
			asker.send(request)
			server.expect(request)
			server.send(answer)
			asker.expect(answer)
		})
	}
}

func TestAHostWhoseTunnelCannotBeMendedTakesNoVM(t *testing.T) {
	a, _, _ := newHosts(t)
	prepared := a.stage(vm)
	a.sh("ip link delete ferry0; ip link add rival up type vxlan external dstport 4789")
	_, _, errTAP := a.NewTAP(vm)
	for _, err := range []error{errTAP, a.CheckPorts([]fleet.NIC{vm}), a.CheckTunnel(), prepared.CheckTunnel(), a.mend()} {
		if err == nil || !strings.Contains(err.Error(), "the tunnel ferry0") {
			t.Errorf("with another device on the tunnel's port, the host says: %v", err)
		}
	}
	if mtu := a.LinkMTU(); mtu == 0 || mtu >= fleet.DefaultMTU {
		t.Errorf("the host reports an MTU of %d, so no dry run would ask it", mtu)
	}
	a.sh("ip link delete rival")
	must.Do(t, a.CheckPorts([]fleet.NIC{vm}))
	must.Do(t, a.CheckTunnel())
}

// Bug 537.
func TestOnlyAnInterfaceThatTheHostCanSpareBecomesAPort(t *testing.T) {
	const pair = "ip link add x up type veth peer y; ip link set y up; "
	const advertised = "ip address add 2001:db8::5/64 dev x valid_lft 3600 preferred_lft 3600; ip -6 route add default via fe80::1 dev x proto ra"
	const bridged = "ip link add name br up type bridge; ip link set dev x master br; ip address add 192.0.2.1/24 dev br; "
	for _, test := range []struct{ name, setUp, refusal string }{
		{"spare", pair, ""},
		{"a container's port", pair + bridged, ""},
		{"a TAP on the host's bridge", "ip tuntap add x mode tap; " + bridged + "ip route add 198.51.100.0/24 via 192.0.2.2", ""},
		{"a router's advertised address", pair + advertised, ""},
		{"any other advertised address", pair + advertised, "the address"},
		{"an address", pair + "ip address add 192.0.2.1/24 dev x", "the address"},
		{"an IPv6 address", pair + "ip address add 2001:db8::1/64 dev x", "the address"},
		{"a route in another table", pair + "ip route add default dev x table 7", "a route"},
		{"one of several paths", pair + "ip route add 198.51.100.0/24 nexthop via 192.0.2.2 dev x onlink nexthop via 192.0.2.3 dev y onlink", "a route"},
		{"a bridge's uplink", pair + bridged + "ip route add 198.51.100.0/24 via 192.0.2.2", "a port of br"},
		{"a domain's TAP with its pin", "ip tuntap add x mode tap; ip link add fpin$(ip -o link show x | cut -d: -f1) link x type macvlan", ""},
		{"a device above", pair + "ip link add above link x type macvlan", "above is built on it"},
	} {
		t.Run(test.name, func(t *testing.T) {
			a, _, _ := newHosts(t)
			a.sh(test.setUp)
			nic := vm
			nic.Router = strings.HasPrefix(test.name, "a router")
			if _, err := a.Attach("x", nic); (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("got %v, want a refusal for %q", err, test.refusal)
			}
		})
	}
	t.Run("the uplink of a routed fabric", func(t *testing.T) {
		a, _, _ := newHosts(t)
		a.moveAddressToLoopback()
		if _, err := a.Attach("eth0", vm); err == nil {
			t.Error("the host's uplink has become a port")
		}
	})
}
