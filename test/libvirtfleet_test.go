package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests a rack has the kinds of domain that managers define, on real Ceph and Open vSwitch. r0h0 is also the client.

// journalScript has a Linux guest write each number into the sector of that number, and say so once that is flushed.
const journalScript = `n=0; while :; do n=$((n+1)); echo $n | dd of=/dev/vda seek=$n conv=sync,fsync 2>/dev/null && echo "wrote $n."; sleep 0.2; done &
	echo up; while :; do sleep 99; done`

const virtioCard = `<model type='virtio'/><rom enabled='no'/>`

// A mixedRack is on the first host of a lab.
type mixedRack struct {
	*cephLab
	here, there *libvirtHost
	journals    map[string]func() []byte // each Linux guest's disk
	tickers     map[string]func() []byte // each running ticker's
}

// managed is domainXML with a manager's own parts, and without its interface.
func managed(name, top, devices string, edits ...string) string {
	text := domainXML(name, devices)
	before, rest, _ := strings.Cut(text, "<interface ")
	_, after, _ := strings.Cut(rest, "</interface>")
	return strings.NewReplacer(append(edits, "<os>", top+"<os>")...).Replace(before + after)
}

func (r *mixedRack) readImage(path, format string) func() []byte {
	return func() []byte {
		r.here.sh("qemu-img convert -U -f %s %s %s/export", format, path, r.Dir)
		return must.Get(os.ReadFile(filepath.Join(r.Dir, "export")))
	}
}

func newMixedRack(t *testing.T) *mixedRack {
	l, here, there := newCephLab(t)
	r := &mixedRack{l, here, there, map[string]func() []byte{}, map[string]func() []byte{}}
	key := uuid.NewString()
	for _, h := range l.hosts {
		h.startOpenVSwitch()
		h.defineKey(key)
		h.sh(`mkdir -p %s /var/lib/nova/instances; mkfs.ext4 -q /run/drive 64M; mount -o loop /run/drive %[1]s
			sed 's/= 32768 /= 163840 /' /run/qemu >/run/edited; cat /run/edited >/run/qemu
			virsh nwfilter-define /dev/stdin <<'END'
<filter name='own-address' chain='ipv4-ip'><rule action='return' direction='out' priority='500'><ip srcipaddr='$IP'/></rule>
<rule action='drop' direction='out' priority='1000'/></filter>
END
echo "<filter name='outer' chain='root'><filterref filter='own-address'/></filter>" | virsh nwfilter-define /dev/stdin`, libvirt.ImagesDir)
		h.agent = h.agent[:slices.Index(h.agent, "--domains-may-use")]
		h.confine("logs:/var/log") // for the tests' own consoles
	}
	here.cable(there, "uplink", "ovs-vsctl add-port br-int uplink")
	here.cable(there, "cable", "ip link set cable master tenant")
	here.sh(`ovs-vsctl set port br-int tag=7; ip address add 100.64.1.1/24 dev br-int
		ip link set tenant address 02:00:00:00:01:00; ip address add 100.64.0.1/24 dev tenant`)
	r.startLinuxGuests()
	r.startTickers(key)
	return r
}

