package hosts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/test/rig"
)

// startLibvirt readies machines as an operator's would be before Ferry came.
func (s *site) startLibvirt(addresses ...string) {
	s.t.Helper()
	must.Do(s.t, wait.Each(addresses, func(address string) error {
		_, err := s.tryOn(address, `
			ip link add br0 up type bridge
			ip link add br1 up type bridge
			echo 64 >/proc/sys/vm/nr_hugepages
			mkdir -p /dev/hugepages
			mount -t hugetlbfs none /dev/hugepages
			ls %s >/dev/null
			systemctl start libvirtd
			virsh domcapabilities --virttype kvm >/dev/null`, rig.Guests)
		return err
	}))
}

// A domainSpec is a small guest of BusyBox, as libvirt defines it.
type domainSpec struct {
	name string
	n    int // the last part of its MACs and addresses

	bridges   []string
	disks     int
	hugePages bool
	uefi      bool
	nested    bool // its CPU can run guests of its own
	queues    int  // and vCPUs, if more than one
}

func (d domainSpec) mac(nic int) string { return fmt.Sprintf("52:54:00:00:%02d:%02d", nic, d.n) }

// ip is in the subnet of the default tenant for the first interface, and in secondSubnet for the next.
func (d domainSpec) ip(nic int) string { return fmt.Sprint([]string{"100.64.0.", "10.9.0."}[nic], d.n) }

const secondSubnet = "10.9.0.0/24"

func (d domainSpec) disk(n int) string { return fmt.Sprintf("%s-%d.img", d.name, n) }

// The rig's emulator aborts if a guest of KVM writes CR8 while an interrupt waits, as UEFI firmware
// does on a busy host. When QEMU has the guest's APIC, KVM intercepts each such write first.
const apicInQEMU = `<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-machine'/><arg value='kernel-irqchip=off'/></commandline>`

func (d domainSpec) xml() string {
	var backing, firmware, features, devices, options string
	if d.nested {
		features = "<feature policy='require' name='svm'/>"
	}
	if d.hugePages {
		backing = "<memoryBacking><hugepages/></memoryBacking>"
	}
	memory := 128
	if d.uefi {
		memory = 256 // with less, the firmware cannot load the kernel
		firmware = "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS.fd'/>"
		options = apicInQEMU
	}
	for nic, bridge := range d.bridges {
		devices += fmt.Sprintf(`<interface type='bridge'><mac address='%s'/><source bridge='%s'/><model type='virtio'/><driver queues='%d'/><rom enabled='no'/></interface>`,
			d.mac(nic), bridge, max(d.queues, 1))
	}
	for n := range d.disks {
		devices += fmt.Sprintf(`<disk type='file' device='disk'><driver name='qemu' type='raw' cache='none'/><source file='%s/%s'/><target dev='vd%c' bus='virtio'/></disk>`,
			rig.Guests, d.disk(n), 'a'+n)
	}
	return fmt.Sprintf(`<domain type='kvm'>
		<name>%[1]s</name> <memory unit='MiB'>%[9]d</memory> <vcpu>%[2]d</vcpu> %[3]s
		<os>
			<type machine='pc'>hvm</type> %[4]s <kernel>%[5]s/vmlinuz</kernel> <initrd>%[5]s/initrd</initrd>
			<cmdline>console=ttyS0 quiet no_timer_check cryptomgr.notests nokaslr ip=%[6]s</cmdline>
		</os>
		<features><acpi/></features>
		<cpu mode='custom' check='none'><model>Nehalem</model><feature policy='disable' name='vme'/><feature policy='disable' name='cx16'/>%[10]s</cpu>
		<devices>
			<controller type='usb' model='none'/> <memballoon model='none'/> %[7]s
			<serial type='file'><source path='%[8]s' append='on'/></serial>
		</devices> %[11]s
	</domain>`, d.name, max(d.queues, 1), backing, firmware, rig.Guests, d.ip(0), devices, d.serial(), memory, features, options)
}

// serial is where each host keeps what the domain wrote to its console while it ran there.
func (d domainSpec) serial() string { return "/var/log/libvirt/qemu/" + d.name + ".serial" }

// startDomain defines and starts a domain with virsh alone.
func (s *site) startDomain(address string, d domainSpec) {
	s.t.Helper()
	for n := range d.disks {
		// With libvirt's default settings, Ferry moves only an image that QEMU can write whoever owns it.
		s.on(rig.Storage, "truncate -s 16M %s/%s; chmod a+rw %[1]s/%[2]s", rig.Export, d.disk(n))
	}
	s.on(address, "virsh define /dev/stdin <<'END'\n%s\nEND\nvirsh start %s", d.xml(), d.name)
}

// A domain is a guest that Ferry has adopted.
type domain struct {
	*guest
	spec domainSpec
}

// adopt puts br0 on the default tenant's network, and br1 on that of the tenant "back". It waits for the guest's shell.
func (c *cluster) adopt(host string, d domainSpec) *domain {
	c.t.Helper()
	flags := emulatedPause
	for nic, bridge := range d.bridges {
		flags += fmt.Sprintf(" --join %s=%s --ip %s=%s", bridge, []string{"default", "back"}[nic], d.mac(nic), d.ip(nic))
	}
	c.run("ferry vm adopt %s --at %s %s", d.name, host, flags)
	adopted := &domain{&guest{cluster: c, name: d.name, ip: d.ip(0)}, d}
	adopted.awaitShell()
	return adopted
}

