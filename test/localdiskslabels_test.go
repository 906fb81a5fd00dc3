package test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
)

// labelOn is zero if the host has no label for the image.
func (l *lab) labelOn(host, image string) (label handover.DiskLabel) {
	sector, _ := os.ReadFile(l.onDrive(host, ".ferry-label."+image))
	_ = json.NewDecoder(bytes.NewReader(sector)).Decode(&label)
	return label
}

// patientFleetWithLocalDisk is for tests of outcomes. On busy cores no emulated guest keeps the default max_silence.
func patientFleetWithLocalDisk(hypervisor string) string {
	return strings.Replace(fleetWithLocalDisk(hypervisor), "disk: local,", "disk: local, policy: {max_silence: 2s},", 1)
}

// Bug 509.
func TestADomainThatIsMovedByHandBootsTheDiskThatItLastRanOn(t *testing.T) {
	l := newLab(t, strings.Replace(patientFleetWithLocalDisk("libvirt"), "racks: 2", "racks: 3", 1)).up()
	uuid := l.editDomain("r0h0", func(*libvirtxml.Domain) {}).UUID
	stop := func(host string) {
		must.Get(l.virshOn(host, "destroy", "db-0"))
		l.eventually("the domain is stopped", func() bool { return l.vm("db-0").State == "stopped" })
	}
	l.ferry("move", "db-0", "--to", "r1h0", "--deadline", "2m")
	l.awaitLabelOf(uuid, "r0h0", "spare")
	from := "r1h0"
	for _, to := range []string{"r0h0", "r2h0", "r1h0"} { // whose labels are spare, missing and live
		stop(from)
		l.carryByHand(from, to)
		stop(to)
		l.eventuallyRuns("vm", "start", "db-0")
		if vm := l.vm("db-0"); vm.Host != to {
			t.Fatalf("the domain last ran on %s, and is now %+v", to, vm)
		}
		if ours, theirs := l.labelOn(to, uuid), l.labelOn(from, uuid); !ours.Outdates(theirs) {
			t.Fatalf("after a restore, the label %+v of %s would not prevail over %+v", ours, to, theirs)
		}
		from = to
	}
}

// carryByHand copies db-0, which is shut off, to another host, and starts and adopts it there.
func (l *lab) carryByHand(from, to string) {
	definition := filepath.Join(l.t.TempDir(), "db.xml")
	must.Do(l.t, os.WriteFile(definition, []byte(must.Get(l.virshOn(from, "dumpxml", "--inactive", "db-0"))), 0o600))
	must.Do(l.t, exec.Command("cp", "-a", l.onDrive(from, "db-0.raw"), l.onDrive(to, "db-0.raw")).Run())
	l.eventually("libvirt starts the domain on "+to, func() bool {
		_, _ = l.virshOn(to, "define", definition) // or else it does not start
		_, err := l.virshOn(to, "start", "db-0")
		if err != nil {
			l.t.Log(err)
		}
		return err == nil
	})
	l.eventuallyRuns("vm", "adopt", "db-0", "--at", to)
}

func TestADomainThatIsAdoptedAnewOutranksTheDiskThatItHasLeft(t *testing.T) {
	l := newLab(t, strings.Replace(fleetWithLocalDisk("libvirt"), "racks: 2", "racks: 3", 1)).up()
	uuid := l.editDomain("r0h0", func(*libvirtxml.Domain) {}).UUID
	l.shutOffDomain("r0h0")
	l.ferry("drain", "r2")
	l.ferry("drain", "r0")
	l.ferry("undrain", "r2")
	l.awaitLabelOf(uuid, "r1h0", "live")
	l.ferry("vm", "release", "db-0")
	l.carryByHand("r1h0", "r2h0")
	if ours, theirs := l.labelOn("r2h0", uuid), l.labelOn("r1h0", uuid); !ours.Outdates(theirs) {
		t.Errorf("after a restart of the store, the label %+v would not prevail over the old %+v", ours, theirs)
	}
}

// Bug 509.
func TestADomainThatIsAdoptedAnewOutranksTheDiskOfASilentHost(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	uuid := l.editDomain("r0h0", func(*libvirtxml.Domain) {}).UUID
	l.shutOffDomain("r0h0")
	l.ferry("drain", "r0")
	l.ferry("undrain", "r0")
	l.awaitLabelOf(uuid, "r1h0", "live")
	l.ferry("vm", "release", "db-0")
	for _, name := range []string{".ferry-label." + uuid, ".ferry-copy.db-0.raw"} { // as on a host that never had the domain
		must.Do(t, os.RemoveAll(l.onDrive("r0h0", name)))
	}
	agent := l.kill("r0h0")
	agent.start()
	l.kill("r1h0")
	l.carryByHand("r1h0", "r0h0")
	if ours, theirs := l.labelOn("r0h0", uuid), l.labelOn("r1h0", uuid); !ours.Outdates(theirs) {
		t.Errorf("after a restart of the store, the label %+v would not prevail over the old %+v", ours, theirs)
	}
}

