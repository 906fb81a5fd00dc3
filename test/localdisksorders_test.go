package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func (l *lab) signalControllers(signal syscall.Signal) {
	for _, name := range []string{"controller0", "controller1"} {
		must.Do(l.t, syscall.Kill(l.pid(name), signal))
	}
}

// awaitCopyTo returns the VM whose disk a host has begun to receive.
func (l *lab) awaitCopyTo(host string) (vm string) {
	l.t.Helper()
	l.eventually("a copy has begun", func() bool {
		for _, path := range must.Get(filepath.Glob(l.onDrive(host, ".ferry-copy.*.raw"))) {
			if allocatedBytes(path) > 0 {
				vm = strings.TrimSuffix(strings.TrimPrefix(filepath.Base(path), ".ferry-copy."), ".raw")
			}
		}
		return vm != ""
	})
	return vm
}

func TestNoEditOfAStoppedDomainIsLostInItsMove(t *testing.T) {
	l := newLab(t, strings.Replace(fleetWithLocalDisk("libvirt"), "200Mbit", "50Mbit", 1)).up()
	l.shutOffDomain("r0h0")
	l.installImage("r0h0", "data.raw", 'd')
	wantEdits := func(host string) {
		t.Helper()
		found, _ := l.virshOn(host, "dumpxml", "db-0") // the check shows a failure
		info, _ := l.virshOn(host, "dominfo", "db-0")
		found += info
		if _, err := os.Stat(l.onDrive(host, "data.raw")); err != nil || l.vm("db-0").Host != host || !regexp.MustCompile(`(?s)data\.raw.*Autostart: +enable`).MatchString(found) {
			t.Fatalf("want db-0 on %s with its edits, got %+v, %v:\n%s", host, l.vm("db-0"), err, found)
		}
	}

	l.ferry("drain", "r0", "--detach", "--id", "away")
	l.awaitCopyTo("r1h0")
	must.Get(l.virshOn("r0h0", "attach-disk", "db-0", l.localPath("data.raw"), "vdb", "--sourcetype", "file", "--config"))
	must.Get(l.virshOn("r0h0", "autostart", "db-0"))
	t.Log(l.ferry("attach", "away"))
	wantEdits("r1h0")

	// Nobody carries the source's label to the destination, so the disks are long in changing hands.
	uuid := strings.TrimSpace(must.Get(l.virshOn("r1h0", "domuuid", "db-0")))
	stallReturn := func(job string) {
		must.Do(t, os.Remove(l.onDrive("r0h0", ".ferry-copy.db-0.raw"))) // so that the copy takes a while
		l.ferry("undrain", "r0", "--return", "--detach", "--id", job)
		// An agent ends the call of a controller that has been frozen for 5 to 7s, and the whole copy takes as long.
		half := allocatedBytes(l.onDrive("r1h0", "db-0.raw")) / 2
		l.eventually("the return is half done", func() bool { return allocatedBytes(l.onDrive("r0h0", ".ferry-copy.db-0.raw")) > half })
		l.signalControllers(syscall.SIGSTOP)
		l.awaitLabelOf(uuid, "r1h0", "leaving")
		if _, err := l.virshOn("r1h0", "attach-disk", "db-0", l.localPath("later.raw"), "vdc", "--sourcetype", "file", "--config"); err == nil {
			t.Error("virsh has confirmed an edit that the destination will never hear of")
		}
	}
	stallReturn("refused")
	l.installImage("r0h0", "db-0.raw", 'x') // so that the domain stays
	l.signalControllers(syscall.SIGCONT)
	l.try("attach", "refused")
	l.eventually("virsh takes edits again", func() bool {
		_, err := l.virshOn("r1h0", "desc", "db-0", "--config", "ticket 4711")
		return err == nil
	})
	wantEdits("r1h0")

	// This flag can still change while edits are refused.
	must.Do(t, os.Remove(l.onDrive("r0h0", "db-0.raw")))
	stallReturn("home")
	must.Get(l.virshOn("r1h0", "autostart", "db-0", "--disable"))
	l.signalControllers(syscall.SIGCONT)
	l.ferry("attach", "home")
	if found, err := l.virshOn("r0h0", "dominfo", "db-0"); !regexp.MustCompile(`Autostart: +disable`).MatchString(found) {
		t.Fatalf("the domain has not come home with its new flag: %v\n%s", err, found)
	}
	must.Get(l.virshOn("r0h0", "desc", "db-0", "--config", "home again"))
}

