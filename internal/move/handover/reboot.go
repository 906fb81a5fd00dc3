package handover

import "github.com/tallowmere/ferry/internal/fleet"

// Reboot returns the record under which the VM's owner may boot it afresh. The
// caller must know that no copy of the VM runs, or ever will by itself.
//
// The sequence rises above any that the old copies can have used. The record names
// no move, so a source that still holds a released copy destroys that copy: had the
// move been marked aborted, the source would resume it.
//
// The controller must give the record a new permit.
func Reboot(r Record) fleet.VM {
	vm := fleet.VM{Spec: r.VM.Spec, Host: r.VM.Host, Sequence: r.VM.Sequence + recoveryStep, Incarnation: r.Incarnation, Permit: r.VM.Permit}
	if r.VM.Move.UnderWay() {
		vm.Sequence++ // the source may have taken its copy back, and skipped a sequence
	}
	vm.DiskGeneration = r.VM.DiskGeneration
	if r.stale() || r.VM.Reclaimed {
		vm.Sequence += bootJump
	}
	return vm
}
