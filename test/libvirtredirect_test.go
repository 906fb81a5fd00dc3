package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests a domain is on the operator's own networks, and r0h0 is its client.

// kindsOfPort are the guest's interfaces, in order. The nth has the address 100.64.n.60.
var kindsOfPort = []string{"Linux bridge", "Open vSwitch", "plugged by a manager", "filter"}

const domainIP6 = "fd00::60"

// withoutNapiTx begins the script of a guest that is pinged in its pauses, and leaves its interfaces down. With napi_tx
// a reply counts against the one socket of ICMP until it has been sent, so the guest would discard its own replies.
const withoutNapiTx = `
	echo 0 >/sys/module/virtio_net/parameters/napi_tx
	cd /sys/bus/virtio/drivers/virtio_net; cards=$(echo virtio*)
	for action in unbind bind; do for card in $cards; do echo $card >$action; done; done
`

// newLabOnOwnNetworks gives each kind of port a switch of its own.
func newLabOnOwnNetworks(t *testing.T) (l *libvirtLab, here, there *libvirtHost) {
	l, here, there = newLabWithOpenVSwitch(t)
	for _, h := range l.hosts {
		h.sh(`ip link add plugged up type bridge; ip link add guarded up type bridge
			virsh nwfilter-define /dev/stdin <<'END'
<filter name='own-address' chain='ipv4-ip'>
<rule action='return' direction='out' priority='500'><ip srcipaddr='$IP'/></rule>
<rule action='drop' direction='out' priority='1000'/></filter>
END
echo "<filter name='outer' chain='root'><filterref filter='own-address'/></filter>" | virsh nwfilter-define /dev/stdin`)
	}
	for i, bridge := range []string{"tenant", "plugged", "guarded"} {
		here.cable(there, "to-"+bridge, fmt.Sprintf("ip link set to-%s master %[1]s", bridge))
		here.sh("ip link set %s address 02:00:00:00:01:0%d", bridge, i)
	}
	here.sh(`ovs-vsctl set port br-int tag=7
		ip address add 100.64.0.1/24 brd + dev tenant; ip address add fd00::1/64 dev tenant nodad; ip address add 100.64.1.1/24 brd + dev br-int
		ip address add 100.64.2.1/24 brd + dev plugged; ip address add 100.64.3.1/24 brd + dev guarded`)
	const virtio = `<model type='virtio'/><rom enabled='no'/>`
	here.adoptLinux(linux.Recipe{Script: withoutNapiTx + `
		echo 0 >/proc/sys/net/ipv4/icmp_echo_ignore_broadcasts
		for n in 0 1 2 3; do ifconfig eth$n 100.64.$n.60 netmask 255.255.255.0 up; done
		ip address add ` + domainIP6 + `/64 dev eth0`},
		`<interface type='bridge'><source bridge='br-int'/><virtualport type='openvswitch'/><vlan><tag id='7'/></vlan>`+virtio+`</interface>`+
			ethernetXML("52:54:00:00:00:62", "tapdb")+
			`<interface type='bridge'><source bridge='guarded'/>`+virtio+`<filterref filter='outer'><parameter name='IP' value='100.64.3.60'/></filterref></interface>`,
		"<source bridge='tenant'/>", "<source bridge='tenant'/><driver queues='2'/>")
	here.sh("ip link set tapdb master plugged")
	here.awaitPings(domainIP, domainIP6, "100.64.1.60", "100.64.2.60", "100.64.3.60")
	return l, here, there
}

// pingEachKind sends so many requests a second to each port. A twentieth as many are broadcasts, and so reach both hosts.
func (h *libvirtHost) pingEachKind(rate int) map[string]*pinger {
	pingers := map[string]*pinger{kindsOfPort[0] + ", IPv6": h.startPinger(domainIP6, rate/10)}
	for n, kind := range kindsOfPort {
		pingers[kind] = h.startPinger(fmt.Sprintf("100.64.%d.60", n), rate)
		pingers[kind+", broadcast"] = h.startPinger(fmt.Sprintf("100.64.%d.255", n), rate/20)
	}
	return pingers
}

func expectEachPingOnce(t *testing.T, during string, pingers map[string]*pinger) {
	t.Helper()
	counts := stopPingers(pingers)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if c := counts[name]; c.lost+c.duplicated > 0 || c.sent == 0 {
			t.Errorf("%s, %s: %v", during, name, c)
		} else {
			t.Logf("%s, %s: %v", during, name, c)
		}
	}
}

// moveAndEnd returns once the old copy, and so its redirect, has ended.
func (l *libvirtLab) moveAndEnd(from, to *libvirtHost) {
	l.t.Helper()
	l.ferry("move", "db", "--to", to.name)
	l.eventually("the old copy has ended", func() bool { return len(from.pids(qemuProgram, "ferry-domain-keeper")) == 0 })
}

