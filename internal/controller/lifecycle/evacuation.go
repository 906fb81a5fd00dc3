package lifecycle

import (
	"encoding/json"

	"github.com/tallowmere/ferry/internal/fleet"
)

// EvacuationPrefix is followed by the dead host's name, in the key of the ledger's document.
const EvacuationPrefix = "evacuation/"

// An Evacuation lists the VMs that ran on a dead host, and have yet to be booted elsewhere. A failed
// boot can leave its VM stopped, and so does the recovery of a store that has forgotten the VM. So only
// this list distinguishes such a VM from a VM that its operator has stopped.
type Evacuation struct {
	VMs         map[string]OwedBoot `json:"vms"`
	Incarnation string              `json:"incarnation"`
	UnderWay    bool                `json:"under_way,omitzero"` // the next leader goes on with it
	Avoid       []string            `json:"avoid,omitzero"`     // hosts that get none of the VMs
}

// An OwedBoot is owed until the VM's record has a later sequence.
type OwedBoot struct {
	MAC      fleet.MAC `json:"mac"`
	Sequence uint32    `json:"sequence"` // of the record that the last try has left
}

// IsOwedTo reports whether the VM has not been booted since.
func (o OwedBoot) IsOwedTo(vm fleet.VM) bool { return o.MAC == vm.MAC && vm.Sequence <= o.Sequence }

// EditEvacuation returns the document of an Evacuation after an edit. Either document is empty if it has no VM.
func EditEvacuation(document []byte, edit func(*Evacuation)) ([]byte, error) {
	e := Evacuation{VMs: map[string]OwedBoot{}}
	_ = json.Unmarshal(document, &e) // there is usually none
	if edit(&e); len(e.VMs) == 0 {
		return nil, nil
	}
	return json.Marshal(e)
}

// LossesPrefix is followed by a host's name, in the key of the ledger's document.
const LossesPrefix = "losses/"

// Losses are the VMs that a host had lost when it last lost one. A host that has died can no longer say
// which of its VMs were running.
type Losses struct {
	VMs         map[string]Run `json:"vms"`
	Incarnation string         `json:"incarnation"`
}

// A Run is a VM from one boot or move to the next.
type Run struct {
	MAC      fleet.MAC `json:"mac"`
	Sequence uint32    `json:"sequence"`
}

// RunOf returns the run that a record stands for.
func RunOf(vm fleet.VM) Run { return Run{vm.MAC, vm.Sequence} }
