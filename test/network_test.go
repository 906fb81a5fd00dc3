package test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/cmdline"
)

// The tests with unmodified guests, keepalived and a TCP connection from outside are in hosts/network_test.go.

const idleFleet = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms: [{group: idle, at: r0h0, memory: 16MiB}]
`

// createNetwork gives every tenant the same subnets, and the largest MTU that the lab's links carry.
func (l *lab) createNetwork(tenant string) {
	l.t.Helper()
	l.ferry("network", "create", tenant, "--subnet", "10.1.0.0/24", "--subnet6", "fd00:1::/64", "--dns", "10.1.0.53,fd00:1::53", "--mtu", "8950")
}

func (l *lab) createStandIn(name, tenant string, flags ...string) listedVM {
	l.t.Helper()
	l.ferry(cmdline.With([]string{"vm", "create", name, "--tenant", tenant, "--at", "r0h0", "--memory", "16MiB", "--max-silence", "2s"}, flags...)...)
	return l.vm(name)
}

// checkEachAnsweredOnce judges the pings up to one that is sent well after this call.
func (r *pingReplies) checkEachAnsweredOnce(what string) {
	r.t.Helper()
	last := r.await(200)
	for request := 1; request <= last-100; request++ {
		if n := r.count(request); n != 1 {
			r.t.Errorf("%s: ping %d of %d was answered %d times", what, request, last, n)
		}
	}
}

// Two tenants have a VM with the same addresses, and only one of the two VMs moves.
func TestJumboPingsOfBothFamiliesFollowAVM(t *testing.T) {
	l := newLab(t, idleFleet).up()
	pings := map[string]*pingReplies{}
	for _, tenant := range []string{"acme", "shop"} {
		l.createNetwork(tenant)
		vm := l.createStandIn(tenant+"-db", tenant, "--ip", "10.1.0.7", "--ip6", "fd00:1::7")
		l.ferry("lab", "exec", "--tenant", tenant, "--host", "r1h1", "--", "ping", "-c", "1", "-w", "60", vm.IP) // until r1h1 has the route
		for address, size := range map[string]string{vm.IP: "8922", vm.IP6: "8902"} {
			ping := l.command("lab", "exec", "--tenant", tenant, "--host", "r1h1", "--", "ping", "-n", "-i", "0.01", "-M", "do", "-s", size, address)
			replies := watchPing(t, ping)
			replies.await(10)
			pings[tenant+" "+address] = replies
		}
	}
	for i := range 10 {
		l.ferry("move", "acme-db", "--to", []string{"r1h0", "r0h0"}[i%2])
	}
	for what, replies := range pings {
		replies.checkEachAnsweredOnce(what)
	}

	only := l.createStandIn("web", "shop", "--ip", "10.1.0.8")
	for _, address := range []string{only.IP, only.IP6} {
		l.ferry("lab", "exec", "--tenant", "shop", "--host", only.Host, "--", "ping", "-c", "1", "-w", "60", address)
		if r := l.try("lab", "exec", "--tenant", "acme", "--host", only.Host, "--", "ping", "-c", "1", "-W", "1", address); r.code != 1 {
			t.Errorf("acme pinged shop's %s: %v", address, r)
		}
	}
	l.ferry("audit")
}

func TestANetworkIsNeitherChangedNorDeletedUnderItsVMs(t *testing.T) {
	l := newLab(t, idleFleet).up()
	l.createNetwork("acme")
	l.createStandIn("db", "acme")
	l.createNetwork("acme") // again, which is no error
	for command, complaint := range map[string]string{
		"network create acme --subnet 10.2.0.0/24":                   "already has a different network",
		"network create default --subnet 10.2.0.0/24":                "the VM idle-0",
		"network delete acme":                                        "the VM db",
		"vm create web --tenant acme --memory 16MiB --ip 100.64.0.9": "choose an address in 10.1.0.0/24",
	} {
		if r := l.try(strings.Fields(command)...); r.code == 0 || !strings.Contains(r.stderr+r.stdout, complaint) {
			t.Errorf("ferry %s should complain of %q: %v", command, complaint, r)
		}
	}
	if list := l.ferry("network", "list"); !strings.Contains(list, "fd00:1::/64") {
		t.Errorf("the networks are:\n%s", list)
	}
	l.ferry("vm", "delete", "db")
	l.ferry("network", "delete", "acme")
	if vm := l.createStandIn("db", "acme"); !fleet.TenantPrefix.Contains(netip.MustParseAddr(vm.IP)) || vm.IP6 != "" {
		t.Errorf("with no network, the VM was given %+v", vm)
	}
}

// The script only reports each lease, since the port has its addresses already. Debian's own would rewrite this machine's resolv.conf.
const (
	reportLease = `#!/bin/sh