func TestADomainOnTheOperatorsNetworksLosesNoPacket(t *testing.T) {
	l, here, there := newLabOnOwnNetworks(t)
	pingers := here.pingEachKind(200)
	l.moveAndEnd(here, there)
	l.moveAndEnd(there, here)
	expectEachPingOnce(t, "in two moves", pingers)

	// The destination's copy dies before the release, and then after the commit, when the redirect has begun.
	for _, phase := range []trace.Phase{trace.Transferred, trace.Committed} {
		pingers = here.pingEachKind(200)
		l.at(phase, func() { there.kill(there.pids(qemuProgram)...) })
		l.moveAndEnd(here, there)
		l.moveAndEnd(there, here)
		expectEachPingOnce(t, fmt.Sprint("in a move that is aborted when ", phase), pingers)
	}
}

// The test plays Nova, and Neutron's agents, which number a tenant's VLAN anew on each host.
func TestThePackagedHookPlugsAManagersPort(t *testing.T) {
	l, here, there := newLabWithOpenVSwitch(t)
	const mac = "52:54:00:00:00:61"
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "hook"), must.Get(os.ReadFile("../deploy/examples/plug-openvswitch")), 0o755))
	vlans := map[*libvirtHost]int{here: 7, there: 9}
	for h, vlan := range vlans {
		h.sh("ovs-vsctl set port uplink tag=%d -- set port br-int tag=%[1]d", vlan)
		h.agent = append(h.agent, "--move-hook", l.shared+"/hook")
		h.kill(h.pids(l.bin)...)
		h.startAgent()
	}
	here.adoptLinux(linux.Recipe{Script: withoutNapiTx + "ifconfig eth1 100.64.1.60 netmask 255.255.255.0 up"}, ethernetXML(mac, "tapdb"))
	here.sh(`ip address add 100.64.1.1/24 dev br-int; ovs-vsctl add-port br-int tapdb tag=7 -- set interface tapdb external_ids:iface-id=port-1 \
		external_ids:attached-mac='"%s"' external_ids:vm-uuid=$(virsh domuuid db) external_ids:ovn-installed=true`, mac)
	here.awaitPings("100.64.1.60")

	there.sh("ovs-vsctl add-port br-int other -- set interface other type=internal external_ids:iface-id=port-1")
	there.awaitRefusal("the port other already has the iface-id of tapdb")
	there.sh("ovs-vsctl del-port other")

	pingers := map[string]*pinger{"Nova's port": here.startPinger("100.64.1.60", 200)}
	for _, way := range [][2]*libvirtHost{{here, there}, {there, here}} {
		from, to := way[0], way[1]
		l.at(trace.Pausing, func() {
			if port := to.sh("ovs-vsctl get port tapdb tag -- get interface tapdb external_ids"); !strings.HasPrefix(port, "4095\n") || !strings.Contains(port, "port-1") || strings.Contains(port, "ovn") {
				t.Errorf("the hook has made the port %s", port)
			}
			to.sh("ovs-vsctl set port tapdb tag=%d", vlans[to])
		})
		l.moveAndEnd(from, to)
		l.eventually("the hook has removed the old port", func() bool { return !from.succeeds("ovs-vsctl port-to-br tapdb") })
	}
	expectEachPingOnce(t, "in two moves", pingers)
}

func TestTwentyMovesOnTheOperatorsNetworksBesideVirsh(t *testing.T) {
	const moves, rate = 20, 1000
	l, here, there := newLabOnOwnNetworks(t)
	byFerry := func() map[string]*pinger {
		pingers := here.pingEachKind(rate)
		for range moves / 2 {
			l.moveAndEnd(here, there)
			l.moveAndEnd(there, here)
		}
		return pingers
	}
	report := func(mover string, pingers map[string]*pinger) {
		counts := stopPingers(pingers)
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			t.Logf("%s, %s: %v", mover, name, counts[name])
		}
	}
	expectEachPingOnce(t, "Ferry", byFerry())

	// From here on Open vSwitch caches flows, as it does by default, and so drops some frames itself.
	for _, h := range l.hosts {
		h.sh("ovs-vsctl remove open_vswitch . other_config flow-limit")
	}
	report("Ferry, with cached flows", byFerry())

	// virsh leaves it to the manager to plug a port, which this one does as soon as there is a TAP.
	l.ferry("vm", "release", "db")
	pingers := here.pingEachKind(rate)
	for i, from, to := 0, here, there; i < moves; i, from, to = i+1, to, from {
		plugged := make(chan string)
		go func() { plugged <- to.sh("until ip link set tapdb master plugged 2>/dev/null; do sleep 0.01; done") }()
		from.sh("virsh migrate --live --persistent --undefinesource db '%s' --migrateuri tcp://%s", libvirtd.Daemon(to.name).URI(), to.address())
		<-plugged
		time.Sleep(time.Second)
	}
	report("virsh, with cached flows", pingers)
}

func (h *libvirtHost) address() string { return h.agent[slices.Index(h.agent, "--addr")+1] }