func (r *mixedRack) startLinuxGuests() {
	recipe := linux.Recipe{Ferry: "/bin/true", Script: withoutNapiTx + "ifconfig eth0 ${ip%%:*} netmask 255.255.255.0 up\n" + journalScript}
	g := must.Get(recipe.Build(filepath.Join(r.behind, "initrd"))).Guest("db", fleet.Workload{})
	r.here.sh("cp %s %s/kernel; truncate -s 16M %[2]s/empty", g.Kernel, r.shared)
	boots := func(address string) []string {
		return []string{">32</memory>", ">160</memory>", "</os>", fmt.Sprintf("<kernel>%s/kernel</kernel><initrd>%[1]s/initrd</initrd>"+
			"<cmdline>ip=%s:::255.255.255.0 %s</cmdline><smbios mode='sysinfo'/></os>", r.shared, address, g.Cmdline)}
	}
	const sysinfo = `<sysinfo type='smbios'><system><entry name='manufacturer'>%s</entry></system></sysinfo>`

	instance := "/var/lib/nova/instances/" + must.Get(libvirt.Parse(domainXML("nova", ""))).UUID()
	r.here.sh("mkdir %s; %s", instance, r.Import(r.shared+"/empty", "nova"))
	r.journals["nova"] = func() []byte { return r.read("nova") }
	r.here.start("nova", managed("nova", fmt.Sprintf(sysinfo, "OpenStack Foundation")+
		`<metadata><nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'><nova:name>db</nova:name></nova:instance></metadata>
		<cpu mode='custom' match='exact'><model>Westmere</model></cpu><clock offset='utc'><timer name='rtc' tickpolicy='catchup'/></clock>`,
		r.Disk("nova")+fmt.Sprintf(`<interface type='bridge'><source bridge='br-int'/><virtualport type='openvswitch'/><vlan><tag id='7'/></vlan>%s</interface>
		<parallel type='pty'><log file='%s/console.log'/></parallel><graphics type='vnc' listen='%s'/>
		<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>`, virtioCard, instance, r.here.address()),
		append(boots("100.64.1.60"), "<memballoon model='none'/>", "<memballoon model='virtio'><stats period='10'/></memballoon>")...))

	image := r.shared + "/cloudstack.qcow2"
	r.here.sh("qemu-img create -q -f qcow2 %s 16M", image)
	r.journals["cloudstack"] = r.readImage(image, "qcow2")
	r.here.start("cloudstack", managed("cloudstack", fmt.Sprintf(sysinfo, "Apache Software Foundation"),
		diskXML(image, "qcow2", "vda", "")+`<disk type='file' device='cdrom'><target dev='hdc'/><readonly/></disk>
		<interface type='bridge'><source bridge='tenant'/>`+virtioCard+`<filterref filter='outer'><parameter name='IP' value='`+domainIP+`'/></filterref></interface>
		<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel><watchdog model='i6300esb' action='none'/>
		<graphics type='vnc' passwd='abcdefgh' listen='`+r.here.address()+`'/>`, boots(domainIP)...))
	r.here.sh("virsh undefine cloudstack; virsh checkpoint-create-as cloudstack nightly")
}

func (r *mixedRack) startTickers(key string) {
	start := func(name, disk string, read func() []byte, top string, edits ...string) {
		r.here.start(name, managed(name, top, disk, edits...))
		r.tickers[name] = read
	}
	onShare := func(name, more, top string, edits ...string) {
		image := r.here.qcow2(name, 'A')
		start(name, diskXML(image, "qcow2", "vda", "")+more, r.readImage(image, "qcow2"), top, edits...)
	}
	onShare("snapshots", "", "", "'pc'", "'q35'")
	r.here.sh("virsh snapshot-create-as snapshots before-upgrade; virsh snapshot-create-as snapshots after-upgrade")
	onShare("encrypted", r.here.encryptedDisk("encrypted", key), "")
	onShare("plugged", "", "<maxMemory slots='4' unit='MiB'>1024</maxMemory><cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>")
	local := libvirt.ImagesDir + "/local.qcow2"
	r.here.sh("qemu-img convert -O qcow2 %s %s", r.image("local", 'A'), local)
	start("local", diskXML(local, "qcow2", "vda", ""), r.readImage(local, "qcow2"), "")
	r.here.start("paused", managed("paused", "", r.disk("paused")))
	r.here.sh("virsh suspend paused")
}

// confirmedBy returns the highest number that a Linux guest has said it wrote, on any host.
func (r *mixedRack) confirmedBy(name string) (highest int) {
	for _, h := range r.hosts {
		for line := range strings.Lines(h.console(name)) {
			var n int
			if _, err := fmt.Sscanf(line, "wrote %d.", &n); err == nil {
				highest = max(highest, n)
			}
		}
	}
	return highest
}

func (r *mixedRack) checkJournal(name string) {
	r.t.Helper()
	before := r.confirmedBy(name)
	r.eventually(name+" writes its disk", func() bool { return r.confirmedBy(name) > before })
	confirmed, disk := r.confirmedBy(name), r.journals[name]()
	for n := 1; n <= confirmed; n++ {
		if !bytes.HasPrefix(disk[512*n:], fmt.Appendln(nil, n)) {
			r.t.Fatalf("the disk of %s lacks write %d of the %d that were confirmed", name, n, confirmed)
		}
	}
}

