package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/ceph"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are about what a released copy still holds while it waits for its memory to be checked.

// A cephLab has a cluster on its first host.
type cephLab struct {
	*libvirtLab
	ceph.Cluster
	server *libvirtHost
}

// newCephLab lets the domains that are named have their consoles.
func newCephLab(t *testing.T, domains ...string) (l *cephLab, source, destination *libvirtHost) {
	must.Do(t, ceph.Check())
	hosts, source, destination := newLibvirtLab(t)
	l = &cephLab{hosts, ceph.Cluster{Addr: hosts.hostAddresses()[source.name], Dir: filepath.Join(filepath.Dir(hosts.file), "ceph")}, source}
	l.server.sh("%s", l.Start())
	mayUse := l.MayUse()
	for _, name := range domains {
		mayUse = append(mayUse, "/var/log/"+name+".console")
	}
	for _, h := range l.hosts {
		h.sh("%s", l.GiveKey())
		h.confine(mayUse...)
	}
	return l, source, destination
}

// disk makes an image that boots the ticker.
func (l *cephLab) disk(name string) (xml string) {
	l.server.sh("%s", l.Import(l.image(name, 'A'), name))
	return l.Disk(name)
}

func (l *cephLab) read(name string) []byte {
	l.server.sh("%s export --no-progress %s - >%s/export", l.RBD(), name, l.Dir)
	return must.Get(os.ReadFile(filepath.Join(l.Dir, "export")))
}

// Bug 1204.
func TestARackOnCephDrainsAndReturnsWithNoDiskStalled(t *testing.T) {
	names := []string{"db", "web", "mail"}
	l, here, _ := newCephLab(t, names...)
	for i, name := range names {
		here.start(name, strings.Replace(domainXML(name, l.disk(name)), domainMAC, fmt.Sprint("52:54:00:00:00:7", i), 1))
	}
	l.ferry("vm", "adopt", "--all", "--at", here.name, "--max-silence", "10s")
	judges := map[string]func(func() []byte) time.Duration{}
	for _, name := range names {
		judges[name] = l.watchWrites(name, 10*time.Second)
	}
	l.ferry("drain", "r0")
	l.eventually("the rack is empty", func() bool { return len(here.pids(qemuProgram)) == 0 })
	for _, name := range names {
		// Ceph would keep the watch of a QEMU that was killed, and wait for it whenever the lock changes hands.
		if status := l.server.sh("%s status %s", l.RBD(), name); strings.Count(status, "watcher=") != 1 {
			t.Errorf("the old copy of %s has not left Ceph:\n%s", name, status)
		}
	}
	l.ferry("undrain", "r0", "--return")
	for _, name := range names {
		here.awaitTicks(name)
		judges[name](func() []byte { return l.read(name) })
	}
	if shutOut := l.server.sh("%s", l.Blocklist()); shutOut != "" {
		t.Errorf("Ceph had to break the locks of\n%s", shutOut)
	}
}

// The source is held before it ends its copy, as by the check of a large memory.
func TestCephsLockPassesWhileTheOldCopyIsKept(t *testing.T) {
	l, here, there := newCephLab(t)
	here.adopt(l.disk("db"))
	qemu := here.pids(qemuProgram)[0]
	home := must.Get(cgroup.DirOf(qemu))
	struck := make(chan struct{})
	var kept string
	l.at(trace.Ended, func() {
		defer close(struck)
		soon(func() bool { return len(there.console("db")) > 3 })
		kept, _ = cgroup.DirOf(qemu)
	})
	l.moveUntil(struck)
	if shutOut := l.server.sh("%s", l.Blocklist()); shutOut != "" || kept == "" || len(there.console("db")) <= 3 {
		t.Errorf("the new copy has printed %q while the old one was in %q, and Ceph has shut out %q", there.console("db"), kept, shutOut)
	}
	l.eventually("the source has given the domain up", func() bool { return len(here.pids(qemuProgram, "ferry-domain-keeper")) == 0 })
	if _, err := os.Stat(kept); err == nil && kept != home {
		t.Errorf("the cgroup %s is left behind", kept)
	}
}

