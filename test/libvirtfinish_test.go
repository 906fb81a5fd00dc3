package test

import (
	"strconv"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

// In these tests something comes between a domain's commit and its first run.

func TestAGuestGoesBackIfLibvirtEndsItsCommittedCopy(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, h := range l.hosts {
		h.confine("qemu:commandline") // for the witness
	}
	here.start("db", witnessed(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	if !here.moveOnce(there, trace.Committed, func() { domainFaults["stop libvirtd"](there) }) {
		t.Error("the move has not ended by itself, with the guest on one host")
	}
}

// Bug 512. A frozen QEMU holds libvirt in its last phase, by when a local disk has arrived, and then dies.
func TestAGuestGoesBackIfLibvirtCannotRunIt(t *testing.T) {
	for _, storage := range []string{"shared", "local"} {
		t.Run(storage, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			for _, h := range l.hosts {
				h.confine("qemu:commandline") // for the witness
				h.sh("mkdir -p /var/lib/libvirt/images")
			}
			image := l.image("db.raw", 'A')
			if storage == "local" {
				here.sh("mv %s /var/lib/libvirt/images", image)
				image = "/var/lib/libvirt/images/db.raw"
			}
			here.start("db", witnessed(domainXML("db", diskXML(image, "raw", "vda", ""))))
			l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
			held := make(chan struct{})
			l.at(trace.Committed, func() {
				there.sh("kill -STOP $(cat /run/libvirt/qemu/db.pid)")
				close(held)
			})
			l.moveUntil(held)
			l.eventually("libvirt is in the last phase", func() bool { return there.succeeds("grep finish3 /run/libvirt/qemu/db.xml") })
			there.sh("kill -KILL $(cat /run/libvirt/qemu/db.pid)")
			l.eventually("the guest runs again", func() bool {
				return l.countInLogs(there.name+"-agent", domain.ErrNeverRan.Error()) > 0 && l.vm("db").State == "running"
			})
			l.eventually("the guest has moved after all", func() bool {
				l.try("move", "db", "--to", there.name)
				return l.vm("db").Host == there.name
			})
			there.awaitTicks("db")
			l.checkRanOnce("db")
			if starts := here.sh("grep -c 'starting up' /var/log/libvirt/qemu/db.log"); starts != "1" {
				t.Errorf("the guest has booted %s times", starts)
			}
		})
	}
}

func TestAnArrivingGuestWaitsForAnImageThatIsLocked(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.qcow2("db", 'A')
	here.adopt(diskXML(image, "qcow2", "vda", ""))
	locked := make(chan struct{})
	l.at(trace.Committed, func() {
		there.sh("qemu-nbd --fork --read-only --format qcow2 --socket /run/reader %s >/dev/null 2>&1", image)
		close(locked)
	})
	l.moveUntil(locked)
	time.Sleep(time.Second) // for the keeper to come to the lock
	there.kill(there.pids("qemu-nbd")...)
	there.awaitTicks("db")
	if starts := there.sh("grep -c 'starting up' /var/log/libvirt/qemu/db.log"); starts != "1" {
		t.Errorf("the destination has started %s QEMUs, so it has given a committed copy up", starts)
	}
}

// libvirt is held in its last phase by a frozen QEMU, so that the keeper can be frozen before the job ends.
func TestASnapshotThatWaitsForAnArrivalIsInTheDefinition(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.qcow2("db", 'A')
	here.adopt(diskXML(image, "qcow2", "vda", ""))
	held := make(chan int, 1)
	l.at(trace.Committed, func() {
		qemu := must.Get(strconv.Atoi(there.sh("cat /run/libvirt/qemu/db.pid")))
		there.sh("kill -STOP %d", qemu)
		held <- qemu
	})
	l.ferry("move", "db", "--to", there.name, "--detach")
	l.eventually("libvirt is in the last phase", func() bool { return there.succeeds("grep finish3 /run/libvirt/qemu/db.xml") })
	l.freeze(there.pids("ferry-domain-keeper")[0])
	there.sh("kill -CONT %d; virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=%s.new", <-held, image)
	there.sh("grep %s.new /etc/libvirt/qemu/db.xml", image)
}
