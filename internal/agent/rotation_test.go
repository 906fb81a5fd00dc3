package agent

import (
	"math"
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A rotation signs each record again, and then restarts the agents. The store would refuse the old signature.
func TestAVMThatDoesNotRunIsPutBackWithTheNewAuthoritysSignature(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"stopped", "lost"} {
		for _, incarnation := range []string{"the same", "another"} {
			t.Run(state+" under "+incarnation+" incarnation", func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				if state == "stopped" {
					must.Do(t, r.a.copy().ShutDown(t.Context(), math.MaxUint32, 0))
					r.awaitStopped()
					must.Do(t, r.a.mover().vms.RecordStops(t.Context()))
				}
				r.a.killAgent()
				r.a.killVMs()
				successor := must.Get(pki.NewAuthority())
				r.ledger.edit(func() {
					r.ledger.retired = r.ledger.entry.VM.Permit.Signature
					r.ledger.entry.VM.Permit = successor.Countersign(r.ledger.entry.VM)
					if incarnation == "another" {
						r.ledger.entry.Incarnation = "restarted"
					}
				})
				r.a.startAgent()
				must.Do(t, r.a.mover().vms.RecordStops(t.Context()))

				r.ledger.edit(func() { r.ledger.entry = ledger.Entry{Incarnation: "wiped"} })
				must.Do(t, r.a.mover().vms.CheckKept(t.Context(), vmName))
				must.Do(t, successor.VerifyPermit(r.ledger.read().VM))
			})
		}
	}
}

func TestAHostKeepsItsSignaturesOverThoseOfABackupFromBeforeARotation(t *testing.T) {
	t.Parallel()
	for state, end := range map[string]func(*rig){
		"running": func(r *rig) { r.a.killAgent() },
		"lost":    func(r *rig) { r.a.killAgent(); r.a.killVMs() },
		"noted":   (*rig).shutDownUnseen,
		"stopped": func(r *rig) {
			must.Do(r.t, r.a.copy().ShutDown(r.t.Context(), math.MaxUint32, 0))
			r.awaitStopped()
			must.Do(r.t, r.a.mover().vms.RecordStops(r.t.Context()))
			r.await("the host to keep the stop", func() bool { return r.a.keptRecord().Stopped })
			r.a.killAgent()
		},
	} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.await("the host to keep the record", func() bool { return r.a.keptRecord().Name != "" })
			backup := r.ledger.read().VM
			backup.Permit = must.Get(pki.NewAuthority()).Countersign(backup)
			end(r)
			r.restoreAndRestart(backup)
			if state == "running" {
				r.await("the copy to be adopted", func() bool { return r.a.copy() != nil })
				must.Get(r.a.copy().Reassert(t.Context()))
			}
			vm := r.ledger.read().VM
			must.Do(t, r.authority.VerifyPermit(vm))
			if vm.Stopped != (state == "stopped" || state == "noted") {
				t.Errorf("after the restore the record is %+v", vm)
			}
		})
	}
}