// workload has two parts. The first counts on the console. The second keeps rewriting eight files in
// memory and eight blocks of each disk, and checks each just before it writes it again.
const workload = `
cat >/tmp/count <<'END'
mkfifo /tmp/never
exec 3<>/tmp/never
while :; do n=$((n + 1)); echo "<$n>"; read -t 0.05 <&3; done >/dev/ttyS0
END
cat >/tmp/churn <<'END'
cd /tmp
check() {
	md5sum -cs sum$1 || echo "memory differs in round $round" >>wrong
	for disk in $(ls /dev/vd? 2>/dev/null); do
		dd if=$disk bs=64k skip=$1 count=1 iflag=direct status=none | cmp -s - hot$1 || echo "$disk differs in round $round" >>wrong
	done
}
dd if=/dev/urandom of=still bs=1M count=8 status=none
md5sum still >sumstill
round=0
until [ -e stop ]; do
	slot=$((round % 8))
	[ $round -lt 8 ] || check $slot
	dd if=/dev/urandom of=hot$slot bs=64k count=1 status=none
	md5sum hot$slot >sum$slot
	for disk in $(ls /dev/vd? 2>/dev/null); do
		dd if=hot$slot of=$disk bs=64k seek=$slot oflag=direct status=none || echo "cannot write $disk in round $round" >>wrong
	done
	round=$((round + 1))
	echo $round >rounds
	sleep 0.3
done
md5sum -cs sumstill || echo "the memory that is never written differs" >>wrong
touch stopped
END
for part in count churn; do setsid sh /tmp/$part </dev/null >/dev/null 2>&1 & done
until [ -e /tmp/rounds ]; do sleep 0.2; done`

func (d *domain) startWorkload() { d.run("%s", workload) }

// checkWorkload stops the workload, and fails if a byte was wrong, or if two copies ever counted the same number.
func (d *domain) checkWorkload(hosts ...string) {
	c := d.cluster
	c.t.Helper()
	rounds := d.run("cd /tmp; touch stop wrong; until [ -e stopped ]; do sleep 0.2; done; cat wrong rounds")
	if n, err := strconv.Atoi(strings.TrimSpace(rounds)); err != nil || n <= 8 {
		c.t.Errorf("the workload of %s found errors, or checked nothing:\n%s", d.name, rounds)
	}
	counts := d.checkRanOnce(hosts...)
	c.logf("%s made %s rounds with no byte wrong, and counted to %d", d.name, strings.TrimSpace(rounds), counts)
}

func (d *domain) checkRanOnce(hosts ...string) (counts int) {
	c := d.cluster
	c.t.Helper()
	countedOn := map[string]string{}
	for _, host := range hosts {
		console := c.on(addressOf[host], "cat %s* 2>/dev/null || true", d.spec.serial())
		for _, count := range regexp.MustCompile(`<\d+>`).FindAllString(console, -1) {
			if other, twice := countedOn[count]; twice {
				c.t.Fatalf("two copies of %s have run: it counted %s on both %s and %s", d.name, count, other, host)
			}
			countedOn[count] = host
		}
	}
	return len(countedOn)
}

// awaitOnlyOn waits until one host runs and defines the domain, and the other has no trace of it.
func (d *domain) awaitOnlyOn(here, there string) {
	c := d.cluster
	c.t.Helper()
	c.until(func() error {
		_, err := c.tryOn(addressOf[here], "virsh list --state-running --persistent --name | grep -qx %s", d.name)
		if err == nil {
			_, err = c.tryOn(addressOf[there], `all=$(virsh list --all --name); [ -z "$(echo "$all" | grep -x %s)" ]`, d.name)
		}
		return err
	})
}

// ping starts a client on the gateway. The function that it returns fails the test if any request went unanswered.
func (c *cluster) ping(namespace, ip string) (check func()) {
	c.t.Helper()
	c.on(gateway, `
		ip netns exec %[1]s ping -c 1 -w 60 %[2]s
		systemd-run --quiet --unit ping-%[2]s -p NetworkNamespacePath=/run/netns/%[1]s -p StandardOutput=file:/root/ping-%[2]s.log ping -n -i 0.02 %[2]s`, namespace, ip)
	return func() {
		c.t.Helper()
		sockets := c.on(gateway, "ip netns exec %s cat /proc/net/raw", namespace)
		log := c.on(gateway, `
			seen=$(wc -l <ping-%[1]s.log)
			until [ $(wc -l <ping-%[1]s.log) -gt $((seen + 100)) ]; do sleep 0.2; done
			systemctl stop ping-%[1]s
			cat ping-%[1]s.log`, ip)
		checkPings(c.t, log)
		if c.t.Failed() { // a burst of replies after a pause can overflow the client's own socket
			c.logf("the client's sockets, and their drops:\n%s", sockets)
		}
		c.logf("%s answered %d pings", ip, strings.Count(log, "bytes from"))
	}
}
