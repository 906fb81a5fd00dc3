package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The destination loses power after the commit. Its guest writes at every tick, if it has run.
func TestAnInDoubtDomainIsResumedOnlyOnADiskThatNobodyHasWritten(t *testing.T) {
	t.Parallel()
	for _, phase := range []trace.Phase{trace.Committed, trace.Resumed} {
		t.Run(string(phase), func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			cut := make(chan struct{})
			l.at(phase, func() {
				// The guest prints a tick after each write.
				for end := time.Now().Add(time.Minute); phase == trace.Resumed && len(there.ticks("db")) < 2 && time.Now().Before(end); {
				}
				there.powerOff()
				close(cut)
			})
			l.moveUntil(cut)
			l.try("cancel", "struck") // or the job would move the domain once it is recovered
			there.boot()
			l.eventually("the domain is in doubt", func() bool { return l.vm("db").State == "in-doubt" })
			r := l.try("recover", "db", "--resume", "--fenced")
			if phase == trace.Committed {
				here.awaitTicks("db")
			} else if r.code == 0 || !strings.Contains(r.String(), "has been written since") {
				t.Errorf("the domain wrote on its destination, and ferry recover gave: %v", r)
			}
		})
	}
}

// moveIntoDoubt powers the destination of db off after the commit.
func (l *libvirtLab) moveIntoDoubt() {
	l.t.Helper()
	cut := make(chan struct{})
	l.at(trace.Committed, func() {
		l.hosts["r1h0"].powerOff()
		close(cut)
	})
	l.moveUntil(cut)
	l.try("cancel", "struck") // or the job would move the domain once it is recovered
	l.eventually("the domain is in doubt", func() bool { return l.vm("db").State == "in-doubt" })
}

// With a lock manager, only libvirt may resume the guest.
func TestRecoveryDoesNotSayThatADomainRunsBeforeLibvirtHasResumedIt(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.moveIntoDoubt()
	here.sh(`echo 'lock_manager = "nop"' >>/etc/libvirt/qemu.conf`)
	here.kill(here.pids("libvirtd")...)
	if r := l.try("recover", "db", "--resume", "--fenced"); r.code != 1 || !strings.Contains(r.String(), "libvirt has not resumed it") {
		t.Errorf("libvirtd is down, and ferry recover gave: %v", r)
	}
	here.startLibvirt()
	here.awaitTicks("db")
}

func TestRecoverySucceedsIfTheGuestRunsWithoutLibvirt(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.moveIntoDoubt()
	here.kill(here.pids("libvirtd")...)
	r := l.try("recover", "db", "--resume", "--fenced")
	if here.awaitTicks("db"); r.code != 0 {
		t.Errorf("the guest runs, and ferry recover gave: %v", r)
	}
}

func TestADomainThatDiesInDoubtIsLostAndCanBoot(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.moveIntoDoubt()
	here.kill(here.pids(qemuProgram)...)
	l.eventually("the domain is no longer in doubt", func() bool { return l.vm("db").State != "in-doubt" })
	if here.succeeds("virsh start db") || here.state("db") == "" {
		t.Fatalf("the destination may still run the domain, and on the source it is %q", here.state("db"))
	}
	there.boot()
	l.eventually("the domain is lost", func() bool { return l.vm("db").State == "lost" })
	l.eventually("the domain boots", func() bool { return l.try("vm", "start", "db").code == 0 })
	here.awaitTicks("db")
	l.eventually("the destination has given its definition up", func() bool { return there.state("db") == "" })
}

// continueInDoubt moves db into doubt, awaits its seal, and sends its QEMU SIGCONT while no process of Ferry's is there.
// A libvirtd that has restarted tells a released copy to run, and only the seal keeps that from hearing.
// It returns what the guest had printed until then.
func (h *libvirtHost) continueInDoubt(isSealed func() bool) (console string) {
	h.t.Helper()
	h.moveIntoDoubt()
	soon(isSealed)

	h.kill(h.pids("libvirtd", "ferry-domain-keeper", h.bin)...)
	h.startLibvirt()
	h.eventually("libvirt waits at QEMU's monitor", func() bool { return h.succeeds("ss -xl | grep monitor.sock | grep 'LISTEN *[1-9]'") })
	console = h.console("db")
	h.sh("kill -CONT $(cat /run/libvirt/qemu/db.pid)")
	return console
}

// A lab's libvirt makes no cgroups. The disk is read-only, so that no lock protects it.
func TestSIGCONTRunsNoReleasedCopyThatHasNoCgroup(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	qemu := here.pids(qemuProgram)[0]
	home := must.Get(cgroup.DirOf(qemu))
	var made sync.Map
	here.checkSIGCONTRunsNoCopy(there, func() bool {
		group, _ := cgroup.DirOf(qemu)
		made.Store(group, nil)
		return here.succeeds("grep -q 1 %s/cgroup.freeze", group)
	})
	for group := range made.Range {
		if _, err := os.Stat(group.(string)); err == nil && group != home {
			t.Errorf("the cgroup %s is left behind", group)
		}
	}
}

// The test gives QEMU the cgroup that libvirt would on a real host. The disk is read-only, so that no lock protects it.
func TestSIGCONTRunsNoReleasedCopy(t *testing.T) {
	root := must.Get(cgroup.Dir("/"))
	group := filepath.Join(root, "ferry-test-"+rand.Text(), "emulator")
	must.Do(t, os.MkdirAll(group, 0o755))
	must.Do(t, os.WriteFile(filepath.Join(group, "cgroup.type"), []byte("threaded"), 0))
	t.Cleanup(func() { // after the lab's
		soon(func() bool { return os.Remove(group) == nil })
		os.Remove(filepath.Dir(group))
	})
	l, here, there := newLibvirtLab(t)
	here.start("db", domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>")))
	qemu := here.pids(qemuProgram)[0]
	must.Do(t, os.WriteFile(filepath.Join(filepath.Dir(group), "cgroup.procs"), []byte(strconv.Itoa(qemu)), 0))
	must.Do(t, os.WriteFile(filepath.Join(group, "cgroup.threads"), []byte(strconv.Itoa(qemu)), 0))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	here.checkSIGCONTRunsNoCopy(there, func() bool { return here.succeeds("grep -q 1 %s/cgroup.freeze", group) })
}

func (h *libvirtHost) checkSIGCONTRunsNoCopy(there *libvirtHost, isFrozen func() bool) {
	before := h.continueInDoubt(isFrozen)
	if h.ticks("db"); h.console("db") != before || !isFrozen() {
		h.t.Fatal("the released copy has run, or could")
	}

	// A frozen copy can be recovered, and can be ended.
	h.daemon("agent", h.agent...)
	there.boot()
	h.eventually("the domain is recovered", func() bool {
		h.try("recover", "db", "--resume", "--fenced")
		return h.vm("db").State == "running"
	})
	h.awaitTicks("db")
	h.at(trace.Committed, func() { soon(isFrozen) })
	h.ferry("move", "db", "--to", there.name)
	h.eventually("the source has given the domain up", func() bool { return len(h.pids(qemuProgram, "ferry-domain-keeper")) == 0 && h.state("db") == "" })
}
