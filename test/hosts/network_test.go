package hosts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/rig"
)

// The virtual IPs of the two guests that run keepalived.
const virtualIP, virtualIP6 = "10.1.0.100", "fd00:1::100"

// Two Debian guests know nothing of their network. They take their addresses from dhclient and
// the kernel's autoconfiguration, and share virtual IPs through keepalived. The test reaches
// them only from outside the overlay, through a Linux router.
func TestDebianGuestsLiveOnATenantsNetwork(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	c.run("ferry network create shop --subnet 10.1.0.0/24 --subnet6 fd00:1::/64 --dns 10.1.0.53 --mtu 1550")
	c.putClientBehindARouter()
	master := c.createStockGuest("master", "r0h0")
	backup := c.createStockGuest("backup", "r1h0")
	c.run("ferry vm virtual-ip master backup --allow %s,%s", virtualIP, virtualIP6)
	master.startKeepalived(150)
	master.awaitVirtualIPs()
	backup.startKeepalived(100)

	c.startOutsideClients()
	for n := range 20 {
		c.logf("%s", c.run("ferry move master --to %s", []string{"r1h0", "r0h0"}[n%2]))
		if n%7 == 0 { // on each of the hosts
			master.awaitRenewal()
		}
	}
	c.checkOutsideClients(master, backup)
	if log := backup.run("cat /run/keepalived.log"); strings.Contains(log, "Entering MASTER STATE") {
		t.Errorf("moving the master made the backup take over:\n%s", log)
	}

	c.on(control, "systemctl stop 'ferry-*'")
	c.on(addressOf["r0h0"], "systemctl restart --no-block ferry-agent") // which must then answer from what its keeper knows
	master.awaitRenewal()
	backup.awaitRenewal()
	c.logf("both leases were renewed with the control plane down")
	backup.takeOverFrom(master)
}

// putClientBehindARouter takes the gateway's namespace "client" off the overlay, and
// connects it to the tenant shop through a namespace that routes.
func (c *cluster) putClientBehindARouter() {
	c.t.Helper()
	c.run("ferry vm delete client")
	c.on(gateway, `
		ip link delete client
		ip netns add router
		ip link add router type veth peer inside address 02:00:00:00:00:02 mtu 1550 netns router
		ip -n router link add outside mtu 1550 type veth peer eth0 mtu 1550 netns client
		# The router never asks again for a neighbour that it knows, so only an announcement can move a virtual IP.
		ip netns exec router sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 \
			net.ipv4.neigh.inside.base_reachable_time_ms=86400000 net.ipv6.neigh.inside.base_reachable_time_ms=86400000
		ip -n router -batch - <<-END
			address add 10.1.0.1/24 broadcast + dev inside
			address add fd00:1::1/64 dev inside nodad
			address add 192.0.2.1/24 dev outside
			address add 2001:db8::1/64 dev outside nodad
			link set inside up
			link set outside up
		END
		ip -n client -batch - <<-END
			address add 192.0.2.2/24 dev eth0
			address add 2001:db8::2/64 dev eth0 nodad
			link set eth0 up
			route add default via 192.0.2.1
			route add ::/0 via 2001:db8::1
		END`)
	c.run("ferry vm create router --tenant shop --router --interface router --mac 02:00:00:00:00:02 --at gateway")
}

// runDHClient renews the lease every few seconds, where the server's would have it wait for days.
const runDHClient = `
echo "supersede dhcp-renewal-time 3;" >>/etc/dhcp/dhclient.conf
sysctl net.ipv4.icmp_echo_ignore_broadcasts=0
dhclient -d eth0 >/run/dhclient.log 2>&1 &`

// createStockGuest boots a guest of the tenant shop, and checks what it has learnt of its network.
func (c *cluster) createStockGuest(name, host string) *guest {
	c.t.Helper()
	c.on(rig.Storage, "rig-guest-disk %s.img '%s'", name, runDHClient)
	c.run("ferry vm create %s --at %s --tenant shop --memory 128MiB --disk %s/%[1]s.img --accelerator kvm %[4]s %[5]s", name, host, rig.Guests, emulatedCPU, emulatedPause)
	vm := c.vm(name)
	g := &guest{cluster: c, name: name, ip: vm.IP}
	g.awaitShell()
	c.until(func() error {
		_, err := c.tryOn(gateway, "ip netns exec client ping -c 1 -M do -s 1502 %s", vm.IP6) // 1,550 bytes
		return err
	})
	g.run("grep -qx 'nameserver 10.1.0.53' /etc/resolv.conf; grep -qx 1550 /sys/class/net/eth0/mtu")
	return g
}

// awaitRenewal waits for dhclient's next two renewals, of which the first may be under way.
// None may ever have failed so long that dhclient started afresh.
func (g *guest) awaitRenewal() {
	g.cluster.t.Helper()
	log := g.run(`
		count() { grep -c 'DHCPACK of %s from 10.1.0.254' /run/dhclient.log; }
		wanted=$(($(count) + 2))
		until [ $(count) -ge $wanted ]; do sleep 0.5; done
		cat /run/dhclient.log`, g.ip)
	_, renewals, _ := strings.Cut(log, "bound to")
	if strings.Contains(renewals, "DHCPDISCOVER") || !strings.Contains(renewals, "to 10.1.0.254 port 67") {
		g.cluster.t.Fatalf("%s did not renew its lease with its server:\n%s", g.name, log)
	}
}

