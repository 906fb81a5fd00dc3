package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are about the VMs that no host puts back after a wipe. The rig's hosts put back none.

func (r *rig) exists(vm string) bool { return must.Get(r.ledger.VM(r.Context(), vm)).Exists }

// fenceAndComplete gives r0h0 up, and returns once the ledger is whole.
func (r *rig) fenceAndComplete() {
	r.Helper()
	r.expect(0, "host down r0h0 --fenced")
	r.await("a VM can be created", func() bool { return r.run("vm create new --at r1h0").code == 0 })
}

// copyDisk returns what writes the controller's files, as they are now, to a path.
func (r *rig) copyDisk() (write func(path string)) {
	hosts, vms := must.Get(os.ReadFile(r.disk)), must.Get(os.ReadFile(r.disk+".vms"))
	return func(path string) {
		must.Do(r, os.WriteFile(path, hosts, 0o600))
		must.Do(r, os.WriteFile(path+".vms", vms, 0o600))
	}
}

// startStandby runs the census of a second controller, from a copy of a disk. It returns once that has had its say.
func (r *rig) startStandby(writeDisk func(path string)) {
	disk := filepath.Join(r.TempDir(), "hosts.json")
	writeDisk(disk)
	mirror := inventory.New(r.ledger, r.dial)
	taker := backup.New("standby", r.ledger, mirror)
	taker.UseDisk(backup.File(disk), backup.File(disk+".vms"))
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	r.Cleanup(func() {
		cancel()
		running.Wait()
	})
	running.Go(func() { mirror.Run(ctx) })
	running.Go(func() { taker.Run(ctx) })
	r.await("the standby is in the census", func() bool {
		var now recovery.State
		_ = json.Unmarshal(must.Get(r.ledger.Document(ctx, "census")), &now) // there may be none yet
		return slices.Contains(now.Controllers, "standby")
	})
}

func TestAVMThatRanOnAHostThatIsLostWithTheStoreComesBackStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm create gone --at r0h0")
	r.expect(0, "vm delete gone")
	before := r.record("db")
	r.afterPowerCut(r.store.Wipe)
	r.afterPowerCut(r.store.Wipe) // the register outlasts a ledger that lacks the VM
	r.expect(0, "host down r0h0")
	r.expect(3, "vm start db", "r0h0 has not reported")
	if r.exists("db") {
		t.Fatal("the VM was put back while its host might be running it")
	}

	r.fenceAndComplete()
	if r.exists("gone") || !r.record("db").Stopped || r.record("db").Spec != before.Spec || r.record("new").IP == before.IP {
		t.Fatalf("after the wipe there are:\n%s", r.expect(0, "vm list"))
	}
	r.wantBoots("db@r0h0 gone@r0h0 new@r1h0")

	// Had the host been fenced by mistake, its copy would take the record back.
	label := handover.Label{Sequence: before.Sequence, Incarnation: before.Incarnation, Permit: before.Permit}
	if claimed, err := handover.Claim(handover.Record(must.Get(r.ledger.VM(t.Context(), "db"))), before.Spec, label, "r0h0"); err != nil || claimed.Stopped {
		t.Errorf("a running copy makes the record %+v: %v", claimed, err)
	}
	r.expect(0, "vm start db --at r0h1", "running")
}

func TestAServerBehindAnotherSpeakerOutlastsAWipeUnlessItWasDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "host add former --addr 10.0.9.10")
	r.expect(0, createServer)
	r.expect(0, "vm create gone --at former --interface gone --mac 02:77:00:00:00:0a")
	r.expect(0, "vm delete gone")
	r.expect(0, "host remove former")
	before := r.record("server")
	r.afterPowerCut(r.store.Wipe)
	if r.fenceAndComplete(); r.record("server") != before || r.exists("gone") || r.run("host list former").code == 0 {
		t.Errorf("after the wipe there are:\n%s%s", r.expect(0, "vm list"), r.expect(0, "host list"))
	}
	r.expect(0, "host list frr", "10.0.9.9")
	r.await("the server is running", func() bool { return strings.Contains(r.run("vm list server").stdout, "running") })
}

