package cli

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
)

const createDB = "vm create db --at r0h0 --disk /var/lib/ferry/images/db.img"

// moveTo leaves the ledger and the hosts as a finished move would.
func (r *rig) moveTo(name, to string) {
	from := r.record(name).Host
	r.editRecord(name, func(vm *fleet.VM) {
		vm.Host, vm.Sequence, vm.Move = to, vm.Sequence+1, fleet.Move{ID: "done", From: from, To: to, State: fleet.Settled}
	})
	r.hold(to, name, runningCopy(r.record(name)))
	r.hold(from, name, nil)
}

// leaveInDoubt leaves a VM of r0h0 as if r1h0 had vanished while taking it over.
func (r *rig) leaveInDoubt(name string) {
	r.editRecord(name, func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "open", From: "r0h0", To: "r1h0", State: fleet.Open} })
	r.hold("r0h0", name, &agentv1.Copy{Vm: name, Gate: string(fleet.Released), Sequence: r.record(name).Sequence, InDoubt: true})
	r.setDead("r1h0", true)
}

// wantRebooted checks that the VM has kept its spec, at a sequence that no route can have had.
func (r *rig) wantRebooted(before fleet.VM) {
	r.Helper()
	if now := r.record(before.Name); now.Spec != before.Spec || now.Sequence <= before.Sequence+1 || now.Move.UnderWay() {
		r.Errorf("the record was %+v, and is %+v", before, now)
	}
}

func TestCreatingALostVMBootsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.moveTo("db", "r1h0")
	r.expect(0, createDB, "r1h0", "running")
	r.wantBoots("db@r0h0")

	before := r.record("db")
	r.hold("r1h0", "db", nil)
	r.expect(0, createDB, "r1h0", "running")
	r.wantBoots("db@r0h0 db@r1h0")
	r.wantRebooted(before)
}

func TestCreateFailsUnlessTheVMRunsAfterwards(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.leaveInDoubt("db")
	r.expect(3, createDB, "in doubt", "ferry recover db")

	r.setDead("r1h0", false)
	r.moveTo("db", "r0h1")
	r.setDead("r0h1", true)
	r.expect(1, createDB, "r0h1", "ferry vm start db --fenced")

	r.setDead("r0h1", false)
	r.hold("r0h1", "db", nil)
	r.expect(0, "cordon r0h1")
	r.expect(3, createDB, "r0h1 is cordoned")
	r.wantBoots("db@r0h0")
}

func TestRecoveringAVMWithADiskNeedsAChoice(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.expect(0, "recover db", "not in doubt")
	r.leaveInDoubt("db")
	before := r.record("db")
	r.expect(3, "recover db --fenced", "corrupt", "ferry recover db --boot --fenced", "--resume")
	r.expect(2, "recover db --boot --resume")
	if r.record("db") != before {
		t.Fatal("a refusal has changed the record")
	}
	r.expect(0, "recover db --fenced --resume", "recovered", "WARNING", "db.img")
	r.wantBoots("db@r0h0")
}

func TestRecoveringAVMWithoutADiskResumesIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.leaveInDoubt("web")
	r.expect(0, "recover web --fenced", "recovered: web runs on r0h0")
	r.wantBoots("web@r0h0")
}

func TestAFreshBootNeverMakesASecondCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.expect(0, "recover db --boot --fenced", "not in doubt")
	r.leaveInDoubt("db")
	before := r.record("db")
	r.expect(3, "recover db --boot", "may be running on r1h0", "--fenced")

	r.setDead("r1h0", false)
	r.hold("r1h0", "db", runningCopy(before))
	r.expect(3, "recover db --boot --fenced", "r1h0 still holds a copy")
	r.wantBoots("db@r0h0")

	r.hold("r1h0", "db", nil) // it has rebooted
	r.expect(0, "recover db --boot", "booted")
	r.expect(0, "recover db --boot", "not in doubt")
	r.wantBoots("db@r0h0 db@r0h0")
	r.wantRebooted(before)
}

func TestRecoverBootsALostVMOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.moveTo("db", "r1h0")
	before := r.record("db")
	r.hold("r1h0", "db", nil)
	r.expect(3, "recover db", "lost", "ferry recover db --boot")
	r.expect(0, "recover db --boot", "booted")
	r.wantBoots("db@r0h0 db@r1h0")
	r.wantRebooted(before)
}

func TestAVMWhoseMoveLostBothHostsIsLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.leaveInDoubt("db")
	before := r.record("db")
	r.hold("r0h0", "db", nil) // the source has rebooted
	r.expect(3, "recover db --boot --fenced", "r1h0", "ferry host down r1h0")

	r.expect(0, "host down r1h0")
	r.expect(3, "recover db --boot", "may be running on r1h0", "--fenced")
	r.expect(0, "vm list db", "lost")
	r.expect(3, createDB, "may be running on r1h0", "--fenced")
	r.wantBoots("db@r0h0")
	r.expect(0, "recover db --boot --fenced", "booted")
	r.wantBoots("db@r0h0 db@r0h0")
	r.wantRebooted(before)
}

func TestAVMInDoubtIsExplainedWithoutItsJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.leaveInDoubt("db")
	r.expect(3, "recover db --boot", "--fenced") // this asks the hosts, which a listing does not
	r.expect(0, "explain db", "in-doubt: db, from r0h0 to r1h0")
	r.expect(0, "recover db --boot --fenced", "ferry cancel")
	r.expect(0, "explain db", "running: db, on r0h0")
}

func TestRecoverNamesAKeeperThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.GateUnknown), Sequence: r.record("db").Sequence})
	r.expect(3, "recover db --boot", "the keeper of db on r0h0 does not answer")
}

// duringCreate runs do while a create of db, and of a VM whose boot is held up and then refused, is under way.
func (r *rig) duringCreate(do func()) {
	r.Helper()
	r.refuseBootAfter.Store("slow", do)
	db := ferryv1.VMOf(r.record("db"), "").Spec
	wanted := []*ferryv1.NewVM{{Spec: db}, {Spec: &ferryv1.Spec{Name: "slow", Memory: db.Memory}, At: "r1h0"}}
	if _, err := r.api(pki.Operator).CreateVMs(r.Context(), &ferryv1.CreateVMsRequest{Vms: wanted}); err == nil {
		r.Fatal("the create succeeded")
	}
	if _, waits := r.refuseBootAfter.Load("slow"); waits {
		r.Fatal("the create ended before its boots")
	}
}

// One create hides the VM's state from the other.
func TestTwoCreatesDoNotBootALostVMOnAClosedHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.hold("r0h0", "db", nil)
	r.expect(0, "cordon r0h0")
	var second result
	r.duringCreate(func() { second = r.run("vm create db --at r0h0") })
	r.wantBoots("db@r0h0")
	if second.code != 3 {
		t.Errorf("the second create ended with %+v", second)
	}
}

// The reflectors have lost the store, and know only the VM's first route.
func TestARackIsNotSafeWhileRoutesLeadThereThoughItsVMHasBeenRebooted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.lastSequence.Store(r.record("db").Sequence)
	r.moveTo("db", "r1h0")
	r.expect(0, "cordon r0")
	r.expect(0, "vm reboot db")
	r.expect(3, "host check r0 --wait 0", "confirmed the latest routes")
	r.lastSequence.Store(0)
	r.expect(0, "host check r0")
}
