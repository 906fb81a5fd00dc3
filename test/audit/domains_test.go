package audit

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/test/audit/record"
	"github.com/tallowmere/ferry/test/cmdline"
)

// This file gives two hosts a libvirt each, and one domain. QEMU's migration can corrupt a Linux that it
// emulates, so the guest is one boot sector. It answers no packets: the audit hears it by its disk.

// counter is that sector. At each tick of the clock it adds one to a count in its memory, and writes that to its disk.
var counter = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xc0, 0xfb, // xor ax,ax; mov ds,ax; mov es,ax; sti
	0x66, 0xff, 0x06, 0x00, 0x80, // inc dword [0x8000]
	0xb8, 0x01, 0x03, 0xbb, 0x00, 0x80, 0xb9, 0x02, 0x00, 0xba, 0x80, 0x00, 0xcd, 0x13, // write 0x8000 to sector 2
	0xf4, 0xeb, 0xea, // hlt; and again
}

// libvirtScript takes the host's name, its own disk, a UUID and Ferry's hook.
const libvirtScript = `
hostname $1
` + libvirtd.OwnSysfs + `
mkdir -p $2.traces $2/etc $2/lib $2/log $2/cache $2/lab /run/ferry-lab/libvirt/$1
mount --bind $2/etc /etc/libvirt
for dir in lib log cache; do mount --bind $2/$dir /var/$dir; done
mount --bind /run/ferry-lab $2/lab
mount -t tmpfs tmpfs /run
ln -s $2.traces /run/traces
mkdir /run/ferry-lab /run/libvirt; mount --bind $2/lab /run/ferry-lab; mount --bind $2/lab/libvirt/$1 /run/libvirt
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
printf '127.0.0.1 localhost\n192.0.2.1 %s\n' $1 >/run/hosts
for file in passwd group hosts; do mount --bind /run/$file /etc/$file; done
printf 'auth_unix_rw = "none"\nhost_uuid = "%s"\n' $3 >/etc/libvirt/libvirtd.conf
printf '%s\n' 'security_driver = "none"' 'remember_owner = 0' 'cgroup_controllers = []' 'namespaces = []' 'stdio_handler = "file"' \
	'swtpm_user = "root"' 'swtpm_group = "root"' 'user = "root"' 'group = "root"' 'dynamic_ownership = 0' >/etc/libvirt/qemu.conf
printf %s "$4" | ` + libvirt.InstallHook + `
` + libvirtd.TrackSmallGuests + `
ip link add tenant up type bridge
echo
exec sleep infinity`

// domainXML takes the name, the MAC and the disk. That is shareable, so that no lock of QEMU's hides a second copy.
const domainXML = `<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>%s</name><memory unit='MiB'>32</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
<devices><controller type='usb' model='none'/><memballoon model='none'/>
<interface type='bridge'><mac address='%s'/><source bridge='tenant'/><model type='virtio'/><rom enabled='no'/></interface>
<disk type='file'><driver type='raw'/><source file='%s'/><target dev='vda' bus='virtio'/><shareable/></disk></devices>
<qemu:commandline><qemu:arg value='-trace'/><qemu:arg value='runstate_set'/>
<qemu:arg value='-D'/><qemu:arg value='/run/traces/%%d.trace'/></qemu:commandline></domain>`

// A domain is what the audit knows of a VM that libvirt owns.
type domain struct {
	hosts      []*node
	mayGoBack  atomic.Bool // an operator has asked to boot or recover it since its count last fell
	seenLately sync.Map    // when each of its QEMUs was last alive, by process id
}

// serve mounts a directory's files at another, as a file server would, and returns the server's process.
func serve(files, at string) (pid int) {
	must(os.MkdirAll(files, 0o755))
	must(os.MkdirAll(at, 0o755))
	server := exec.Command("bindfs", "-f", "-o", "subtype=glusterfs,attr_timeout=0,entry_timeout=0", files, at) // libvirt goes by that name
	must(server.Start())
	if !eventually(patience, func() bool { return strings.Contains(string(get(os.ReadFile("/proc/mounts"))), at+" fuse") }) {
		panic("bindfs has not mounted " + at)
	}
	return server.Process.Pid
}

func (n *node) libvirtDisk() string { return filepath.Join(home, "libvirt-"+n.name) }

// isolate gives a host new namespaces for its files and its name, and kills its agent. The script
// sets the namespaces up, prints a line, and stays.
func (n *node) isolate(script string, args ...string) {
	anchor := exec.Command("unshare", append([]string{"--mount", "--uts", "sh", "-euc", script, "sh"}, args...)...)
	if n.anchor != 0 {
		anchor = n.command(anchor.Args...)
	}
	log := n.log()
	defer log.Close()
	anchor.Stderr = log
	ready := get(anchor.StdoutPipe())
	inside(n.space, func() { must(anchor.Start()) })
	get(ready.Read(make([]byte, 1)))
	n.kill()
	n.anchor = anchor.Process.Pid
}