func TestAVMOutlastsAWipeThoughItsHostIsRemovedAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(r.store.Wipe)
	r.setDead("r0h1", true)
	r.afterLeaderRestarts()
	r.expect(0, "host down r0h0 --fenced")
	r.run("host remove r0h0")
	r.setDead("r0h1", false)
	r.await("db starts", func() bool { return r.run("vm start db --at r1h0").code == 0 })
}

func TestAHostIsNotRemovedBeforeItsVMsArePutBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h1", true)
	r.setDead("r1h0", true)
	r.afterPowerCut(r.store.Wipe)
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "host down r1h0 --fenced")
	r.expect(3, "host remove r0h0", "such as db")
	r.expect(0, "host remove r1h0") // which had no VM

	r.expect(0, "host down r0h1 --fenced")
	r.await("db is put back", func() bool { return strings.Contains(r.run("vm list").stdout, "db ") })
	r.expect(0, "vm delete db")
	r.expect(0, "host remove r0h0")
}

// Bug 2133. The leader's own disk is from before the VM.
func TestAHostIsNotRemovedBeforeAStandbyHasPutItsVMsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	writeOldDisk := r.copyDisk()
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h1", true)
	var writeDisk func(string)
	r.afterPowerCut(func() {
		writeDisk = r.copyDisk()
		r.store.Wipe()
		writeOldDisk(r.disk)
	})
	r.startStandby(writeDisk)
	r.expect(0, "host down r0h0 --fenced")
	r.expect(3, "host remove r0h0", "only standby remembers")
	r.expect(0, "host down r0h1 --fenced")
	r.await("db is put back", func() bool { return r.exists("db") })
}

// The controller that deleted the VM is gone. Only the hosts' lists say that there was a deletion.
func TestAControllerThatMissedADeletionPutsNothingBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	writeOldDisk := r.copyDisk()
	r.expect(0, "vm delete db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		writeOldDisk(r.disk)
		r.setDead("r0h1", true)
		r.setDead("r1h0", true)
	})
	// The editions that it begins before the hosts are back must not hide theirs.
	must.Do(t, r.ledger.UpdateDocument(t.Context(), "census", func(old []byte) ([]byte, error) {
		var now recovery.State
		must.Do(t, json.Unmarshal(old, &now))
		now.Edition.Number += 1000
		return json.Marshal(now)
	}))
	r.setDead("r0h1", false)
	r.setDead("r1h0", false)
	if r.fenceAndComplete(); r.exists("db") {
		t.Error("the deleted VM has come back")
	}
}

// The leader missed a deletion and a creation, and no host has its list.
func TestAStandbyPutsBackWhatTheLeaderHasMissed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create gone --at r0h0")
	writeOldDisk := r.copyDisk()
	r.expect(0, "vm delete gone")
	r.expect(0, "vm create db --at r0h0")
	writeNewDisk := r.copyDisk()
	r.afterPowerCut(func() {
		r.store.Wipe()
		r.hostLists.Clear()
		writeOldDisk(r.disk)
	})
	r.startStandby(writeNewDisk)
	if r.fenceAndComplete(); r.exists("gone") || !r.exists("db") {
		t.Errorf("after the wipe there are:\n%s", r.expect(0, "vm list"))
	}
}

// By then the VM's name and address may have been given out again.
func TestAControllerThatReturnsAfterTheLedgerIsWholePutsNothingBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	writeDisk := r.copyDisk()
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.Remove(r.disk+".vms"))
	})
	r.fenceAndComplete()
	r.startStandby(writeDisk)
	r.await("a VM can be created", func() bool { return r.run("vm create another --at r1h0").code == 0 })
	if r.exists("db") {
		t.Error("the VM was put back into a ledger that had been taken for whole")
	}
}

