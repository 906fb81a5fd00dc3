package agent

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// shutDownUnseen has the guest shut down while its agent is away, so that only its keeper's note tells of it.
func (r *rig) shutDownUnseen() {
	r.a.killAgent()
	kept := must.Get(must.Get(keeper.Orphans(r.a.keepers))[0].Adopt())
	defer kept.Close()
	must.Do(r.t, kept.ShutDown(time.Hour))
	<-kept.Gone()
}

// restoreAndRestart gives the store an old record while A's agent is away, and lets that agent have its say.
func (r *rig) restoreAndRestart(backup fleet.VM) fleet.VM {
	r.ledger.edit(func() { r.ledger.entry = ledger.Entry{VM: backup, Exists: true, Incarnation: "restored"} })
	r.a.startAgent()
	must.Do(r.t, r.a.mover().vms.RecordStops(r.t.Context()))
	return r.ledger.read().VM
}

func TestARestoreKeepsTheLaterPolicyOfAVMThatHasDied(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	backup := r.ledger.read().VM
	r.setMaxSilence(time.Hour)
	must.Get(r.a.copy().Reassert(t.Context()))
	r.await("the host to keep the policy", func() bool { return r.a.keptRecord().Policy.MaxSilence == time.Hour })
	r.a.killAgent()
	r.a.killVMs()
	if vm := r.restoreAndRestart(backup); vm.Policy.MaxSilence != time.Hour || vm.Stopped {
		t.Errorf("after the restore the record is %+v", vm)
	}
}

func TestAShutdownIsRecordedOverAnOlderRecordFromABackup(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*fleet.VM){
		"stopped":            func(vm *fleet.VM) { vm.Stopped, vm.Policy.MaxSilence = true, 1 },
		"a deleted namesake": func(vm *fleet.VM) { vm.VNI, vm.Sequence = vm.VNI+1, vm.Sequence+2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			live := r.ledger.read().VM
			backup := live
			backup.Permit.Serial--
			edit(&backup)
			r.shutDownUnseen()
			if vm := r.restoreAndRestart(backup); vm.Spec != live.Spec || !vm.Stopped {
				t.Errorf("after the restore the record is %+v", vm)
			}
		})
	}
}

// keptRecord is what the host has on its disk, or zero.
func (h *host) keptRecord() fleet.VM {
	var record ledger.Entry
	text, _ := os.ReadFile(filepath.Join(h.disk(), vmName+".record"))
	_ = json.Unmarshal(text, &record) // there may be none
	return record.VM
}