// isFrozen reports whether the cgroup of a process's main thread is.
func isFrozen(pid int) bool {
	group, _ := cgroup.DirOf(pid)
	state, _ := os.ReadFile(filepath.Join(group, "cgroup.freeze"))
	return string(state) == "1\n"
}

// Ceph's lock is handed to whoever asks, so it would not keep a second copy from writing.
func TestAReleasedCopyOnCephRunsNeitherInDoubtNorAsItExits(t *testing.T) {
	l, here, there := newCephLab(t)
	here.adopt(l.disk("db"))
	qemu := here.pids(qemuProgram)[0]
	printed := here.continueInDoubt(func() bool { return isFrozen(qemu) })
	written := l.read("db")
	here.sh(`python3 -c 'import glob, socket
monitor = socket.socket(socket.AF_UNIX)
monitor.settimeout(0)
if monitor.connect_ex(glob.glob("/var/lib/libvirt/qemu/domain-*/monitor.sock")[0]) == 0:
    monitor.send(b"""{"execute": "qmp_capabilities"} {"execute": "cont"}""")'`)
	here.daemon("agent", here.agent...)
	there.boot()
	l.eventually("the old copy has ended", func() bool {
		l.try("vm", "delete", "db", "--fenced")
		return len(here.pids(qemuProgram)) == 0
	})
	if here.console("db") != printed || !bytes.Equal(l.read("db"), written) {
		t.Error("the released copy has run")
	}
}

func TestAGuestOnCephComesBackToItsReleasedCopy(t *testing.T) {
	l, here, there := newCephLab(t)
	here.adopt(l.disk("db"), "--max-silence", "1m")
	qemu := here.pids(qemuProgram)[0]
	judge := l.watchWrites("db", time.Minute)
	struck := make(chan struct{})
	l.at(trace.Committed, func() {
		defer close(struck)
		if !soon(func() bool { return isFrozen(qemu) && !here.succeeds(isSealed) }) {
			t.Error("the released copy's libraries do not run")
		}
		if said, err := there.attempt("virsh destroy db"); err == nil || !strings.Contains(said, "only that copy has been destroyed") {
			t.Error("virsh has said:", said)
		}
	})
	l.moveUntil(struck)
	l.try("attach", "struck")
	l.eventually("the domain runs", func() bool { return l.vm("db").State == "running" })
	judge(func() []byte { return l.read("db") })
}

// Bug 1209.
func TestAReleasedCopysMacvtapIsDownUntilItsGuestComesBack(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, h := range l.hosts {
		h.sh("ip link add lan up type veth peer name switch; ip link set switch up")
		h.provideMacvtapNodes()
	}
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") +
		`<interface type='direct'><source dev='lan' mode='bridge'/><model type='virtio'/><rom enabled='no'/></interface>`)
	isUp := func() bool { return here.sh("ip link show up type macvtap") != "" }
	if !isUp() {
		t.Fatal("the domain has no macvtap")
	}
	l.moveIntoDoubt()
	l.eventually("the old copy's macvtap is down", func() bool { return !isUp() })
	there.boot()
	l.eventually("the domain is recovered", func() bool {
		l.try("recover", "db", "--resume", "--fenced")
		return l.vm("db").State == "running"
	})
	if here.awaitTicks("db"); !isUp() {
		t.Error("the guest runs, and its macvtap is down")
	}
}

// provideMacvtapNodes makes the host's next devices get indexes that no other lab's have. A macvtap's node
// in /dev is named after its index, and all hosts of the machine share /dev.
func (h *libvirtHost) provideMacvtapNodes() {
	h.sh("ip link add far index %d type bridge", 1000+h.anchor)
}
