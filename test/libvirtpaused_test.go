package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// In these tests a domain moves while its operator has it paused. See bug 1237.

// runs counts the times that any QEMU of a witnessed domain has run its guest, however briefly.
func (l *libvirtLab) runs(name string) (count int) {
	for _, h := range l.hosts {
		log, _ := os.ReadFile(filepath.Join(h.disk, "log/libvirt/qemu", name+".log")) // the host may never have had it
		count += strings.Count(string(log), "(running)\n")
	}
	return count
}

func (h *libvirtHost) adoptPaused(flags ...string) (image string) {
	for _, host := range h.hosts {
		host.confine("qemu:commandline") // for the witness
	}
	image = h.qcow2("db", 'A')
	h.start("db", witnessed(domainXML("db", diskXML(image, "qcow2", "vda", ""))))
	h.sh("virsh checkpoint-create-as db nightly; virsh suspend db")
	h.ferry(append([]string{"vm", "adopt", "db", "--at", h.name}, flags...)...)
	return image
}

// awaitPausedOwner returns the host of db, once that has it paused with its disk locked, and no other has it.
func (l *libvirtLab) awaitPausedOwner(image string) (owner *libvirtHost) {
	l.t.Helper()
	l.eventually("one host has the domain, and has it paused", func() bool {
		owner = l.hosts[l.vm("db").Host]
		for _, h := range l.hosts {
			if h != owner && h.state("db") != "" {
				return false
			}
		}
		return l.vm("db").State == "suspended" && owner.isLeftSuspended() && !owner.succeeds("qemu-img info %s", image)
	})
	return owner
}

func TestAPausedDomainMovesThereAndBackAndNeverRuns(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.adoptPaused(onATenantsNetwork...) // with a max_silence that no handover here would keep
	ran := l.runs("db")
	for i := range 3 {
		l.moveDomain("move", "db", "--to", there.name)
		if l.awaitPausedOwner(image) != there {
			t.Fatal("the domain has not moved")
		}
		there.sh("virsh blockresize db vda %dM", 2+i) // on which QEMU aborts if the disk is inactive
		here, there = there, here
	}
	if l.runs("db") != ran {
		t.Error("the guest has run")
	}

	// Bug 1463. libvirt gives a domain that was restored another reason for its pause.
	here.sh("virsh managedsave db")
	l.eventually("the domain is listed as stopped", func() bool { return l.vm("db").State == "stopped" })
	here.sh("virsh start db")
	l.eventually("the domain is listed as suspended", func() bool { // QEMU 10 itself leaves its disk unlocked
		return l.vm("db").State == "suspended" && l.vm("db").Host == here.name && here.isLeftSuspended() && there.state("db") == ""
	})
	l.moveDomain("move", "db", "--to", there.name)
	if here, there = there, here; l.awaitPausedOwner(image) != here || l.runs("db") != ran {
		t.Error("the restored guest has run, or has not moved")
	}
	here.sh("virsh resume db; virsh checkpoint-dumpxml db nightly --size")
	here.awaitTicks("db")
	l.ferry("move", "db", "--to", there.name, "--max-silence", "10s", "--reason", "test")
	there.awaitTicks("db")
}

// Bugs 2160 and 2161. QEMU makes a guest's disks active, and writes its UEFI variables, only when the guest runs.
func TestAPausedDomainArrivesWithItsVariablesAndOutlastsCommandsThatWaitForIt(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("db", "", "</os>", flashXML)
	here.sh("virsh suspend db")
	here.writeVariable("precious")

	const resizes = 4 // each of which could be the first to have libvirt's job after the move
	l.at(trace.Copying, func() {
		for i := range resizes {
			there.daemon("resize", "sh", "-c", fmt.Sprintf("until virsh blockresize db vda %dM >&2; do sleep 0.1; done; touch /run/resized-%[1]d", 2+i))
		}
	})
	l.ferry("move", "db", "--to", there.name)
	l.eventually("every resize has ended", func() bool { return there.sh("ls /run | grep -c resized- || true") == fmt.Sprint(resizes) })
	l.eventually("the domain is suspended on its new host", func() bool { return l.vm("db").State == "suspended" && there.isLeftSuspended() })
	if !there.hasVariable("precious") {
		t.Error("the domain's next boot would lack its variables")
	}
}

func TestNoFaultInItsMoveResumesAPausedDomain(t *testing.T) {
	t.Parallel()
	for _, side := range []string{"source", "destination"} {
		t.Run(side, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			image := here.adoptPaused("--max-silence", "10s")
			for _, phase := range []trace.Phase{trace.Copying, trace.Paused, trace.Transferred, trace.Committed} {
				for name, fault := range fleet.InOrder(domainFaults) {
					victim, struck := map[string]*libvirtHost{"source": here, "destination": there}[side], make(chan struct{})
					ran, job := l.runs("db"), fmt.Sprint(phase, "-", strings.ReplaceAll(name, " ", "-"))
					l.at(phase, func() {
						fault(victim)
						close(struck)
					})
					l.ferry("move", "db", "--to", there.name, "--id", job, "--detach")
					l.eventually("the move has come to "+string(phase), func() bool { return l.hasStruck(result{}) })
					<-struck
					l.try("cancel", job) // it may have ended
					l.try("attach", job)
					if l.awaitPausedOwner(image) == there {
						here, there = there, here
					}
					if l.runs("db") != ran {
						t.Fatal("the guest has run in", job)
					}
					here.sh("virsh resume db")
					here.awaitTicks("db")
					here.sh("virsh suspend db")
					l.checkRanOnce("db")
				}
			}
		})
	}
}
