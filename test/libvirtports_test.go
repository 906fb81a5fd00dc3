package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests a domain's host has plugged, learned or frozen something that no definition names.

// adoptLinux starts and adopts db as a Linux guest that runs a script, and nothing else. The edits
// are pairs of texts to replace in its definition.
func (h *libvirtHost) adoptLinux(recipe linux.Recipe, devices string, edits ...string) {
	h.t.Helper()
	recipe.Ferry, recipe.Script = "/bin/true", recipe.Script+"\necho up\nwhile :; do sleep 99; done"
	g := must.Get(recipe.Build(filepath.Join(filepath.Dir(h.file), "initrd"))).Guest("db", fleet.Workload{})
	for _, host := range h.hosts { // so that QEMU misses no write; see libvirtd.TrackSmallGuests
		host.sh(`sed 's/= 32768 /= 163840 /' /run/qemu >/run/edited; cat /run/edited >/run/qemu`)
	}
	boot := fmt.Sprintf("<kernel>%s</kernel><initrd>%s</initrd><cmdline>ip=%s:::255.255.255.0 %s</cmdline></os>", g.Kernel, g.Initrd, domainIP, strings.Replace(g.Cmdline, "ipv6.disable=1 ", "", 1))
	h.sh("cat >/run/domain.xml <<'END'\n%s\nEND\nvirsh define /run/domain.xml; virsh start db",
		strings.NewReplacer(append(edits, ">32</memory>", ">160</memory>", "</os>", boot)...).Replace(domainXML("db", devices)))
	h.eventually("Linux has booted", func() bool { return strings.Contains(h.console("db"), "up\r\n") })
	h.ferry("vm", "adopt", "db", "--at", h.name, "--max-silence", "10s")
}

func (h *libvirtHost) awaitPings(addresses ...string) {
	h.t.Helper()
	for _, address := range addresses {
		h.eventually(address+" answers", func() bool { return h.succeeds("ping -c 1 -W 1 %s", address) })
	}
}