echo "$reason $new_ip_address/$new_subnet_mask via $new_routers dns $new_domain_name_servers mtu $new_interface_mtu"
echo "$reason $new_ip6_address dns $new_dhcp6_name_servers"
`
	renewEachSecond = `request subnet-mask, routers, domain-name-servers, interface-mtu, dhcp6.name-servers; supersede dhcp-renewal-time 1;`
)

// startDHClient runs dhclient, with -4 or -6, on a port of the tenant. It returns a function that counts what the script has reported.
func (l *lab) startDHClient(tenant, family string) (count func(text string) int) {
	l.t.Helper()
	base := filepath.Join(filepath.Dir(l.file), "dhclient"+family)
	must.Do(l.t, os.WriteFile(base+".sh", []byte(reportLease), 0o755))
	must.Do(l.t, os.WriteFile(base+".conf", []byte(renewEachSecond), 0o644))
	log := must.Get(os.Create(base + ".log"))
	defer log.Close()
	cmd := l.command("lab", "exec", "--tenant", tenant, "--host", "r1h0", "--",
		"dhclient", family, "-d", "--no-pid", "-sf", base+".sh", "-cf", base+".conf", "-lf", base+".leases", "eth0")
	cmd.Stdout = log
	cmd.Stderr = log
	must.Do(l.t, cmd.Start())
	go cmd.Wait()
	return func(text string) int { return strings.Count(string(must.Get(os.ReadFile(log.Name()))), text) }
}

func TestDHClientRenewsWithTheControlPlaneDown(t *testing.T) {
	l := newLab(t, idleFleet).up()
	l.createNetwork("acme")
	const lease = " 10.1.0.253/255.255.255.0 via 10.1.0.1 dns 10.1.0.53 mtu 8950\n" // ports take the subnet's last addresses
	count := l.startDHClient("acme", "-4")
	l.until("dhclient has its lease", func() bool { return count("BOUND"+lease) > 0 })
	count6 := l.startDHClient("acme", "-6")
	l.until("dhclient has its IPv6 lease", func() bool { return count6("BOUND6 fd00:1::1a:aff:fe01:fc dns fd00:1::53\n") > 0 })

	killed := 0
	for _, dir := range l.processes() {
		command, _ := os.ReadFile(filepath.Join(dir, "cmdline"))
		if argv := strings.Split(string(command), "\x00"); len(argv) > 1 && slices.Contains([]string{"store", "controller", "reflector"}, argv[1]) {
			must.Do(t, syscall.Kill(must.Get(strconv.Atoi(filepath.Base(dir))), syscall.SIGKILL))
			killed++
		}
	}
	if killed != 7 {
		t.Fatalf("%d daemons were killed, and the control plane has 7", killed)
	}
	before := count("RENEW" + lease)
	l.until("dhclient has renewed its lease twice", func() bool { return count("RENEW"+lease) >= before+2 })
}

// A machine that runs FRR has the tenant's router behind it, and a client is behind that.
func TestAClientOutsideReachesAVMThroughFRR(t *testing.T) {
	l := newLab(t, idleFleet).up()
	l.createNetwork("acme")
	b, db := l.bystander(), l.createStandIn("db", "acme")
	l.ferry("host", "add", "frr", "--addr", "10.0.0.1")
	l.ferry("vm", "create", "router", "--router", "--at", "frr", "--interface", "server", "--tenant", "acme")
	router, outside := b.plugRouter(l.vm("router"))
	b.sh(b.ns, b.documented("sh", db.VNI))
	capture := b.captureBGP()
	b.startFRR(db.VNI)
	l.until("FRR has both of db's addresses", func() bool { return strings.Count(b.sh(b.ns, "ip neigh show"), db.MAC) == 2 })

	// Each side answers the other's multicast or broadcast. FRR knows where to send its own only by the type-3 routes.
	l.ferry("lab", "exec", "--tenant", "acme", "--host", "r1h1", "--", "ping", "-L", "-c", "1", "-w", "60", "ff02::2%eth0")
	listener := l.command("lab", "exec", "--tenant", "acme", "--host", "r1h1", "--",
		"sh", "-c", "echo 0 >/proc/sys/net/ipv4/icmp_echo_ignore_broadcasts; exec sleep infinity")
	must.Do(t, listener.Start())
	go listener.Wait()
	b.sh(router, "ping -b -c 1 -w 60 10.1.0.255")

	pings := map[string]*pingReplies{}
	for _, address := range []string{db.IP, db.IP6} {
		b.sh(outside, "ping -c 1 -w 60 "+address)
		pings[address] = watchPing(t, b.in(outside, "ping", "-n", "-i", "0.005", address))
		pings[address].await(10)
	}
	for i := range 6 {
		l.ferry("move", "db", "--to", []string{"r1h0", "r0h0"}[i%2])
	}
	for address, replies := range pings {
		replies.checkEachAnsweredOnce(address)
	}

	sequence := l.vm("db").Sequence
	route6 := fmt.Sprintf("bgp.evpn.nlri.rt == 2 && bgp.evpn.nlri.mac_addr == %s && bgp.evpn.nlri.ipv6.addr == %s && bgp.ext_com_evpn.mmac.seq == %d", db.MAC, db.IP6, sequence)
	l.until("tshark reads db's latest IPv6 route", func() bool { return b.tshark(route6, "frame.number") != "" })
	capture.Cancel()
	b.checkCapture(db, []uint32{db.Sequence, sequence})
	const ingressReplication = "bgp.evpn.nlri.rt == 3 && bgp.update.path_attribute.pmsi.tunnel.type == 6"
	flooded := strings.Fields(strings.ReplaceAll(b.tshark(ingressReplication, "bgp.update.path_attribute.pmsi.ingress_rep_ip"), ",", " "))
	addrs := l.hostAddresses()
	for host, want := range map[string]bool{"r0h0": true, "r1h0": true, "r1h1": true, "r0h1": false} {
		if slices.Contains(flooded, addrs[host]) != want {
			t.Errorf("FRR was sent type-3 routes to %v, and %s, at %s, has had a VM of the tenant: %v", flooded, host, addrs[host], want)
		}
	}
}

// plugRouter makes a namespace for the tenant's router, on the bystander's interface "server", and one for a client behind it.
func (b *bystander) plugRouter(vm listedVM) (router, outside *topology.Namespace) {
	nic := fleet.NIC{
		IP: netip.MustParseAddr(vm.IP), IP6: netip.MustParseAddr(vm.IP6),
		Network: fleet.Network{Subnet: netip.MustParsePrefix("10.1.0.0/24"), Subnet6: netip.MustParsePrefix("fd00:1::/64"), MTU: fleet.DefaultMTU},
	}
	must.Do(b.t, nic.MAC.UnmarshalText([]byte(vm.MAC)))
	router = must.Get(topology.Plug(b.ns, "server", nic))
	b.t.Cleanup(func() { router.Close() })
	outside = must.Get(topology.NewNamespace())
	b.t.Cleanup(func() { outside.Close() })
	b.sh(router, `
		echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding
		ip link add outside up type veth peer eth0 netns `+outside.Path()+`
		ip address add 192.0.2.1/24 dev outside
		ip address add 2001:db8::1/64 dev outside nodad`)
	b.sh(outside, `
		ip link set eth0 up
		ip address add 192.0.2.2/24 dev eth0
		ip address add 2001:db8::2/64 dev eth0 nodad
		ip route add default via 192.0.2.1
		ip route add ::/0 via 2001:db8::1`)
	return router, outside
}