// The tombstone is that of a backup's record, and so below the sequence that the register has.
func TestAVMThatIsDeletedAfterARestoreIsNotPutBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	backup := r.record("db")
	r.expect(0, "vm reboot db")
	r.expect(0, "vm create other --at r0h0") // which waits for the register
	r.afterPowerCut(func() {
		r.store.Wipe()
		empty := must.Get(r.ledger.VM(t.Context(), "db"))
		_, _, err := r.ledger.Swap(t.Context(), empty, backup)
		must.Do(t, err)
	})
	r.expect(0, "host down r0h0")
	r.await("db is deleted", func() bool { return r.run("vm delete db").code == 0 })
	if r.fenceAndComplete(); r.exists("db") || !r.exists("other") {
		t.Errorf("after the restore there are:\n%s", r.expect(0, "vm list"))
	}
}

// The register has a stop, and has missed the start that followed. The host, which has lost the VM since, knows of no stop.
func TestARegistersOldStopDoesNotMakeALostVMAStoppedOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	backup := r.record("db")
	r.expect(0, "vm stop db")
	r.expect(0, "vm create other --at r0h0") // which waits for the register
	register := must.Get(os.ReadFile(r.disk + ".vms"))
	r.expect(0, "vm start db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")), backup)
		must.Do(t, err)
		must.Do(t, os.WriteFile(r.disk+".vms", register, 0o600))
	})
	r.hold("r0h0", "db", nil)
	r.hold("r0h0", "other", nil)
	r.setDead("r0h0", false)
	r.register(rigHost("r0h0", 1))
	r.await("a VM can be created", func() bool { return r.run("vm create new --at r1h0").code == 0 })
	if r.record("db").Stopped || !r.exists("other") {
		t.Fatalf("after the restore there are:\n%s", r.expect(0, "vm list"))
	}
	r.expect(0, "vm list db", "lost")
}

func TestABackupsDeletedVMDoesNotReplaceTheVMOfALostHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h1")
	backup := r.record("db")
	r.expect(0, "vm delete db")
	r.expect(0, "vm create db --at r0h0 --ip 100.64.0.21")
	live := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")), backup)
		must.Do(t, err)
	})
	if r.fenceAndComplete(); r.record("db").Spec != live.Spec {
		t.Errorf("after the restore there are:\n%s", r.expect(0, "vm list"))
	}
}

// A register does not follow a ledger that is not whole, so it still has the deleted VM.
func TestAVMOutlastsAnotherVMsDeletionBetweenAWipeAndARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm create web --at r1h0")
	web := r.record("web")
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "web")), web)
		must.Do(t, err)
	})
	r.await("web is deleted", func() bool { return r.run("vm delete web").code == 0 })
	r.afterPowerCut(r.store.Restart)
	if r.fenceAndComplete(); r.exists("web") {
		t.Error("the deleted VM has come back")
	}
	if !r.exists("db") {
		t.Error("the VM of the lost host is gone")
	}
}

// deleteAfterAWipe deletes a VM that its host has put back, while r0h0 has yet to report.
func (r *rig) deleteAfterAWipe(vm fleet.VM) {
	r.Helper()
	_, _, err := r.ledger.Swap(r.Context(), must.Get(r.ledger.VM(r.Context(), vm.Name)), vm)
	must.Do(r, err)
	r.await("the VM is deleted", func() bool { return r.run("vm delete "+vm.Name).code == 0 })
}

// No tombstone is left, so only the controller's disk, or else the hosts' lists, say which VM was deleted.
func TestAVMOutlastsAnotherVMsDeletionBetweenTwoWipes(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"the controller", "the hosts"} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect(0, "vm create db --at r0h0")
			r.expect(0, "vm create web --at r1h0")
			web, writeOldDisk := r.record("web"), r.copyDisk()
			r.afterPowerCut(r.store.Wipe)
			r.deleteAfterAWipe(web)
			r.afterPowerCut(func() {
				if r.store.Wipe(); witness == "the hosts" {
					writeOldDisk(r.disk)
				} else {
					r.hostLists.Clear()
				}
			})
			if r.fenceAndComplete(); r.exists("web") || !r.exists("db") {
				t.Errorf("after the second wipe there are:\n%s", r.expect(0, "vm list"))
			}
		})
	}
}

