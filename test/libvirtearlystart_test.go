package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

// In these tests something comes between an arriving guest's early start and the end of libvirt's Finish.

// freezeLibvirtInFinish has the kernel stop libvirtd just as that next saves a domain's status. After a
// commit, that is the beginning of Finish.
func (h *libvirtHost) freezeLibvirtInFinish() (daemon int) {
	daemon = h.pids("libvirtd")[0]
	watch := must.Get(unix.InotifyInit1(unix.IN_CLOEXEC))
	h.t.Cleanup(func() { unix.Close(watch) })
	must.Get(unix.FcntlInt(uintptr(watch), unix.F_SETFL, unix.O_ASYNC))
	must.Get(unix.FcntlInt(uintptr(watch), unix.F_SETOWN, daemon))
	must.Get(unix.FcntlInt(uintptr(watch), unix.F_SETSIG, int(unix.SIGSTOP)))
	must.Get(unix.InotifyAddWatch(watch, fmt.Sprintf("/proc/%d/root/run/libvirt/qemu", daemon), unix.IN_MOVED_TO|unix.IN_ONESHOT))
	return daemon
}

// moveIntoFinish returns once the destination's libvirtd is frozen in Finish, before it has run the guest.
func (h *libvirtHost) moveIntoFinish(to *libvirtHost, atCommit func()) (daemon int) {
	frozen := make(chan int, 1)
	h.at(trace.Committed, func() {
		atCommit()
		frozen <- to.freezeLibvirtInFinish()
	})
	h.ferry("move", "db", "--to", to.name, "--detach")
	h.eventually("libvirt is in Finish", func() bool { return to.succeeds("grep finish3 /run/libvirt/qemu/db.xml") })
	return <-frozen
}

func TestAGuestThatRunsBeforeFinishOutlastsWhateverIsKilled(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, h := range l.hosts {
		h.confine("qemu:commandline") // for the witness
	}
	here.start("db", witnessed(domainXML("db", diskXML(here.qcow2("db", 'A'), "qcow2", "vda", ""))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	const keeper = "ferry-domain-keeper"
	thaw := func(daemon int) { syscall.Kill(daemon, syscall.SIGCONT) }
	for name, fault := range fleet.InOrder(map[string]func(h *libvirtHost, daemon int){
		"kill libvirtd":   func(h *libvirtHost, _ int) { domainFaults["kill libvirtd"](h) },
		"kill the agent":  func(h *libvirtHost, daemon int) { domainFaults["kill the agent"](h); thaw(daemon) },
		"kill the keeper": func(h *libvirtHost, daemon int) { domainFaults["kill the keeper"](h); thaw(daemon) },
		"stop libvirtd while the keeper is frozen": func(h *libvirtHost, daemon int) {
			frozen := h.pids(keeper)[0]
			l.freeze(frozen)
			syscall.Kill(daemon, syscall.SIGTERM)
			thaw(daemon)
			time.Sleep(2 * time.Second) // for it to end its clients' connections
			domainFaults["kill libvirtd"](h)
			thaw(frozen)
		},
		"kill all three, and libvirtd is back first": func(h *libvirtHost, _ int) {
			h.kill(h.pids(h.bin, keeper)...)
			h.kill(h.pids(keeper)...) // the agent may just have started another
			domainFaults["kill libvirtd"](h)
			h.sh("virsh list")
			h.daemon("agent", h.agent...)
		},
	}) {
		daemon := here.moveIntoFinish(there, func() {})
		there.awaitTicks("db")
		qemu := there.pids(qemuProgram)
		if !there.succeeds("grep \"<domstatus state='paused'\" /run/libvirt/qemu/db.xml") {
			t.Fatalf("%s: libvirt has run the guest itself", name)
		}
		fault(there, daemon)
		l.eventually(name+": the move settles", func() bool {
			vm := l.vm("db")
			return vm.Host == there.name && vm.State == "running" && strings.HasPrefix(there.state("db"), "running") && here.state("db") == ""
		})
		there.awaitTicks("db")
		if now := there.pids(qemuProgram); len(now) != 1 || now[0] != qemu[0] {
			t.Fatalf("%s: the guest ran in QEMU %v, and now there are %v", name, qemu, now)
		}
		l.checkRanOnce("db")
		there.awaitSettled()
		here, there = there, here
	}
}

// The image is locked only after the keeper has looked at it, so QEMU refuses both the keeper and libvirt.
func TestAGuestGoesBackIfItsEarlyStartCannotOpenItsDisk(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.qcow2("db", 'A')
	here.adopt(diskXML(image, "qcow2", "vda", ""))
	daemon := here.moveIntoFinish(there, func() { there.sh("kill -STOP $(cat /run/libvirt/qemu/db.pid)") })
	there.sh("qemu-nbd --fork --read-only --format qcow2 --socket /run/reader %s >/dev/null 2>&1; kill -CONT $(cat /run/libvirt/qemu/db.pid)", image)
	time.Sleep(time.Second) // for the keeper's try
	syscall.Kill(daemon, syscall.SIGCONT)
	l.eventually("the destination gives the guest back", func() bool { return l.countInLogs(there.name+"-agent", domain.ErrNeverRan.Error()) > 0 })
	there.kill(there.pids("qemu-nbd")...)
	l.eventually("the guest runs", func() bool { return l.vm("db").State == "running" && here.ticks("db")+there.ticks("db") != "" })
	if starts := here.sh("grep -c 'starting up' /var/log/libvirt/qemu/db.log"); starts != "1" {
		t.Errorf("the guest has booted %s times", starts)
	}
}
