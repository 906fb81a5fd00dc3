package test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/cores"
)

// In these tests a domain depends on its host, and the destination differs.

// adoptNamed starts and adopts a domain with a disk and a MAC of its own. The edits are pairs of
// texts to replace in its definition.
func (h *libvirtHost) adoptNamed(name, devices string, edits ...string) {
	h.t.Helper()
	devices += diskXML(h.image(name+".raw", 'A'), "raw", "vda", "")
	h.start(name, strings.NewReplacer(append(edits, "<mac address='"+domainMAC+"'/>", "")...).Replace(domainXML(name, devices)))
	h.ferry("vm", "adopt", name, "--at", h.name, "--max-silence", "10s")
}

func TestTheDryRunChecksWhatBothDefinitionsTakeFromTheHost(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, h := range l.hosts {
		h.sh(`head -c 1M /dev/zero | tee /var/lib/install.iso >/var/lib/scratch.raw; mkdir /var/log/instance
			ip link add uplink up mtu 9000 master tenant type vxlan id 1 dstport 4790; ip link set tenant mtu 9000`)
	}
	here.adoptNamed("db", `<disk type='file' device='cdrom'><source file='/var/lib/install.iso'/><target dev='hdc'/><readonly/></disk>
		<parallel type='pty'><log file='/var/log/instance/console.log'/></parallel><graphics type='vnc' port='5905' autoport='no'/>`,
		"</interface>", "<mtu size='9000'/><target dev='dbtap'/></interface>")
	here.sh("virsh change-media db hdc --eject --live --force")
	for _, obstacle := range []struct{ make, remove, want string }{
		{"ip link set tenant mtu 1500", "ip link set tenant mtu 9000", "bridge tenant has an MTU of 1500"},
		{"ip link set tenant down", "ip link set tenant up", "bridge tenant is down"},
		{"ip link set uplink nomaster", "ip link set uplink master tenant", "no port that leads off the host"},
		{"ip link set uplink down", "ip link set uplink up", "no port that leads off the host"},
		{"install -D /dev/null /var/lib/libvirt/qemu/save/db.save", "rm /var/lib/libvirt/qemu/save/db.save", "saved memory of db"},
		{"mv /var/lib/install.iso /var/lib/away", "mv /var/lib/away /var/lib/install.iso", "next boot, it has no read-only disk /var/lib/install.iso"},
		{"rmdir /var/log/instance", "mkdir /var/log/instance", "no directory /var/log/instance"},
		{"ip tuntap add dbtap mode tap", "ip link delete dbtap", "interface named dbtap"},
		{"qemu-nbd --fork --pid-file /run/nbd -f raw -b 127.0.0.1 -p 5905 /var/lib/scratch.raw >/dev/null 2>&1", "kill $(cat /run/nbd)", "127.0.0.1:5905 is in use"},
	} {
		there.sh("%s", obstacle.make)
		there.awaitRefusal(obstacle.want)
		there.sh("%s", obstacle.remove)
	}
	here.sh("qemu-img create -q -f qcow2 -F raw -b /var/lib/scratch.raw %s/top.qcow2; virsh attach-disk db %[1]s/top.qcow2 vdc --subdriver qcow2 --config", l.shared)
	there.sh("mv /var/lib/scratch.raw /var/lib/away")
	there.awaitRefusal("top.qcow2 lacks a backing file")
	there.sh("mv /var/lib/away /var/lib/scratch.raw")
	here.sh("virsh attach-disk db /var/lib/scratch.raw vdb --config")
	there.awaitRefusal("next boot, its disk /var/lib/scratch.raw is not the one")

	// What the source lacks too is no obstacle.
	here.sh("rm /var/lib/scratch.raw")
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")
}

