package test

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These tests are about the claim without which no host starts one of the fleet's domains. No lock stops a second copy in them.

// serveDisk returns a network disk that any number of guests can write.
func (h *libvirtHost) serveDisk() string {
	h.sh("qemu-nbd --fork -t -e 8 -b %s -x db -f raw %s >/dev/null 2>&1", h.address(), h.image("db.raw", 'A'))
	return fmt.Sprintf(`<disk type='network'><driver type='raw'/><source protocol='nbd' name='db'><host name='%s'/></source><target dev='vda' bus='virtio'/></disk>`, h.address())
}

func (h *libvirtHost) put(path, text string) { h.sh("cat >%s <<'END'\n%s\nEND", path, text) }

func (h *libvirtHost) wantNoCopy(reason, script string) {
	h.t.Helper()
	if h.wantRefusal(reason, script); len(h.pids(qemuProgram)) > 0 {
		h.t.Fatalf("a second copy runs on %s after %s", h.name, script)
	}
}

// awaitIndex returns once the host's copy of the index has so many keys of db.
func (h *libvirtHost) awaitIndex(keys int) {
	h.eventually(h.name+" has the index", func() bool {
		return strings.Count(h.sh("cat %s/?? 2>/dev/null || true", libvirt.MarkersIn(h.data).IndexCopy()), `"db"`) == keys
	})
}

func (h *libvirtHost) awaitTakeBack() {
	h.eventually("Ferry knows that db runs", func() bool { return h.vm("db").State == "running" && len(h.pids(keeperProgram)) > 0 })
}

// Bugs 2001, 2003, 2100 and 2101.
func TestNoHostStartsADomainWithoutItsClaim(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	disk := here.serveDisk()
	here.adopt(disk)
	there.put("/run/db.xml", domainXML("db", disk))
	there.put("/run/template.xml", regexp.MustCompile(`<uuid>.*</uuid>`).ReplaceAllString(domainXML("db", disk), ""))
	there.put("/run/rescue.xml", domainXML("rescue", disk))
	there.put("/run/other.xml", domainXML("other", diskXML(l.image("other.raw", 'A'), "raw", "vda", "")))
	there.awaitIndex(3)

	there.wantNoCopy("second copy of db", "virsh create /run/template.xml")
	there.wantNoCopy("second copy of db", "virsh -c qemu+unix:///system?socket="+libvirt.DefaultDaemon.Door().Inner()+" create /run/rescue.xml")
	l.expect(0, fmt.Sprintf("allow nbd://%s:10809/db", here.address()))
	l.expect(0, "drain r0h0 --prepare")
	there.wantNoCopy("second copy of db", "virsh create /run/db.xml")

	// Another domain may write the disk while db is off, and then keeps db off.
	here.sh("virsh destroy db")
	l.eventually("rescue starts", func() bool { return there.succeeds("virsh create /run/rescue.xml") })
	here.wantNoCopy("second copy of db", "virsh start db")
	l.expect(3, "vm start db", "rescue")
	there.sh("virsh destroy rescue")
	l.eventually("db starts on its own host", func() bool { return here.succeeds("virsh start db") })
	here.awaitTakeBack()

	there.kill(there.pids(l.bin)...)
	here.kill(here.pids(l.bin)...)
	there.wantNoCopy("second copy of db", "virsh create /run/db.xml")
	there.wantNoCopy("second copy of db", "virsh create /run/template.xml")
	there.sh("virsh create /run/other.xml; virsh destroy other")
	here.sh("virsh destroy db; virsh start db")
	here.put("/run/rescue.xml", domainXML("rescue", disk))
	here.wantRefusal("second copy of db", "virsh create /run/rescue.xml")

	// Without its copy of the index the host cannot know, and the audit has to tell.
	there.sh("rm -r %s; virsh create /run/template.xml", libvirt.MarkersIn(there.data).IndexCopy())
	here.daemon("agent", here.agent...)
	there.startAgent()
	l.eventually("the audit finds the second copy", func() bool {
		audit := l.try("audit")
		return audit.code != 0 && strings.Contains(fmt.Sprint(audit), "writes a disk of db")
	})
}

// Bugs 2002 and 2102 to 2104.
func TestAClaimLeavesAHostOnlyByItsWordOrAFence(t *testing.T) {
	l := newLibvirtFleet(t, 3, "")
	here, there, third := l.hosts["r0h0"], l.hosts["r1h0"], l.hosts["r2h0"]
	disk := diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>")
	here.adopt(disk)
	for _, h := range []*libvirtHost{there, third} {
		h.sh(defineFrom, domainXML("db", disk))
	}

	there.kill(there.pids(l.bin)...)
	here.sh("virsh migrate --live db '%s' --migrateuri tcp://%s", libvirtd.Daemon(there.name).URI(), there.address())
	here.wantNoCopy("second copy of db", "virsh start db")
	there.sh("virsh destroy db")
	there.startAgent()

	startOn := func(hosts ...*libvirtHost) (runner *libvirtHost) {
		l.eventually("one host starts db", func() bool {
			var starts sync.WaitGroup
			for _, h := range hosts {
				starts.Go(func() { h.succeeds("virsh start db") })
			}
			starts.Wait()
			for _, h := range hosts {
				if len(h.pids(qemuProgram)) > 0 && runner != nil {
					t.Fatalf("db runs on %s and on %s", runner.name, h.name)
				} else if len(h.pids(qemuProgram)) > 0 {
					runner = h
				}
			}
			return runner != nil
		})
		return runner
	}
	borrower := startOn(there, third)
	borrower.kill(borrower.pids(l.bin)...)
	for _, controller := range []*stoppedDaemon{l.kill("controller0"), l.kill("controller1")} {
		controller.start()
	}
	l.eventuallySays("vm start db", "libvirt runs db on "+borrower.name)
	here.wantNoCopy("second copy of db", "virsh start db")
	borrower.sh("virsh destroy db")
	borrower.startAgent()
	startOn(here)
	here.awaitTakeBack()

	here.powerOff()
	l.eventuallyRuns("host", "down", here.name)
	there.wantNoCopy("second copy of db", "virsh start db")
	l.eventuallyRuns("host", "down", here.name, "--fenced")
	startOn(there, third)
}

// Bug 2006.
func TestARefusedStartBecomesNoOtherKindOfStart(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.adoptOther("paused", "")
	here.adoptOther("plain", "")
	here.sh("virsh save db %s/memory; for d in paused plain; do virsh autostart $d --disable; virsh destroy $d; done", l.shared)
	for _, name := range []string{"db", "paused", "plain"} {
		l.eventuallySays("vm list "+name, "stopped")
	}
	here.cutPower()
	here.startLibvirt()
	here.wantRefusal("Repeat the command", "virsh restore "+l.shared+"/memory")
	here.sh("%s libvirt-door %s", l.bin, here.data)
	here.awaitDoor()
	here.wantRefusal("Repeat the command", "virsh start paused --paused")
	here.wantRefusal("agent will start it", "virsh start plain")

	here.startAgent()
	l.eventually("the plain start is made", func() bool { return strings.HasPrefix(here.state("plain"), "running") })
	for _, start := range []string{"restore " + l.shared + "/memory", "start paused --paused"} {
		l.eventually("virsh "+start, func() bool {
			said, err := here.attempt("virsh %s", start)
			if isStartedByAgent(said) {
				t.Fatalf("Ferry has booted the domain in place of `virsh %s`", start)
			}
			return err == nil
		})
	}
}
