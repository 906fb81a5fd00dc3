// Package lifecycle decides how a VM gets from the state that it is in to the one that is wanted.
//
// Creating, starting, stopping and rebooting a VM are each a Goal. Next looks only at
// the goal and at what is true now, so any leader can carry on from where another has stopped. The
// package does no I/O and reads no clock. Package power stores the goals, and takes the steps.
package lifecycle

import (
	"encoding/json"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Kind is the command that a goal is for.
type Kind uint8

const (
	None     Kind = iota // nothing is wanted
	Stop                 // the VM is shut down
	Start                // a VM that is stopped or lost boots
	Create               // the record was made for this goal, and goes if no host boots the VM
	Revive               // a VM that is lost boots on its own host, or not at all
	Evacuate             // a start for which a host that is still fenced counts as powered off
	Reboot               // a stop and a start, on the VM's own host if that will do
	Restart              // a reboot by which a drain takes the VM to another host
)

// A Goal is what a command wants of one VM.
type Goal struct {
	Kind Kind   `json:"-"` // see stored
	VM   string `json:"vm"`

	Grace time.Duration `json:"grace"`       // how long the guest has to shut down
	At    string        `json:"at,omitzero"` // a host or rack; if empty, any host, and its own first

	NewDisk   bool `json:"new_disk,omitzero"`   // the VM takes whatever disk is now at its path
	LoseState bool `json:"lose_state,omitzero"` // a domain may leave state behind on its host

	// These are for a Restart.
	Reserved string `json:"reserved,omitzero"` // the host that keeps room for the VM until the goal ends
	Job      string `json:"job,omitzero"`
	From     string `json:"from,omitzero"`  // the host that is being drained
	Avoid    string `json:"avoid,omitzero"` // if At fails, any host will do but these, which have spaces between them

	// Growth is stored before an enlarged domain is shut down.
	Growth Growth `json:"growth,omitzero"`

	// Fenced means that the hosts which are declared down are powered off. Discards means that a
	// copy in doubt may be destroyed. Neither is stored, because the operator has confirmed them
	// only for the moment of the command.
	Fenced, Discards bool `json:"-"`

	// Goal.For sets these fields.
	MAC         fleet.MAC `json:"of_mac"`            // tells the VM from a later one of its name
	Sequence    uint32    `json:"sequence"`          // of the copy that is to end
	MayStay     bool      `json:"may_stay,omitzero"` // the VM ran, and so may boot again even on a closed host
	Incarnation string    `json:"incarnation"`       // of the store

	// Ended means that the old copy has been shut down. It is stored before the next boot, so any
	// copy that runs afterwards is a new copy.
	Ended bool `json:"stopped,omitzero"`
}

// A Growth is the room that a host keeps for a VM which is going to boot larger than it was.
type Growth struct {
	Host   string      `json:"host"`
	Memory fleet.Bytes `json:"memory"` // of the whole VM
	CPUs   int         `json:"cpus"`
}

// For binds the goal to a VM as it is now.
func (g Goal) For(vm fleet.VM, state, incarnation string) Goal {
	g.MAC, g.Sequence, g.Incarnation = vm.MAC, vm.Sequence, incarnation
	g.MayStay = (g.Kind == Reboot && g.At == "" || g.Kind == Restart) && ferryv1.Runs(state)
	return g
}

// Ends reports whether the copy that runs now is to be shut down.
func (g Goal) Ends() bool { return g.Kind == Stop || g.IsReboot() }

// Boots reports whether a copy is to run afterwards.
func (g Goal) Boots() bool { return g.Kind != Stop && g.Kind != None }

// IsReboot reports whether the goal replaces one copy by another.
func (g Goal) IsReboot() bool { return g.Kind == Reboot || g.Kind == Restart }

// A stored is a goal as the ledger holds it, with flags in place of its Kind. Only a reboot has the
// field "mac", for compatibility: a leader of an old release finishes a document with that field as a
// reboot, and deletes any other document.
type stored struct {
	Goal
	Ends      bool      `json:"ends,omitzero"`
	Running   bool      `json:"running,omitzero"`
	New       bool      `json:"new,omitzero"`
	InPlace   bool      `json:"in_place,omitzero"`
	Evacuates bool      `json:"evacuates,omitzero"`
	RebootOf  fleet.MAC `json:"mac,omitzero"`
}

// Encode returns the goal's document.
func (g Goal) Encode() []byte {
	s := stored{Goal: g, Ends: g.Ends(), Running: g.Boots(), New: g.Kind == Create, InPlace: g.Kind == Revive, Evacuates: g.Kind == Evacuate}
	if g.IsReboot() {
		s.RebootOf = g.MAC
	}
	document, _ := json.Marshal(s) // of plain fields, so it cannot fail
	return document
}

// Decode reads a goal's document.
func Decode(document []byte) (Goal, error) {
	var s stored
	err := json.Unmarshal(document, &s)
	if s.RebootOf != (fleet.MAC{}) {
		s.MAC, s.Ends, s.Running = s.RebootOf, true, true
	}
	s.Kind = s.kind()
	return s.Goal, err
}

func (s stored) kind() Kind {
	switch {
	case s.Job != "":
		return Restart
	case s.Ends && s.Running:
		return Reboot
	case s.Ends:
		return Stop
	case s.New:
		return Create
	case s.InPlace:
		return Revive
	case s.Evacuates:
		return Evacuate
	case s.Running:
		return Start
	}
	return None
}