// The domain also has many kinds of device that can be unplugged. The move must find each in QEMU's list.
func TestTheDryRunChecksLibvirtsOwnNetworksAndSecrets(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	const (
		key     = "0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f"
		secret  = `echo "<secret><uuid>%s</uuid></secret>" | virsh secret-define /dev/stdin; virsh secret-set-value %[1]s $(printf example | base64)`
		network = `echo "<network><name>lan</name><forward mode='bridge'/><bridge name='tenant'/>%s</network>" | virsh net-create /dev/stdin`
		group   = "<portgroup name='web'/>"
	)
	here.sh(secret, key)
	here.sh(network, group)
	there.confine("secret:" + key)
	here.adoptNamed("db", `<controller type='scsi' model='virtio-scsi'/><disk type='file' device='cdrom'><target dev='sda' bus='scsi'/></disk>
		<disk type='file'><source file='`+l.image("stick.raw", 'B')+`'/><target dev='sdz' bus='usb'/><alias name='ua-stick'/></disk>
		<watchdog model='i6300esb'/><input type='keyboard' bus='virtio'/><input type='tablet' bus='usb'/><console type='pty'><target type='virtio'/></console>`,
		"type='bridge'", "type='network'", "bridge='tenant'", "network='lan' portgroup='web'", "<controller type='usb' model='none'/>", "")
	here.sh(`echo "%s" | virsh attach-device db /dev/stdin --config`,
		diskXML(l.image("vault.raw", 'C'), "raw", "vdb", "<encryption format='luks'><secret type='passphrase' uuid='"+key+"'/></encryption>"))

	there.awaitRefusal("no active network lan")
	there.sh(network, "")
	there.awaitRefusal("no port group lan/web")
	there.sh("virsh net-destroy lan; "+network, group)
	there.awaitRefusal("no secret " + key)
	there.sh(`echo "<secret><uuid>%s</uuid></secret>" | virsh secret-define /dev/stdin`, key)
	there.awaitRefusal(key + " has no value")
	there.sh(secret, key)
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")
}

func TestADomainKeepsTheGatewayOfItsNetwork(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	const network = `mkdir -p /var/lib/libvirt/dnsmasq
		echo "<network><name>lan</name><forward mode='open'/><dns enable='no'/><ip address='%s' prefix='24'/></network>" | virsh net-create /dev/stdin`
	here.sh(network, "198.51.100.1")
	there.sh(network, "203.0.113.1")
	here.adoptNamed("db", "", "type='bridge'", "type='network'", "bridge='tenant'", "network='lan'")
	there.awaitRefusal("network lan lacks", "198.51.100.1")
	there.sh("virsh net-destroy lan; "+network, "198.51.100.1")
	l.ferry("move", "db", "--to", there.name)
}

func TestAConsoleOnTheSourcesOwnAddressGetsTheDestinations(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.sh("ip link add admin up type bridge; ip address add 198.51.100.1/24 dev admin")
	here.adoptNamed("db", `<graphics type='vnc' autoport='yes' listen='198.51.100.1' passwd='example'/>
		<parallel type='tcp'><source mode='bind' host='198.51.100.1' service='10000'/></parallel>`)
	const describe = "virsh dumpxml --security-info --inactive db"
	before := here.sh(describe)
	there.awaitRefusal("listens on 198.51.100.1", "198.51.100.0/24")

	there.sh("ip link add other up type bridge; ip address add 198.51.100.2/24 dev other")
	l.ferry("move", "db", "--to", there.name)
	there.sh("ss -ltn | grep 198.51.100.2:5900; ss -ltn | grep 198.51.100.2:10000")
	if now := there.sh(describe); now != strings.ReplaceAll(before, "198.51.100.1", "198.51.100.2") {
		t.Errorf("the definition was\n%s\nand has become\n%s", before, now)
	}
	l.ferry("move", "db", "--to", here.name)
	if now := here.sh(describe); now != before {
		t.Errorf("the definition was\n%s\nand has come home as\n%s", before, now)
	}
}

