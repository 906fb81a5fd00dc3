package test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests virsh may refuse a change, but one that it confirms must last.

// Bug 1480.
func TestNoConfirmedEditGoesWithACopyThatIsDropped(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.holdStarts("migrate")
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))

	there.sh("touch /run/hold")
	l.ferry("move", "db", "--to", there.name, "--id", "dropped", "--detach")
	there.sh("until [ -e /run/held ]; do sleep 0.02; done") // the domain is defined there, and has no job yet
	said, err := there.attempt("virsh autostart db")
	l.try("cancel", "dropped")
	there.sh("rm /run/held")
	l.try("attach", "dropped")
	l.eventually("the destination has dropped its copy", func() bool { return there.state("db") == "" })
	if err == nil && !here.succeeds(hasAutostart) || err != nil && !strings.Contains(said, "may not last") {
		t.Errorf("the flag is lost, and virsh has said %q", said)
	}

	here.sh("virsh undefine db")
	defined := make(chan error, 1)
	l.at(trace.Committed, func() {
		text := here.sh("cat /run/domain.xml")
		go func() { _, err := here.attempt("virsh define /dev/stdin <<'END'\n%s\nEND", text); defined <- err }()
		here.sh("sleep 2") // for the call to reach the door
	})
	l.ferry("move", "db", "--to", there.name)
	if err := <-defined; err == nil && !there.succeeds("virsh list --persistent --name | grep db") {
		t.Error("virsh has confirmed a definition that has stayed behind")
	}
}

// Bug 1480.
func TestAStoppedDomainsFlagLeavesAHostWhoseLibvirtIsDown(t *testing.T) {
	const path = libvirt.ImagesDir + "/db.raw"
	l, here, there := newLabWithDrives(t)
	here.sh("cp %s %s; head -c 20M /dev/urandom >>%[2]s", l.image("db.raw", 'A'), path)
	here.adopt(diskXML(path, "raw", "vda", ""))
	l.ferry("vm", "stop", "db", "--force")

	l.ferry("drain", here.name, "--bandwidth", "40Mbit", "--id", "drain", "--detach")
	there.sh("until [ $(du -k %s/.ferry-copy.db.raw 2>/dev/null | cut -f1) -gt 0 ] 2>/dev/null; do sleep 0.02; done", libvirt.ImagesDir)
	here.sh("virsh autostart db")
	agent := there.pids(l.bin + "\x00agent")[0]
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(here.disk, "etc/qemu/db.xml.new")); err == nil { // the copy is whole, and the source holds the definition
			break
		}
	}
	l.freeze(agent)
	here.sh("until [ ! -e %s ]; do sleep 0.02; done", path)
	here.kill(here.pids("libvirtd")...)
	syscall.Kill(agent, syscall.SIGCONT)
	l.eventually("the destination has the domain", func() bool { return there.state("db") != "" })
	l.eventually("the destination has the flag", func() bool { return there.succeeds(hasAutostart) })
	here.startLibvirt()
	l.eventually("the source has given the domain up", func() bool { return here.state("db") == "" })
}