func TestAReturnEndsOnlyOnceAStoppedVMsDisksHaveChangedHands(t *testing.T) {
	l := newLab(t, strings.Replace(fleetWithLocalDisk("libvirt"), "200Mbit", "50Mbit", 1)).up()
	l.shutOffDomain("r0h0")
	l.ferry("drain", "r0")
	must.Do(t, os.Remove(l.onDrive("r0h0", ".ferry-copy.db-0.raw")))
	uuid, libvirtd := strings.TrimSpace(must.Get(l.virshOn("r1h0", "domuuid", "db-0"))), l.processOn("r1h0", "libvirtd\x00")
	returned := make(chan result, 1)
	go func() { returned <- l.try("undrain", "r0", "--return") }()
	l.awaitCopyTo("r0h0")
	l.awaitLabelOf(uuid, "r1h0", "leaving|spare")
	must.Do(t, syscall.Kill(libvirtd, syscall.SIGSTOP)) // so that the source is slow to let the domain go
	l.awaitLabelOf(uuid, "r0h0", "arrived|live")
	time.Sleep(3 * time.Second)
	if len(returned) > 0 && !strings.Contains(string(must.Get(os.ReadFile(l.onDrive("r0h0", ".ferry-label."+uuid)))), `"live"`) {
		t.Error("the return has ended while the destination still waits for r1h0")
	}
	must.Do(t, syscall.Kill(libvirtd, syscall.SIGCONT))
	if r := <-returned; r.code != 0 {
		t.Fatal(r)
	}
	if _, err := l.virshOn("r0h0", "start", "db-0"); err != nil {
		t.Error(err)
	}
}

func TestTheCopyOfAStoppedVMObeysOrders(t *testing.T) {
	// begin drains two stopped guests, and returns during the copy of the first.
	begin := func(t *testing.T, flags ...string) (l *lab, first, second string) {
		l = newLab(t, strings.NewReplacer("200Mbit", "50Mbit", "count: 1", "count: 2").Replace(fleetWithLocalDisk("qemu"))).up()
		l.ferry("host", "label", "r0h0", "zone=pci")
		l.ferry("host", "label", "r1h0", "zone=pci")
		l.ferry("vm", "policy", "db", "--require", "zone=pci")
		l.ferry("vm", "stop", "db", "--force")
		l.ferry(append([]string{"drain", "r0", "--detach", "--id", "away"}, flags...)...)
		first = l.awaitCopyTo("r1h0")
		return l, first, map[string]string{"db-0": "db-1", "db-1": "db-0"}[first]
	}
	wantOn := func(l *lab, host, vm string) {
		l.t.Helper()
		if _, err := os.Stat(l.onDrive(host, vm+".raw")); err != nil {
			l.t.Errorf("the disk of %s belongs on %s: %v", vm, host, err)
		}
	}

	t.Run("a cap, and a deletion", func(t *testing.T) {
		const rate = 500_000
		l, first, second := begin(t, "--bandwidth", "4Mbit")
		copied := l.onDrive("r1h0", ".ferry-copy."+first+".raw")
		began, before := time.Now(), allocatedBytes(copied)
		time.Sleep(3 * time.Second)
		if sent := allocatedBytes(copied) - before; sent < 0 || float64(sent) > 4<<20+rate*time.Since(began).Seconds() {
			t.Errorf("%d bytes have come in %v, under a cap of %d a second", sent, time.Since(began), rate)
		}
		l.ferry("vm", "delete", first)
		l.ferry("cap", "away", "--bandwidth", "1Gbit")
		l.ferry("attach", "away")
		wantOn(l, "r0h0", first)
		wantOn(l, "r1h0", second)
	})

	t.Run("a pause, and a label", func(t *testing.T) {
		l, first, second := begin(t)
		l.ferry("pause", "away")
		l.eventually("the first copy ends", func() bool { return l.vm(first).Host == "r1h0" })
		time.Sleep(2 * time.Second)
		copied := l.onDrive("r1h0", ".ferry-copy."+second+".raw")
		if allocatedBytes(copied) > 0 || l.vm(second).Host != "r0h0" {
			t.Error("the paused drain has begun another copy")
		}
		l.ferry("resume", "away")
		l.eventually("the second copy begins", func() bool { return allocatedBytes(copied) > 0 })
		l.ferry("host", "label", "r1h0", "zone=")
		l.ferry("attach", "away")
		wantOn(l, "r0h0", second)
	})
}