// The destination may use two CPUs, and all three domains are pinned to the first.
func TestNoDomainIsPinnedToAnothersCPU(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	cpus := cores.Of(os.Getpid())[:2]
	there.agent = append(there.agent, "--pinned-cpus", fmt.Sprintf("%d,%d", cpus[0], cpus[1]))
	there.confine("/var/log")
	for _, name := range []string{"cache", "db", "web"} {
		here.adoptNamed(name, "", "<os>", fmt.Sprintf("<cputune><vcpupin vcpu='0' cpuset='%d'/></cputune><os>", cpus[0]))
	}
	l.eventuallySays("drain r0h0 --dry-run", "no free cores") // although none is there yet
	l.ferry("move", "cache", "web", "--to", there.name)
	for _, definition := range []string{"--live", "--config"} {
		got := there.sh("for name in cache web; do virsh -q vcpupin $name %s; done | awk '{print $2}' | sort -n | xargs", definition)
		if got != fmt.Sprint(cpus[0], cpus[1]) {
			t.Errorf("with %s, two domains that came at once are pinned to %q, want %v", definition, got, cpus)
		}
	}
	there.awaitRefusal("no free cores", "would be pinned to its CPU "+fmt.Sprint(cpus[0]), "shared-cpus")

	there.confine("shared-cpus")
	l.ferry("move", "db", "--to", there.name)
}

// No dry run can know of either obstacle.
func TestADomainThatCannotStartOrLoadIsTriedOnceAndHoldsNoOtherUp(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.sh(`rom=$(realpath /usr/share/qemu/efi-virtio.rom /usr/lib/ipxe/qemu/efi-virtio.rom -eq | head -1)
		cp $rom /run/rom; truncate -s 3M /run/rom; mount --bind /run/rom $rom; mount --bind /run/rom /run$rom
		printf '#!/bin/sh\n[ "$1 $2" != "vetoed prepare" ] || { echo no licence >&2; exit 1; }' | install /dev/stdin /etc/libvirt/hooks/qemu.d/veto`)
	here.adoptNamed("rom", "", "<rom enabled='no'/>", "")
	here.adoptNamed("vetoed", "")
	here.adoptNamed("sound", "")
	drained := l.try("drain", "r0h0", "--id", "d", "--deadline", "3m")
	for name, reason := range map[string]string{"rom": "mismatch", "vetoed": "no licence"} {
		if !strings.Contains(drained.String(), reason) {
			t.Errorf("the drain does not say %q of %s: %v", reason, name, drained)
		}
		here.awaitTicks(name)
	}
	for _, name := range []string{"rom", "sound"} {
		if starts := there.sh("grep -c 'starting up' /var/log/libvirt/qemu/%s.log", name); starts != "1" {
			t.Errorf("%s was tried %s times: %v", name, starts, l.try("explain", "d", name))
		}
	}
	there.awaitTicks("sound")
}

func TestADryRunPassesNoDomainThatAHostHasNotChecked(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptNamed("db", "")
	for _, h := range []*libvirtHost{here, there} {
		daemon := h.pids("libvirtd")[0]
		l.freeze(daemon)
		l.expect(3, "move db --to r1h0 --dry-run", h.name+" has not answered")
		syscall.Kill(daemon, syscall.SIGCONT)
	}
}

// Bug 559.
func TestABootKeepsTheCPUsThatTheMoveHookHasChosen(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	cpus := cores.Of(os.Getpid())[:2]
	here.adoptNamed("db", "", "<os>", fmt.Sprintf("<cputune><vcpupin vcpu='0' cpuset='%d'/></cputune><os>", cpus[0]))
	there.sh("install /dev/stdin /run/hook <<'END'\n#!/bin/sh\nsed -i -E 's/(cpuset=.)[0-9]+/\\1%d/' persistent.xml\nEND", cpus[1])
	there.agent = append(there.agent, "--move-hook", "/run/hook", "--pinned-cpus", fmt.Sprint(cpus[0]))
	there.confine()
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db --at r1h0")
	if got := there.sh("virsh -q vcpupin db | awk '{print $2}'"); got != fmt.Sprint(cpus[1]) {
		t.Errorf("the vCPU is on CPU %s, and the hook has chosen %d", got, cpus[1])
	}
}