// Bugs 1205 and 1206. Each interface is on a subnet of its own, and r0h0 is the client.
func TestWhatAHostHasPluggedAndLearnedFollowsItsGuest(t *testing.T) {
	l, here, there := newLabWithOpenVSwitch(t)
	here.cable(there, "cable", "ip link set cable master tenant")
	for _, h := range l.hosts {
		h.sh(`virsh nwfilter-define /dev/stdin <<'END'
<filter name='own-address' chain='ipv4-ip'>
<rule action='return' direction='out' priority='100'><ip srcipaddr='0.0.0.0' protocol='udp'/></rule>
<rule action='return' direction='out' priority='500'><ip srcipaddr='$IP'/></rule>
<rule action='drop' direction='out' priority='1000'/></filter>
END
echo "<filter name='outer' chain='root'><filterref filter='own-address'/></filter>" | virsh nwfilter-define /dev/stdin`)
	}
	here.sh(`for n in 0 1 2; do ip address add 100.64.$n.1/24 dev tenant; done; ip address add 100.64.3.1/24 dev br-int
		printf 'interface tenant\nstart 100.64.0.60\nend 100.64.0.60\nmax_leases 1\nlease_file /run/leases\npidfile /run/udhcpd\noption lease 3600\n' >/run/udhcpd.conf
		touch /run/leases; busybox udhcpd -a 1 /run/udhcpd.conf >/dev/null 2>&1`)
	firstPacket := `<interface type='bridge'><source bridge='tenant'/><model type='virtio'/><rom enabled='no'/><filterref filter='outer'/></interface>`
	// eth1 speaks once from its own address. From then on its first packet would be from another.
	here.adoptLinux(linux.Recipe{Script: `
		echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore
		udhcpc -q -f -t 30 -T 1 -i eth0 -s /bin/true
		for n in 1 2 3; do ifconfig eth$n 100.64.$n.60 netmask 255.255.255.0 up; done
		ping -c 1 -w 20 100.64.1.1
		echo 0 >/proc/sys/net/ipv4/conf/eth1/arp_notify
		ip address add 100.64.9.9/24 dev eth1
		while :; do arping -U -c 1 -I eth1 100.64.9.9; usleep 10000; done >/dev/null &`},
		firstPacket+ethernetXML("52:54:00:00:00:62", "taplinux")+ethernetXML("52:54:00:00:00:63", "tapovs"),
		"<source bridge='tenant'/><model type='virtio'/><rom enabled='no'/></interface>\n",
		"<source bridge='tenant'/><model type='virtio'/><rom enabled='no'/><filterref filter='outer'><parameter name='CTRL_IP_LEARNING' value='dhcp'/></filterref></interface>")
	here.sh("ip link set taplinux master tenant; ovs-vsctl add-port br-int tapovs")
	addresses := []string{"100.64.0.60", "100.64.1.60", "100.64.2.60", "100.64.3.60"}
	here.awaitPings(addresses...)

	// Bug 1383. A listing that writes the rules would collide with libvirt's own commands.
	here.sh("stdbuf -oL nft monitor >/run/changes 2>&1 & echo $! >/run/monitor; sleep 0.5")
	l.ferry("move", "db", "--to", there.name, "--dry-run")
	if changes := here.sh("kill $(cat /run/monitor); cat /run/changes"); changes != "" {
		t.Errorf("a dry run has changed the host's rules:\n%s", changes)
	}

	// Bugs 1384 and 1385. The destination has a larger MTU, and the port of an earlier stay in another bridge.
	here.sh("ip link set cable mtu 9000")
	there.sh("ip link set cable mtu 9000; ovs-vsctl add-br earlier -- set bridge earlier datapath_type=netdev -- add-port earlier tapovs 2>/dev/null")

	// The test writes further leases where libvirt would. An old one is refused, and a late one must follow.
	const leases, oldLease, lateLease = "/run/libvirt/network/nwfilter.leases", "100.64.0.59", "100.64.0.61"
	owner := here.sh("virsh domuuid db") + "-" + domainMAC
	lease := func(h *libvirtHost, address string, until int64) {
		h.sh("echo %d %s %s 100.64.0.1 >>%s", until, owner, address, leases)
	}
	inAnHour := time.Now().Add(time.Hour).Unix()
	lease(there, oldLease, inAnHour)
	there.awaitRefusal("old lease of " + oldLease)
	lease(there, oldLease, 0)
	l.at(trace.Pausing, func() { lease(here, lateLease, inAnHour) })
	for _, to := range []*libvirtHost{there, here} {
		l.at(trace.Transferred, func() {
			if rules := to.sh("ebtables -t nat -L"); !strings.Contains(rules, addresses[0]) || !strings.Contains(rules, addresses[1]) {
				t.Errorf("the filters of %s do not know the guest before it runs there:\n%s", to.name, rules)
			}
		})
		l.moveAndEnd(l.hosts[l.vm("db").Host], to)
		there.sh("grep -F %s %s", lateLease, leases)
		here.awaitPings(addresses...)
		if to == there {
			there.sh("[ $(cat /sys/class/net/tenant/mtu) = 9000 ]; [ $(ovs-vsctl port-to-br tapovs) = br-int ]")
		}
	}
}

// Bug 1205.
func TestADomainStaysUnlessItsPortWouldBeConnected(t *testing.T) {
	l, here, there := newLabWithOpenVSwitch(t)
	const mac = "52:54:00:00:00:61"
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + ethernetXML(mac, "tapdb") +
		`<interface type='bridge'><source bridge='br-int'/><virtualport type='openvswitch'/><model type='virtio'/><rom enabled='no'/></interface>`)

	// Neither a container nor a guest is an uplink, and a bridge that is patched to one has it.
	there.sh(`ovs-vsctl del-port uplink; ip link add box up type veth peer inside; ip link set inside up
		ovs-vsctl add-port br-int box -- set interface box external_ids:container_id=box`)
	there.awaitRefusal("bridge br-int has no port that leads off the host")
	there.sh(`ovs-vsctl add-br br-ex -- set bridge br-ex datapath_type=netdev -- add-port br-ex uplink \
		-- add-port br-ex to-int -- set interface to-int type=patch options:peer=to-ex \
		-- add-port br-int to-ex -- set interface to-ex type=patch options:peer=to-int`)

	// A controller makes tunnels when a guest needs them, but nobody would add a missing card.
	there.sh("ovs-vsctl del-port uplink -- set bridge br-ex fail_mode=secure")
	there.awaitRefusal("bridge br-int has no port that leads off the host")
	here.sh("ovs-vsctl del-port uplink -- add-port br-int tunnel -- set interface tunnel type=vxlan options:remote_ip=192.0.2.9 options:dst_port=8472")
	l.eventually("the dry run passes", func() bool { return l.try("move", "db", "--to", there.name, "--dry-run").code == 0 })
	there.sh("ovs-vsctl clear bridge br-ex fail_mode")
	there.awaitRefusal("bridge br-int has no port that leads off the host")
	there.sh("ovs-vsctl add-port br-ex uplink")

	here.cable(there, "cable", "ip link set cable master tenant")
	there.sh("ip link set cable nomaster")
	there.awaitRefusal("bridge tenant has no port that leads off the host")
	there.sh("ip link set cable master tenant")

	here.sh("ip route add 100.64.7.7 dev tapdb")
	there.awaitRefusal(mac, "given routes", "move hook")
	here.sh("ip route delete 100.64.7.7; ovs-vsctl add-port br-int tapdb tag=7")
	there.awaitRefusal(mac, "plugged into br-int", "move hook")

	hook := fmt.Sprintf("#!/bin/sh\ncase $1 in check) echo %s >provides;; commit) ovs-vsctl --may-exist add-port br-int tapdb tag=9;; esac\n", mac)
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "hook"), []byte(hook), 0o755))
	there.agent = append(there.agent, "--move-hook", l.shared+"/hook")
	there.confine()
	l.ferry("move", "db", "--to", there.name)
	l.eventually("the hook has plugged the port", func() bool { return there.succeeds("[ $(ovs-vsctl get port tapdb tag) = 9 ]") })
}

