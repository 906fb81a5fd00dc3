package enroll

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestObstaclesToARotation(t *testing.T) {
	tests := []struct {
		story, role, issuers, trusted, error string
		down                                 bool
		oldPermits                           int32
		reaches                              Stage
	}{
		{story: "untouched", issuers: "old", trusted: "old", reaches: NotBegun},
		{story: "restarted with both", issuers: "old", trusted: "old new", reaches: Trusted},
		{story: "renewed", issuers: "new", trusted: "old new", reaches: Renewed},
		{story: "retired", issuers: "new", trusted: "new", reaches: Retired},
		{story: "a controller with a new certificate and the old key", role: "controller", issuers: "new old", trusted: "old new", reaches: Trusted},
		{story: "a VM has an old permit", issuers: "new", trusted: "old new", oldPermits: 1, reaches: Trusted},
		{story: "the operator has not heard of the next authority", issuers: "new", trusted: "new newer", reaches: NotBegun},
		{story: "silent", error: "timeout", reaches: NotBegun},
		{story: "silent, and declared down", error: "timeout", down: true, reaches: Retired},
		{story: "declared down, but it answers", issuers: "old", trusted: "old", down: true, reaches: NotBegun},
	}
	for _, test := range tests {
		daemon := &enrollv1.DaemonTrust{Role: test.role, Issuers: strings.Fields(test.issuers), Trusted: strings.Fields(test.trusted), Error: test.error, Down: test.down}
		survey := &enrollv1.SurveyResponse{Daemons: []*enrollv1.DaemonTrust{daemon}, OldPermits: test.oldPermits}
		for name, stage := range Stages {
			if obstacles := Obstacles(survey, "new", stage); (len(obstacles) == 0) != (stage <= test.reaches) {
				t.Errorf("%s: the obstacles to %s are %q", test.story, name, obstacles)
			}
		}
	}
}

func TestOnlyTheTruePermitsOfVMsAtRestAreCountersigned(t *testing.T) {
	t.Parallel()
	store, dir, next := storetest.Start(t), t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, store.Authority.Issue(dir, pki.Controller, "c0"))
	successor := must.Get(must.Get(pki.Load(dir)).NewSuccessor(next))
	must.Do(t, pki.Trust(dir, filepath.Join(next, pki.AuthorityFile)))
	server := Server{Authority: successor, Identity: must.Get(pki.Load(dir)), Ledger: store.Client(pki.Operator, "dana")}

	incarnation := must.Get(server.Ledger.Incarnation(t.Context()))
	var vms []fleet.VM
	for i, name := range []string{"resting", "moving", "forged"} {
		spec := store.Authority.SignSettings(fleet.Spec{Name: name, NIC: fleet.NIC{VNI: uint32(1 + i)}})
		vm := fleet.VM{Spec: spec, Host: "a", Sequence: 1, Incarnation: incarnation}
		vm.Permit = store.Authority.PermitToRun(vm)
		vms = append(vms, vm)
	}
	vms[1].Move = fleet.Move{ID: "1", From: "a", To: "b", State: fleet.Open}
	vms[2].Permit.Host = "thief"
	must.Do(t, server.Ledger.Create(t.Context(), vms...))

	must.Do(t, server.countersignPermits(t.Context()))
	for _, vm := range vms {
		now := must.Get(server.Ledger.VM(t.Context(), vm.Name)).VM
		if signed := successor.VerifyPermit(now) == nil; signed != (vm.Name == "resting") {
			t.Errorf("the new authority has signed the permit of the %s VM: %v", vm.Name, signed)
		}
		if vm.Name == "resting" && (server.Identity.HasOldPermit(now) || server.Identity.VerifySettings(now.Spec) != nil) {
			t.Error("the new authority has not signed the settings of the resting VM")
		}
	}
}

func TestAfterARotationNoPermitOfRelease01IsGoodWithOtherSettings(t *testing.T) {
	t.Parallel()
	store, dir, next := storetest.Start(t), t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, store.Authority.Issue(dir, pki.Controller, "c0"))
	successor := must.Get(must.Get(pki.Load(dir)).NewSuccessor(next))
	must.Do(t, pki.Trust(dir, filepath.Join(next, pki.AuthorityFile)))
	server := Server{Authority: store.Authority, Identity: must.Get(pki.Load(dir)), Ledger: store.Client(pki.Operator, "dana")}
	old := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}, Host: "a", Sequence: 1, Incarnation: must.Get(server.Ledger.Incarnation(t.Context()))}
	old.Permit = store.Authority.PermitToRun(old)
	must.Do(t, server.Ledger.Create(t.Context(), old))
	countersigned := func() fleet.VM {
		must.Do(t, server.countersignPermits(t.Context()))
		return must.Get(server.Ledger.VM(t.Context(), "db")).VM
	}

	if countersigned().Permit.SettingsSerial == 0 {
		t.Error("the new authority could permit a move with unsigned settings")
	}
	server.Authority = successor
	now := countersigned()
	must.Do(t, successor.VerifyPermit(now))
	must.Do(t, server.Identity.VerifySettings(now.Spec))

	putBack := func(spec fleet.Spec) error {
		wiped := handover.Record{Incarnation: "second"}
		return handover.CheckWrite("a", wiped, must.Get(handover.Claim(wiped, spec, handover.Label{Sequence: 1, Permit: now.Permit}, "a")))
	}
	must.Do(t, putBack(now.Spec))
	if putBack(now.WithSettings(fleet.Settings{Policy: fleet.Policy{MaxSlowdown: 1}})) == nil {
		t.Error("the host can put back another policy")
	}
}