// The backup's record has a lower sequence than the permit of the host that had the VM last.
func TestAVMThatIsDeletedAfterARestoreIsNotPutBackByALaterHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h1")
	backup := r.record("db")
	for _, host := range []string{"r1h0", "r0h0"} {
		r.expect(0, "vm stop db")
		r.expect(0, "vm start db --at "+host)
	}
	kept := handover.Record(must.Get(r.ledger.VM(t.Context(), "db")))
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")), backup)
		must.Do(t, err)
	})
	r.expect(0, "host down r0h0")
	r.await("db is deleted", func() bool { return r.run("vm delete db").code == 0 })

	// This is what r0h0 writes when it returns.
	deleted := must.Get(r.ledger.VM(t.Context(), "db"))
	next, _ := handover.PutBack(handover.Record(deleted), kept, "r0h0")
	host := r.store.Client(pki.Host, "r0h0")
	if _, swapped, err := host.Swap(t.Context(), deleted, next); swapped || !ledger.DeniedAsDeleted(err) {
		t.Errorf("the deleted VM has come back, or was refused for another reason: %v", err)
	}
}

// A controller that is held up between its reading of the census and its write must not write.
func TestAWriteCanBeMadeToDependOnADocument(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	empty := must.Get(r.ledger.VM(t.Context(), "db"))
	must.Do(t, r.ledger.PutDocument(t.Context(), "turn", []byte("over")))
	ctx := ledger.WhileUnchanged(t.Context(), empty.Incarnation, ledger.Document{Key: "turn", Value: []byte("open")})
	if _, _, err := r.ledger.Swap(ctx, empty, fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: "r0h0", Sequence: 1}); !errors.Is(err, ledger.ErrDeposed) || r.exists("db") {
		t.Errorf("the write ended with %v", err)
	}
}

// Bug 670. The names put the deleted VM's record last.
func TestADeletedVMsRestoredRecordDoesNotChooseItsTenantsNetwork(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "network create shop --subnet 10.2.0.0/24")
	r.expect(0, "vm create current --tenant shop --at r0h0")
	r.expect(0, "vm create zombie --tenant shop --at r0h0")
	r.expect(0, "vm stop zombie")
	r.editRecord("zombie", func(vm *fleet.VM) {
		vm.Network.Subnet, vm.Network.Gateway = netip.MustParsePrefix("10.1.0.0/24"), netip.MustParseAddr("10.1.0.1")
		vm.IP = netip.MustParseAddr("10.1.0.2")
	})
	r.restoreWithRoutes()
	r.editRecord("current", func(vm *fleet.VM) { vm.Incarnation = must.Get(r.ledger.Incarnation(t.Context())) })
	r.awaitVouching()
	r.expect(0, "vm create new --tenant shop --at r1h0")
	if got, want := r.record("new").Network, r.record("current").Network; got != want {
		t.Errorf("the new VM is on %v, and its tenant's running VM on %v", got, want)
	}
}

// Bug 669. No agent has a copy of such a VM, so only the controllers can put its record back.
func TestADisconnectedExternalVMIsPutBackAfterAWipe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create gateway --at r0h0 --interface eth1 --mac 02:77:00:00:00:09")
	r.expect(0, "vm create gone --at r0h0 --interface eth2 --mac 02:77:00:00:00:0a")
	r.expect(0, "vm delete gone")
	before := r.record("gateway")
	r.afterPowerCut(r.store.Wipe)
	if r.fenceAndComplete(); !r.exists("gateway") || r.record("gateway").Spec != before.Spec || r.exists("gone") {
		t.Errorf("after the wipe there are:\n%s", r.expect(0, "vm list"))
	}
}
