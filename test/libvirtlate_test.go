package test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// In these tests libvirt answers late.

// QEMU hears no abort while it waits for its disk, so libvirt's job outlasts the keeper's patience.
func TestADomainRunsAgainAfterItsStorageHasStalledAnAbort(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "2s")
	paused := make(chan struct{})
	l.at(trace.Copying, func() { syscall.Kill(l.server, syscall.SIGSTOP) })
	l.at(trace.Paused, func() { close(paused) })
	defer syscall.Kill(l.server, syscall.SIGCONT)
	l.moveUntil(paused)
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