// installLibvirt starts a libvirtd of the host's own, and restarts its agent beside that.
func (n *node) installLibvirt() {
	id := make([]byte, 16)
	rand.Read(id)
	n.isolate(libvirtScript, n.name, n.libvirtDisk(), fmt.Sprintf("%x", id), libvirt.MarkersIn(n.disk()).Hook())
	n.hasLibvirt, n.args = true, append(n.args, "--move-emulated-domains", "--domains-may-use", "qemu:commandline")
	n.startLibvirt()
	n.start()
}

// command runs in the namespaces of an isolated host.
func (n *node) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--target", fmt.Sprint(n.anchor), "--net", "--mount", "--uts"}, args...)...)
}

func (n *node) virsh(args ...string) (string, error) {
	out, err := n.command(append([]string{"timeout", "45", "virsh"}, args...)...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (n *node) libvirtd() (pids []int) {
	for _, p := range processes() {
		if p.net == n.net && p.args[0] == "libvirtd" {
			pids = append(pids, p.pid)
		}
	}
	return pids
}

// startLibvirt does nothing on a host that has none.
func (n *node) startLibvirt() {
	if !n.hasLibvirt {
		return
	}
	log := n.log()
	defer log.Close()
	daemon := n.command("libvirtd", "--config", "/etc/libvirt/libvirtd.conf")
	daemon.Stderr = log
	must(daemon.Start())
	go daemon.Wait()
	eventually(patience, func() bool { _, err := n.virsh("domcapabilities"); return err == nil })
}

func (n *node) killLibvirt() {
	for ; len(n.libvirtd()) > 0; sleep(0.01) {
		signal(unix.SIGKILL, n.libvirtd()...)
	}
}

// addDomain starts a domain on r0h0, and has Ferry adopt it.
func (s *shift) addDomain() {
	const memory = 32<<20 + 8<<10 // see libvirtd.TrackSmallGuests
	v := &tenantVM{memory: memory, maxSilence: 3, keep: true, domain: &domain{hosts: s.twoHosts()}}
	v.vm = &vm{name: "db", mac: "52:54:00:00:00:60", client: s.client}
	files, shared, first := filepath.Join(home, "server"), filepath.Join(home, "shared"), v.domain.hosts[0]
	serve(files, shared)
	definition := fmt.Sprintf(domainXML, v.name, v.mac, filepath.Join(shared, "db.raw"))
	disk := bootDisk(filepath.Join(files, "db.raw"), counter, 1<<20)
	readCount := func() uint32 {
		sector := make([]byte, 4)
		get(disk.ReadAt(sector, 512))
		return binary.LittleEndian.Uint32(sector)
	}
	if s.plan.localDisk {
		definition = strings.Replace(fmt.Sprintf(domainXML, v.name, v.mac, localImage), "<shareable/>", "", 1)
		bootDisk(first.localImage(), logger, 8<<20).Close()
		var highest uint32 // so far, since the disk may leave one host as the other is read
		readCount = func() uint32 {
			for _, n := range v.domain.hosts {
				last, _ := n.logged()
				highest = max(highest, last)
			}
			return highest
		}
	}
	must(os.WriteFile(filepath.Join(home, "db.xml"), []byte(definition), 0o644))
	for _, n := range v.domain.hosts {
		n.installLibvirt()
	}
	s.defineDomain(v, first)
	s.followCount(v, readCount)
	s.adopt(v, first)
	s.write(func(r *record.Record) {
		s.vms = append(s.vms, v)
		r.VMs = append(r.VMs, record.VM{Name: v.name, Guest: true, MaxSilence: v.maxSilence})
	})
}

// bootDisk makes an image that boots a program.
func bootDisk(path string, program []byte, size int) *os.File {
	disk := make([]byte, size)
	copy(disk, program)
	disk[510], disk[511] = 0x55, 0xaa
	must(os.MkdirAll(filepath.Dir(path), 0o755))
	must(os.WriteFile(path, disk, 0o644))
	return get(os.Open(path))
}

// defineDomain also starts it.
func (s *shift) defineDomain(v *tenantVM, at *node) {
	for _, args := range [][]string{{"define", filepath.Join(home, "db.xml")}, {"autostart", v.name}, {"start", v.name}} {
		if out, err := at.virsh(args...); err != nil {
			s.t.Fatalf("virsh %v: %s", args, out)
		}
	}
}

func (s *shift) adopt(v *tenantVM, at *node, flags ...string) {
	s.insist(cmdline.With([]string{"vm", "adopt", v.name, "--at", at.name, "--join", "tenant=" + shop, "--ip", v.mac + "=10.1.100.60", "--max-silence", fmt.Sprintf("%.0fs", v.maxSilence)}, flags...)...)
}

// followCount takes each new count on the disk for an answer, and requires that none is lower than the last.
func (s *shift) followCount(v *tenantVM, readCount func() uint32) {
	var last uint32
	s.repeat(40*time.Millisecond, func() {
		v.domain.noteQEMUs(v.name)
		asked := time.Now()
		count := readCount()
		if count == last {
			return
		}
		s.require("P10", count > last || v.domain.mayGoBack.Swap(false), "the count on the disk of %s has gone from %d to %d", v.name, last, count)
		s.client.mu.Lock()
		defer s.client.mu.Unlock()
		last, s.client.heard[v.name] = count, asked.Add(-50*time.Millisecond)
	})
}

// startByHand records that libvirt may boot a domain while f runs.
func (s *shift) startByHand(v *tenantVM, f func()) { s.asksFor(v, "virsh start", f) }

// asksFor records that whatever f does stands for a command, which names the domain.
func (s *shift) asksFor(v *tenantVM, verb string, f func()) {
	c := &record.Command{Span: record.Span{From: now(), To: record.Never}, Args: append(strings.Fields(verb), v.name)}
	s.write(func(r *record.Record) { c.ID, r.Commands = len(r.Commands), append(r.Commands, c) })
	v.domain.mayGoBack.Store(true)
	f()
	s.write(func(*record.Record) { c.To = now() })
}

// otherDefinitions lists the hosts, beside its own, whose libvirt knows a VM.
func (v *tenantVM) otherDefinitions(own string) (hosts []string) {
	if v.domain == nil {
		return nil
	}
	for _, n := range v.domain.hosts {
		if known, _ := n.virsh("list", "--all", "--name"); n.name != own && slices.Contains(strings.Fields(known), v.name) {
			hosts = append(hosts, n.name)
		}
	}
	return hosts
}

// reviveDomain follows libvirt.md.
func (s *shift) reviveDomain(v *tenantVM, state string) {
	switch host := s.nodes[s.listed(v.name).Host]; {
	case state == "in-doubt":
		v.domain.mayGoBack.Store(true)
		if s.run("recover", v.name, "--resume").Exit != 0 {
			s.replaceDomain(v, host)
		}
	case host != nil && (state == "lost" || state == "stopped"):
		s.startByHand(v, func() {
			out, _ := host.virsh("start", v.name)
			s.note("virsh start on %s: %q", host.name, out)
		})
	}
}

// replaceDomain gives up the paused memory of a domain in doubt, as the refusal of `ferry recover` advises.
func (s *shift) replaceDomain(v *tenantVM, at *node) {
	s.insist("vm", "delete", v.name)
	eventually(patience, func() bool { return s.hostsWithCopies(v.name) == nil })
	for _, n := range v.domain.hosts {
		n.virsh("undefine", v.name)
	}
	s.startByHand(v, func() { s.defineDomain(v, at) })
	s.adopt(v, at)
}

// noteQEMUs notes which of the domain's QEMUs are alive.
func (d *domain) noteQEMUs(name string) {
	seen := now() - 0.05
	for _, p := range processes() {
		if p.runs() == name {
			d.seenLately.Store(fmt.Sprint(p.pid), seen)
		}
	}
}

// stateChange gives a thread, a time and a state.
var stateChange = regexp.MustCompile(`(?m)^(\d+)@([0-9.]+):runstate_set .* new_state \d+ \((.*)\)$`)

// stateChanges returns the matches of stateChange for each QEMU of a host, by process id.
func stateChanges(host *node) map[string][][]string {
	changes := map[string][][]string{}
	for _, path := range get(filepath.Glob(host.libvirtDisk() + ".traces/*.trace")) {
		changes[strings.TrimSuffix(filepath.Base(path), ".trace")] = stateChange.FindAllStringSubmatch(string(get(os.ReadFile(path))), -1)
	}
	return changes
}

// runs reads what each QEMU has logged of its state. A run that has no end there lasted until its QEMU was last seen.
func (d *domain) runs() []*record.Run {
	var runs []*record.Run
	for _, host := range d.hosts {
		for pid, changes := range stateChanges(host) {
			slices.SortStableFunc(changes, func(a, b []string) int { return cmp.Compare(a[2], b[2]) }) // times have one width
			var open *record.Run
			for _, change := range changes {
				if at := record.Time(get(strconv.ParseFloat(change[2], 64))); open != nil {
					open.To, open.Paused, open = at, change[3] != "shutdown", nil
				} else if change[3] == "running" {
					open = &record.Run{Span: record.Span{From: at, To: at}, Host: host.name, Copy: pid}
					runs = append(runs, open)
				}
			}
			if seen, ok := d.seenLately.Load(pid); ok && open != nil {
				open.To = max(open.To, seen.(record.Time))
			}
		}
	}
	return slices.SortedFunc(slices.Values(runs), byBeginning)
}