func TestARackOfOrdinaryDomainsDrainsAndReturnsAndLosesNothing(t *testing.T) {
	r := newMixedRack(t)
	here, there := r.here, r.there
	here.awaitPings(domainIP, "100.64.1.60")
	r.ferry("vm", "adopt", "--all", "--at", here.name, "--max-silence", "10s")
	here.sh(`echo "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>" | virsh attach-device plugged /dev/stdin --live --config`)
	r.eventuallySays("vm list plugged", "160MiB")
	r.ferry(r.advisedCommand(4, "drain", "r0")...) // Ceph's pool and key, Nova's logs, and the keys of volumes

	records := func(h *libvirtHost) string {
		return h.sh("virsh snapshot-list snapshots --parent; virsh snapshot-current snapshots --name; virsh checkpoint-list cloudstack; virsh domstate paused")
	}
	had, printed := records(here), r.writesOf("paused")
	judges := map[string]func(func() []byte) time.Duration{}
	for name := range r.tickers {
		judges[name] = r.watchWrites(name, 10*time.Second)
	}
	pingers := map[string]*pinger{"nova": here.startPinger("100.64.1.60", 200), "cloudstack": here.startPinger(domainIP, 200)}
	for _, step := range []struct {
		order    string
		from, to *libvirtHost
	}{{"drain r0", here, there}, {"undrain r0 --return", there, here}} {
		r.expect(0, step.order)
		r.eventually(step.from.name+" is empty", func() bool { return len(step.from.pids(qemuProgram, "ferry-domain-keeper")) == 0 })
		if has := records(step.to); has != had {
			t.Errorf("after `%s` libvirt says\n%s\nand not\n%s", step.order, has, had)
		}
	}
	expectEachPingOnce(t, "in the drain and the return", pingers)
	for name, read := range fleet.InOrder(r.tickers) {
		judges[name](read)
	}
	for name := range fleet.InOrder(r.journals) {
		r.checkJournal(name)
	}
	if r.writesOf("paused") != printed {
		t.Error("the paused guest has run")
	}
	if shutOut := r.server.sh("%s", r.Blocklist()); shutOut != "" {
		t.Errorf("Ceph had to break the locks of\n%s", shutOut)
	}
	r.ferry("audit")
}

// This is a benchmark: it logs its times, and judges only the writes. Each ticker writes every 55 ms.
func TestDiskStallsOfARackOnCephBesideVirsh(t *testing.T) {
	names := []string{"db", "web", "mail", "dns"}
	l, here, there := newCephLab(t, append(names, "control")...)
	for i, name := range append(names, "control") {
		here.start(name, strings.Replace(domainXML(name, l.disk(name)), domainMAC, fmt.Sprint("52:54:00:00:00:7", i), 1))
	}
	measure := func(mover string, move func(from, to *libvirtHost)) {
		judges := map[string]func(func() []byte) time.Duration{}
		for _, name := range append(names, "control") {
			judges[name] = l.watchWrites(name, time.Minute)
		}
		move(here, there)
		move(there, here)
		var stalls []time.Duration
		for _, name := range append(names, "control") {
			stalls = append(stalls, judges[name](func() []byte { return l.read(name) }).Round(time.Millisecond))
		}
		moved := stalls[:len(names)]
		t.Logf("%s: the longest stall was %v, of %v; that of the guest which stayed was %v", mover, slices.Max(moved), moved, stalls[len(names)])
	}
	for range 3 {
		l.ferry(slices.Concat([]string{"vm", "adopt", "--at", here.name, "--max-silence", "10s"}, names)...)
		measure("Ferry", func(from, to *libvirtHost) {
			l.ferry(slices.Concat([]string{"move", "--to", to.name}, names)...)
			l.eventually("the old copies have ended", func() bool { return len(from.pids("ferry-domain-keeper")) == 0 })
		})
		l.ferry(slices.Concat([]string{"vm", "release"}, names)...)
		l.eventually("the keepers have ended", func() bool { return len(here.pids("ferry-domain-keeper")) == 0 })
		measure("virsh", func(from, to *libvirtHost) {
			var moves sync.WaitGroup
			for _, name := range names {
				moves.Go(func() {
					from.sh("virsh migrate-setmaxdowntime %s 50; virsh migrate --live --persistent --undefinesource %[1]s '%s' --migrateuri tcp://%s", name, libvirtd.Daemon(to.name).URI(), to.address())
				})
			}
			moves.Wait()
		})
	}
}