// startKeepalived leaves keepalived its defaults: multicast, once a second.
func (g *guest) startKeepalived(priority int) {
	g.cluster.t.Helper()
	g.run(`
		for address in %s %s; do
			id=$((${id:-0} + 1))
			printf 'vrrp_instance i%%s {\n interface eth0\n virtual_router_id %%s\n priority %d\n virtual_ipaddress {\n  %%s\n }\n}\n' $id $id $address
		done >/etc/keepalived/keepalived.conf
		setsid keepalived --dont-fork --log-console --vrrp >/run/keepalived.log 2>&1 &
		until grep -q 'Entering BACKUP STATE' /run/keepalived.log; do sleep 0.5; done`, virtualIP, virtualIP6, priority)
}

// awaitVirtualIPs waits until the outside client reaches both virtual IPs, and at g.
func (g *guest) awaitVirtualIPs() {
	c := g.cluster
	c.t.Helper()
	mac := strings.TrimSpace(g.run("cat /sys/class/net/eth0/address"))
	for _, address := range []string{virtualIP, virtualIP6} {
		c.until(func() error {
			_, err := c.tryOn(gateway, "ip netns exec client ping -c 1 -W 1 %s; ip -n router neighbor show %[1]s | grep %s", address, mac)
			return err
		})
	}
	c.logf("%s holds the virtual IPs", g.name)
}

// takeOverFrom takes the master off the network without warning, as a crash would.
func (g *guest) takeOverFrom(master *guest) {
	c := g.cluster
	c.t.Helper()
	c.on(gateway, "systemd-run --quiet -p NetworkNamespacePath=/run/netns/client ping -i 0.02 %s", virtualIP)
	g.run(`
		setsid tcpdump -l -n -tt -Z root '(icmp and dst %s) or (vrrp and src %s)' >/run/seen 2>&1 &
		until grep -q listening /run/seen; do sleep 0.5; done`, virtualIP, g.ip)
	master.run("(sleep 1; ip link set eth0 down) >/dev/null 2>&1 &")
	g.awaitVirtualIPs()
	seen := g.run("until grep -q 'echo request' /run/seen; do sleep 0.5; done; grep -m 1 VRRP /run/seen; grep -m 1 'echo request' /run/seen")
	c.logf("the new master's first advertisement, and the first ping that reached it:\n%s", seen)
}

// startOutsideClients starts pings to both virtual IPs and to the whole subnet, and one TCP
// connection, over which the master's shell repeats each number that it is sent.
func (c *cluster) startOutsideClients() {
	c.t.Helper()
	c.on(gateway, `
		start() {
			unit=$1 namespace=$2; shift 2
			systemd-run --service-type exec --quiet --unit $unit -p NetworkNamespacePath=/run/netns/$namespace -p StandardOutput=file:/root/$unit.log "$@"
		}
		cat >/root/count <<-'END'
			n=0
			until [ -e /root/stop ]; do n=$((n + 1)); echo "echo $n"; sleep 0.2; done
			echo "echo sent $n; exit"
		END
		start tcp client sh -c 'sh /root/count | busybox nc %s 23'
		start ping4 client ping -n -i 0.1 %[1]s
		start ping6 client ping -n -i 0.1 %s
		start broadcast router ping -n -i 0.1 -b 10.1.0.255
		until [ -s /root/tcp.log ]; do sleep 0.2; done`, virtualIP, virtualIP6)
}

func (c *cluster) checkOutsideClients(master, backup *guest) {
	c.t.Helper()
	lines := strings.Split(strings.TrimSpace(c.on(gateway, `
		touch /root/stop
		while systemctl --quiet is-active tcp; do sleep 0.2; done
		cat /root/tcp.log`)), "\n")
	if last := lines[len(lines)-1]; last != fmt.Sprint("sent ", len(lines)-1) {
		c.t.Errorf("the TCP connection returned %d lines, and the last is %q", len(lines), last)
	}
	c.logf("one TCP connection carried %d lines", len(lines))
	c.checkPings("ping4", virtualIP)
	c.checkPings("ping6", virtualIP6)
	c.checkPings("broadcast", master.ip)
	c.checkPings("broadcast", backup.ip)
	c.on(gateway, "systemctl stop ping4 ping6 broadcast")
}

// checkPings fails unless an address still answers a unit's pings, and has answered each once.
func (c *cluster) checkPings(unit, from string) {
	c.t.Helper()
	reply := regexp.MustCompile("from " + regexp.QuoteMeta(from) + `: icmp_seq=(\d+)`)
	log := c.on(gateway, "tail -n 0 -f /root/%s.log | grep -q -m 1 'from %s:'; cat /root/%[1]s.log", unit, from)
	counts, last := map[int]int{}, 0
	for _, match := range reply.FindAllStringSubmatch(log, -1) {
		n := must.Get(strconv.Atoi(match[1]))
		counts[n]++
		last = max(last, n)
	}
	for n := 1; n <= max(last, 1); n++ {
		if counts[n] != 1 {
			c.t.Errorf("%s: %s answered ping %d of %d %d times", unit, from, n, last, counts[n])
		}
	}
	c.logf("%s: %s answered %d pings", unit, from, last)
}
