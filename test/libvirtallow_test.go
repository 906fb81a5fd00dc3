package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/kballard/go-shellquote"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests the hosts have the guest-dirs of real ones, and the operator sets the rest once for the fleet.

// defineKey gives the host the key of an encrypted volume, as Nova does.
func (h *libvirtHost) defineKey(id string) {
	h.sh(`echo "<secret private='no'><uuid>%s</uuid><usage type='volume'><volume>%[1]s</volume></usage></secret>" | virsh secret-define /dev/stdin
		virsh secret-set-value %[1]s --base64 a2V5 2>&1`, id)
}

func (h *libvirtHost) encryptedDisk(name, key string) string {
	path := filepath.Join(h.shared, name+".luks")
	h.sh("qemu-img convert --object secret,id=k,data=key -O luks -o key-secret=k,iter-time=10 %s %s", h.image(name+".seed", 'B'), path)
	return diskXML(path, "raw", "vdb", fmt.Sprintf("<encryption format='luks'><secret type='passphrase' uuid='%s'/></encryption>", key))
}

// advisedCommand repeats a dry run until it advises that many entries, since a busy host may be late.
func (l *libvirtLab) advisedCommand(entries int, dryRun ...string) (words []string) {
	l.t.Helper()
	l.eventually(fmt.Sprintf("the dry run advises %d entries", entries), func() bool {
		said := l.try(append(dryRun, "--dry-run")...).stdout
		_, line, _ := strings.Cut(said, "try: ferry allow ")
		line, _, _ = strings.Cut(line, "\n")
		words, _ = shellquote.Split(line)
		return len(words) == entries
	})
	return append([]string{"allow"}, words...)
}

func TestOneCommandLetsAHostsDomainsMove(t *testing.T) {
	const instances, cd = "/var/lib/nova/instances", libvirt.ImagesDir + "/it's a CD.iso"
	l, here, there := newLabWithDrives(t)
	for _, h := range l.hosts {
		h.sh("mkdir -p %s; mkfs.ext4 -q /run/nova 64M; mount -o loop /run/nova %[1]s", instances)
		h.confine("logs:/var/log")
	}
	dirOf := func(name string) string {
		dir := instances + "/" + must.Get(libvirt.Parse(domainXML(name, ""))).UUID()
		here.sh("mkdir %s", dir)
		return dir
	}
	logIn := func(dir string) string {
		return "<parallel type='pty'><log file='" + dir + "/console.log'/></parallel>"
	}

	local := dirOf("local")
	here.sh("mkdir %s/_base; cp %s %[1]s/_base/image; qemu-img create -q -f qcow2 -F raw -b %[1]s/_base/image %[3]s/disk", instances, l.image("base", 'C'), local)
	here.adoptNamed("local", logIn(local)+diskXML(local+"/disk", "qcow2", "vdb", ""))
	keys := []string{uuid.NewString(), uuid.NewString()}
	for i, name := range []string{"db", "luks"} {
		here.defineKey(keys[i])
		there.defineKey(keys[i])
		here.adoptNamed(name, logIn(dirOf(name))+here.encryptedDisk(name, keys[i]))
	}
	here.sh("cp %s %s", l.image("cd", 'D'), shellquote.Join(cd))
	here.adoptNamed("cd", "<disk type='file' device='cdrom'><source file=\""+cd+"\"/><target dev='hdc'/><readonly/></disk>")

	// The source's obstacle hides none of the destination's, and a refusal of vetting hides no other.
	here.sh("virsh destroy db; virsh start db")
	l.eventually("db runs again", func() bool { return l.vm("db").State == "running" })
	here.sh("mv /etc/libvirt/hooks/qemu.d/ferry /run/hook")
	there.sh("ip link set tenant down")
	there.awaitRefusal("db cannot be moved", "encrypted volume", "console.log", "bridge tenant is down")
	here.sh("mv /run/hook /etc/libvirt/hooks/qemu.d/ferry")
	there.sh("ip link set tenant up")

	agents := slices.Concat(here.pids(l.bin+"\x00agent"), there.pids(l.bin+"\x00agent"))
	command := l.advisedCommand(5, "drain", here.name)
	want := []string{"allow", "disks:" + instances + "/{uuid}", "logs:" + instances + "/{uuid}", "read-only:" + cd, "read-only:" + instances + "/_base", "volume-secrets"}
	if !slices.Equal(command, want) {
		t.Fatalf("the dry run advises %q, want %q", command, want)
	}
	l.ferry(command...)
	l.ferry("drain", here.name)
	for _, name := range []string{"local", "db", "luks", "cd"} {
		there.awaitTicks(name)
	}
	if now := slices.Concat(here.pids(l.bin+"\x00agent"), there.pids(l.bin+"\x00agent")); len(now) != 2 || !slices.Equal(now, agents) {
		t.Errorf("the agents were %v, and are %v", agents, now)
	}

	// The list outlasts the store, and serves boots and the copies of stopped disks too.
	store := l.kill("store0")
	must.Do(t, os.RemoveAll(*store.flag("--data")))
	store.start()
	l.eventuallySays("allow", "volume-secrets")
	l.eventually("r0h0 is open again", func() bool { return l.try("undrain", here.name).code == 0 && l.try("audit").code == 0 })
	l.ferry("vm", "stop", "local", "luks", "--force")
	here.sh("rm -r %s/%s", instances, must.Get(libvirt.Parse(domainXML("luks", ""))).UUID())
	l.ferry("vm", "start", "luks", "--at", here.name)
	here.awaitTicks("luks")

	// An entry that is removed holds for the next check, and no entry gives away the key of another domain.
	l.ferry("allow", "--remove", "volume-secrets")
	here.awaitRefusal("try: ferry allow volume-secrets\n")
	l.ferry("allow", "volume-secrets")
	here.sh("cat <<'END' | virsh define /dev/stdin\n%s\nEND", domainXML("bank", here.encryptedDisk("bank", keys[0])))
	here.awaitRefusal("that another domain has", "try: ferry allow secret:"+keys[0])
	here.sh("virsh undefine bank")
	l.ferry("drain", there.name)
	l.ferry("vm", "start", "local")
	here.awaitTicks("local")
}

// Bug 1481. The ledger's copy of a definition has only the snapshots that another host would take.
func TestAnEvacuationGoesByTheListAsItIsNow(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, h := range l.hosts {
		h.confine()
		h.sh("mkdir /var/log/late")
	}
	here.sh("qemu-img convert -O qcow2 %s %s/db.qcow2", l.image("seed", 'A'), l.shared)
	here.adopt(diskXML(l.shared+"/db.qcow2", "qcow2", "vda", "") + "<parallel type='pty'><log file='/var/log/late/db.log'/></parallel>")
	here.sh("virsh snapshot-create-as db monday")
	time.Sleep(6 * time.Second) // for the ledger to get a copy without it
	l.ferry("allow", "logs:/var/log/late")
	time.Sleep(15 * time.Second) // nothing shows when a copy has been saved
	here.powerOff()
	l.eventuallySays("host list", "unreachable")
	l.ferry("host", "evacuate", here.name, "--fenced")
	there.sh("virsh snapshot-info db monday")
}
