package test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// In these tests libvirt answers late.

// isSending is a shell's test of whether the QEMU of db has begun to send. libvirt connects to the stream before that.
const isSending = "grep -qs -e live_migration -e mig/src/main /proc/$(cat /run/libvirt/qemu/db.pid)/task/*/comm"

// QEMU hears no abort while it waits for its disk, so libvirt's job outlasts the keeper's patience.
func TestADomainRunsAgainAfterItsStorageHasStalledAnAbort(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.stallInThePause(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.try("cancel", "struck")
	time.Sleep(13 * time.Second)
	syscall.Kill(l.server, syscall.SIGCONT)
	l.ferry("move", "db", "--to", "r1h0")
	l.hosts["r1h0"].awaitTicks("db")
}

func TestADomainWhoseQEMUDiesIsLostAlthoughLibvirtIsLate(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	daemon := here.pids("libvirtd")[0]
	syscall.Kill(daemon, syscall.SIGSTOP)
	here.kill(here.pids(qemuProgram)...)
	time.Sleep(3 * time.Second)
	syscall.Kill(daemon, syscall.SIGCONT)
	l.eventually("the keeper has ended", func() bool { return len(here.pids("ferry-domain-keeper")) == 0 })
	time.Sleep(3 * time.Second) // for the agent to record a stop, if it has a note of one
	l.eventually("the domain is lost", func() bool { return l.vm("db").State == "lost" })
}

// QEMU has paused the guest, and libvirt has yet to hear of that when the image is replaced and the move is aborted.
func TestAnAbortThatMeetsThePauseGivesTheGuestNoOtherDisk(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	path := l.image("db.raw", 'A')
	here.adopt(diskXML(path, "raw", "vda", ""))
	daemon := here.pids("libvirtd")[0]
	frozen := make(chan struct{})
	l.at(trace.Pausing, func() {
		syscall.Kill(daemon, syscall.SIGSTOP)
		close(frozen)
	})
	l.moveUntil(frozen)
	l.eventually("QEMU has paused the guest", func() bool { return here.ticks("db") == "" })
	here.sh("mv %s %s.old; mv %s %[1]s", path, path, l.image("new.raw", 'B'))
	time.Sleep(time.Second) // for the keeper to notice
	syscall.Kill(daemon, syscall.SIGCONT)
	here.sh("virsh list")
	here.ticks("db")
	here.sh("mv %s.old %[1]s", path)
	l.eventually("the guest runs again", func() bool { return l.hosts[l.vm("db").Host].ticks("db") != "" })
	for _, h := range l.hosts {
		if other := strings.Trim(h.console("db"), "A"); other != "" {
			t.Errorf("on %s the guest has read another disk: %.20q", h.name, other)
		}
	}
}
