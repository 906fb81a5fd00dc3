package store_test

import (
	"math"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// claim has a host claim a VM with the permit that it kept, whatever the record says.
func claim(t *testing.T, s *storetest.Store, vm fleet.VM) error {
	client := s.Client(pki.Host, vm.Host)
	entry := must.Get(client.VM(t.Context(), vm.Name))
	label := handover.Label{Sequence: max(vm.Sequence, entry.VM.Sequence), Incarnation: "then", Permit: vm.Permit}
	next := must.Get(handover.Claim(handover.Record{Incarnation: entry.Incarnation}, vm.Spec, label, vm.Host))
	_, _, err := client.Swap(t.Context(), entry, next)
	return err
}

func TestAfterAWipeTheNewestPermitWins(t *testing.T) {
	s := storetest.Start(t)
	former := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}, Host: "former", Sequence: 1}
	former.Spec = s.Authority.SignSettings(former.Spec)
	former.Permit = s.Authority.PermitToRun(former)
	owner := former
	owner.Host, owner.Sequence = "owner", 2
	owner.Permit = s.Authority.PermitToMove(former, fleet.Move{ID: "m", From: "former", To: "owner"})

	must.Do(t, claim(t, s, former))
	must.Do(t, claim(t, s, owner))
	if err := claim(t, s, former); !ledger.Denied(err) {
		t.Errorf("the former owner overrules the owner: %v", err)
	}

	controller := s.Client(pki.Controller, "c0")
	_, _, err := controller.Delete(t.Context(), must.Get(controller.VM(t.Context(), "db")))
	must.Do(t, err)
	owner.Sequence += handover.MaxDrift / 2 // above the tombstone
	if err := claim(t, s, owner); !ledger.Denied(err) {
		t.Errorf("a host brings back a deleted VM: %v", err)
	}
}

func TestATombstoneNeverFalls(t *testing.T) {
	controller := storetest.Start(t).Client(pki.Controller, "c0")
	incarnation, nic := must.Get(controller.Incarnation(t.Context())), fleet.NIC{VNI: 1}
	must.Do(t, controller.Create(t.Context(), fleet.VM{Spec: fleet.Spec{Name: "db", NIC: nic}, Sequence: 1, Incarnation: incarnation}))
	must.Do(t, controller.Create(t.Context(), fleet.VM{Spec: fleet.Spec{Name: "decoy", NIC: nic}, Sequence: math.MaxUint32, Incarnation: incarnation}))
	for _, name := range []string{"decoy", "db"} {
		_, _, err := controller.Delete(t.Context(), must.Get(controller.VM(t.Context(), name)))
		if tombstone := must.Get(controller.Tombstone(t.Context(), nic)); err != nil || tombstone.Sequence != math.MaxUint32 {
			t.Errorf("after deleting %s: %+v, %v", name, tombstone, err)
		}
	}
}