// Bug 1207.
func TestAMoveLeavesNoGuestFrozen(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.sh("truncate -s 16M %s/db.raw", l.shared)
	here.adoptLinux(linux.Recipe{Programs: []string{"qemu-ga"}, Modules: []string{"drivers/char/virtio_console"}, Script: `
		mkdir -p /mnt /var/run; mke2fs -q /dev/vda; mount -t ext4 /dev/vda /mnt
		qemu-ga -p /dev/$(grep -l guest_agent /sys/class/virtio-ports/*/name | cut -d/ -f5) -t /tmp &
		while :; do echo >/mnt/file && echo written; sleep 0.1; done &`},
		diskXML(l.shared+"/db.raw", "raw", "vda", "")+`<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>`)
	l.eventually("the guest's agent answers", func() bool { return here.succeeds("virsh domtime db") })

	// A freeze early in a move holds it up until the thaw, and so does the freeze that the next attempt finds.
	l.at(trace.Copying, func() { here.sh("virsh domfsfreeze db") })
	l.ferry("drain", here.name, "--id", "waits", "--detach")
	l.eventually("two attempts have given way", func() bool { return strings.Count(l.try("explain", "waits", "db").String(), "are frozen") >= 2 })
	here.sh("virsh domfsthaw db")
	l.ferry("attach", "waits")
	there.awaitTicks("db")
	l.ferry("undrain", here.name)

	// One that follows the last question is undone on the destination.
	l.at(trace.Pausing, func() { there.sh("virsh domfsfreeze db") })
	l.ferry("move", "db", "--to", here.name)
	here.awaitTicks("db")

	// Bug 1460. One that is made on the destination stays. A change that is under way there delays Ferry's question.
	freezeOnArrival := func(to *libvirtHost, way string) {
		t.Helper()
		l.at(trace.Committed, func() {
			to.sh(`setsid --fork flock --shared /run/libvirt/ferry-door/$(virsh domuuid db).changes \
				sh -c '%stouch /run/held; until virsh domfsfreeze db; do sleep 0.05; done; rm /run/held' >/dev/null 2>&1
				until [ -e /run/held ]; do sleep 0.05; done`, way)
		})
		l.ferry("move", "db", "--to", to.name)
		if said := to.sh("while [ -e /run/held ]; do sleep 0.05; done; sleep 3; virsh domfsthaw db"); !strings.Contains(said, "Thawed 1 ") {
			t.Errorf("Ferry has thawed a backup's freeze: the backup's own thaw says %q", said)
		}
	}
	freezeOnArrival(there, "")

	// Bug 2121. So does one that a manager makes round the door.
	here.daemon("manager", "sh", "-c", roundTheDoor+"{ echo list; sleep infinity; } | virsh")
	here.sh("until [ -s /run/libvirt/ferry-door/gap ]; do sleep 0.05; done")
	freezeOnArrival(here, roundTheDoor)
}
