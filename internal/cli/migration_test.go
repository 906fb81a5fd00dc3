package cli

import (
	"bytes"
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// newUnmigratedRig has the usual hosts, and the VM db on r0h0 as release 0.1.0 recorded it. The
// controller has not started.
func newUnmigratedRig(t *testing.T) *rig {
	r := newBareRig(t, storetest.Start(t))
	for i, name := range []string{"r0h0", "r0h1", "r1h0"} {
		r.register(rigHost(name, byte(1+i)))
	}
	db := fleet.VM{Host: "r0h0", Sequence: 1, Incarnation: must.Get(r.ledger.Incarnation(t.Context()))}
	db.Spec = fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2}}, Memory: fleet.MiB, Hypervisor: fleet.QEMU}
	db.Policy.MaxSilence = time.Minute
	db.Permit = r.store.Authority.PermitToRun(db)
	must.Do(t, r.ledger.Create(t.Context(), db))
	r.hold("r0h0", "db", runningCopy(db))
	return r
}

func (r *rig) isMigrated(host string) bool {
	return must.Get(r.ledger.Version(r.Context())).Covers(host)
}

// awaitMigrated returns once the controller's disk also has that version, and the VMs' records.
func (r *rig) awaitMigrated(host string) {
	r.Helper()
	r.await(host+" is migrated", func() bool { return r.isMigrated(host) })
	r.expect(0, "vm create checkpoint --at r1h0 --memory 16MiB")
}

func (r *rig) backUp() []byte {
	var backup bytes.Buffer
	must.Get(r.ledger.Backup(r.Context(), &backup))
	return backup.Bytes()
}

// claimAsHost makes the claim of an agent whose running copy has last agreed with that record.
func (r *rig) claimAsHost(held fleet.VM) error {
	host := r.store.Client(pki.Host, held.Host)
	entry := must.Get(host.VM(r.Context(), held.Name))
	label := handover.Label{Sequence: held.Sequence, Incarnation: held.Incarnation, Permit: held.Permit}
	_, _, err := host.Swap(r.Context(), entry, must.Get(handover.Claim(handover.Record(entry), held.Spec, label, held.Host)))
	return err
}

// comeBack has r0h0 return with a running copy, after afterPowerCut.
func (r *rig) comeBack(held fleet.VM) {
	r.Helper()
	r.register(rigHost("r0h0", 1))
	must.Do(r, r.claimAsHost(held))
	r.setDead("r0h0", false)
}

func TestABackupFromBeforeTheUpgradeDoesNotUndoARunningVMsPolicy(t *testing.T) {
	t.Parallel()
	r := newUnmigratedRig(t)
	backup := r.backUp()
	r.editRecord("db", func(vm *fleet.VM) { vm.Policy.MaxSilence = time.Second })
	read := make(chan fleet.VM, 1)
	r.onReassert.Store("r0h0", func() { read <- r.record("db") })
	r.start()
	r.awaitMigrated("r0h0")
	if len(read) == 0 {
		t.Fatal("the host counts as migrated, and has not read the record")
	}

	r.afterPowerCut(func() {
		r.store.Restore(backup)
		r.disk += ".new" // so that only the host knows the policy
	})
	r.comeBack(<-read)
	r.await("r0h0 is migrated again", func() bool { return r.isMigrated("r0h0") })
	if r.record("db").Policy.MaxSilence != time.Second {
		t.Error("the VM has the backup's policy")
	}
}

func TestAnUnboundPermitStaysVoidWhenTheStoreForgets(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"wipe", "restore"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			r := newUnmigratedRig(t)
			backup := r.backUp()
			r.editRecord("db", func(vm *fleet.VM) { vm.Permit = r.store.Authority.PermitToRun(*vm) }) // which outranks the backup
			forged := r.record("db")
			forged.Policy.MaxSlowdown = 1
			r.start()
			r.awaitMigrated("r0h0")
			migrated := r.record("db")

			r.afterPowerCut(func() {
				if loss == "wipe" {
					r.store.Replace()
				} else {
					r.store.Restore(backup)
				}
				if r.claimAsHost(forged) == nil {
					t.Fatal("the store took another policy before a controller had started")
				}
			})
			if err := r.claimAsHost(forged); !ledger.Denied(err) {
				t.Fatalf("to another policy the store answered %v", err)
			}
			r.comeBack(migrated)
		})
	}
}

// The store cannot tell whether such a host lies, so the controller corrects what it puts back.
func TestAHostThatIsAwayThroughTheMigrationAndAWipeKeepsItsVM(t *testing.T) {
	t.Parallel()
	r := newUnmigratedRig(t)
	held := r.record("db")
	r.setDead("r0h0", true)
	r.start()
	r.expect(0, "host down r0h0 --fenced")
	r.awaitMigrated("r1h0")
	signed := r.record("db").Settings()
	if r.isMigrated("r0h0") || signed.Signature.Serial == 0 {
		t.Fatal("the host that is away counts as migrated, or its VM's record is not signed")
	}

	r.afterPowerCut(r.store.Wipe)
	held.Policy.MaxSlowdown = 1
	r.comeBack(held)
	r.await("r0h0 is migrated", func() bool { return r.isMigrated("r0h0") })
	r.expect(0, "vm list db", "running")
	if got := r.record("db").Settings(); got != signed {
		t.Errorf("the VM has the settings %+v, and had %+v", got, signed)
	}
}

func TestTheMigrationWaitsForAMoveThatIsUnderWay(t *testing.T) {
	t.Parallel()
	r := newUnmigratedRig(t)
	web := r.record("db")
	web.Name, web.MAC = "web", fleet.MAC{2, 1}
	must.Do(t, r.ledger.Create(t.Context(), web))
	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "1", From: "r0h0", To: "r1h0", State: fleet.Open} })
	moving := r.record("db")
	r.start()
	r.await("the VM at rest is signed", func() bool { return r.record("web").Signed.Serial > 0 })
	r.editRecord("web", func(vm *fleet.VM) { vm.Signed = fleet.SettingsSignature{} })
	r.await("a second pass has begun", func() bool { return r.record("web").Signed.Serial > 0 })
	if r.record("db") != moving || r.isMigrated("r1h0") {
		t.Fatal("the moving VM's record has changed, or its destination may no longer put that back")
	}
	r.editRecord("db", func(vm *fleet.VM) { vm.Move.State = fleet.Aborted })
	r.awaitMigrated("r1h0")
}

func (a listAgent) Needs(_ context.Context, req *connect.Request[agentv1.NeedsRequest]) (*connect.Response[agentv1.NeedsResponse], error) {
	answer := &agentv1.NeedsResponse{Obstacles: map[string]string{}}
	for _, vm := range req.Msg.Vms {
		if obstacle, set := a.rig.obstacles.Load(vm); set {
			answer.Obstacles[vm] = obstacle.(string)
		}
	}
	return connect.NewResponse(answer), nil
}

func TestADryRunNamesAGuestWhoseKeeperIsTooOld(t *testing.T) {
	t.Parallel()
	r := newUnmigratedRig(t)
	r.obstacles.Store("db", "db runs under a keeper of Ferry 0.1.0")
	r.start()
	r.awaitMigrated("r0h0")
	r.expect(3, "drain r0h0 --dry-run", "db", "keeper of Ferry 0.1.0")
}