// Bug 812.
func TestAnOldLabelHoldsBackNoDomainWhoseDiskIsNowShared(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := l.localImage(here)
	here.adopt(diskXML(image, "raw", "vda", ""))
	l.expect(0, "vm stop db --force")
	l.expect(0, "drain r0h0")
	there.sh("mv %s %s/db.raw; virsh dumpxml db | sed 's,%[1]s,%[2]s/db.raw,' | virsh define /dev/stdin", image, l.shared)
	here.powerOff()
	l.restartThreeMembers(func(string) {})
	l.eventuallyRuns("vm", "start", "db", "--at", there.name)
	there.awaitTicks("db")
}

// Bug 710.
func TestOfTwoCopiesThatAnOperatorHasChosenInTurnTheLaterPrevails(t *testing.T) {
	g := newFlushingGuest(t, "raw")
	moved := g.cutDestinationAsTheDiskArrives("log")
	g.eventuallyRuns("host", "down", "r1h0")
	g.eventuallyRuns("recover", "log", "--lose-writes", "r1h0")
	first := g.labelOn("r0h0", g.image)
	g.ferry("lab", "power", "off", "r0h0")
	g.ferry("lab", "power", "on", "r1h0")
	g.eventuallyRuns("host", "down", "r0h0")
	g.eventuallyRuns("recover", "log", "--lose-writes", "r0h0")
	if second := g.labelOn("r1h0", g.image); !first.MayBoot() || !second.MayBoot() || !second.Outdates(first) {
		t.Errorf("the first choice has the label %+v, and the second %+v", first, second)
	}
	t.Log(<-moved)
}

// Bug 666.
func TestADomainInDoubtThatIsDeletedKeepsItsTPMAndItsDisks(t *testing.T) {
	d := newFlushingDomain(t, func(definition *libvirtxml.Domain) {
		definition.Devices.TPMs = []libvirtxml.DomainTPM{{Model: "tpm-tis", Backend: &libvirtxml.DomainTPMBackend{Emulator: &libvirtxml.DomainTPMBackendEmulator{Version: "2.0"}}}}
	})
	definition := filepath.Join(t.TempDir(), "db.xml")
	must.Do(t, os.WriteFile(definition, []byte(must.Get(d.virshOn("r0h0", "dumpxml", "--inactive", "db-0"))), 0o600))
	moved := d.cutDestinationAsTheDiskArrives("db-0")
	tpm := d.onDrive("r0h0", "../libvirt/lib/libvirt/swtpm/"+d.image+"/tpm2/tpm2-00.permall")
	state := must.Get(os.ReadFile(tpm))
	d.eventuallyRuns("host", "down", "r1h0")
	if r := d.try("vm", "delete", "db-0"); r.code == 0 || !strings.Contains(r.String(), "--lose-writes r1h0") {
		t.Fatalf("the record was deleted while the disks were hidden, or there is no way on: %v", r)
	}
	d.eventuallyRuns("recover", "db-0", "--lose-writes", "r1h0")
	d.ferry("vm", "delete", "db-0")
	d.eventually("libvirt has forgotten the domain", func() bool {
		_, err := d.virshOn("r0h0", "dominfo", "db-0")
		return err != nil
	})
	if now, err := os.ReadFile(tpm); !bytes.Equal(now, state) {
		t.Fatalf("the TPM's state has changed: %v", err)
	}
	must.Get(d.virshOn("r0h0", "define", definition))
	must.Get(d.virshOn("r0h0", "start", "db-0"))
	t.Log(<-moved)
}

// Bug 548.
func TestADiskIsTakenBackOnceItsLabelCanBeWritten(t *testing.T) {
	l := newLab(t, patientFleetWithLocalDisk("qemu")).up()
	chattr := func(change string) {
		must.Do(t, exec.Command("chattr", change, l.onDrive("r0h0", ".ferry-label.db-0.raw")).Run())
	}
	l.eventuallyRuns("drain", "r0", "--prepare", "--id", "ahead")
	chattr("+i")
	l.ferry("cancel", "ahead")
	l.awaitLog("r0h0", "cannot take the VM's disk back yet")
	time.Sleep(3 * time.Second) // so that the fault outlasts the move
	chattr("-i")
	l.eventually("the disk is offered no more", func() bool { return l.labelOn("r0h0", "db-0.raw").Move == "" })
}

func TestADomainWhoseImageCannotBeFollowedIsRefusedInTheDryRun(t *testing.T) {
	l := newLab(t, patientFleetWithLocalDisk("libvirt")).up()
	must.Do(t, exec.Command("qemu-img", "create", "-f", "qed", l.onDrive("r0h0", "more.qed"), "16M").Run())
	must.Get(l.virshOn("r0h0", "destroy", "db-0"))
	must.Get(l.virshOn("r0h0", "attach-disk", "db-0", filepath.Join(l.dir, "nodes/local/more.qed"), "vdb", "--subdriver", "qed", "--config"))
	l.eventually("the domain is stopped", func() bool { return l.vm("db-0").State == "stopped" })
	l.eventuallyRuns("vm", "start", "db-0")
	if r := l.try("drain", "r0", "--dry-run"); r.code == 0 || !strings.Contains(r.String(), "has the format qed") {
		t.Error(r)
	}
}
