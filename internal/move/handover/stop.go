package handover

import "github.com/tallowmere/ferry/internal/fleet"

// Stop returns the next record that host must swap in, given that its copy with this label
// was running when it was shut down. It returns false once there is nothing more to write.
// The host must launch no copy of the VM until it has had the swap's answer, or has given up.
//
// The copy was the truth until its end, so the record first follows it as in Claim. That
// settles the move that had just brought the VM here, or aborts one that was to take it away.
func Stop(r Record, spec fleet.Spec, label Label, host string) (next fleet.VM, needed bool) {
	if r.Exists && (r.VM.Stopped || r.VM.Sequence > label.Sequence) {
		return r.VM, false // the stop is recorded, or the VM has been booted again since
	}
	next, err := Claim(r, spec, label, host)
	if err == nil && next == r.VM {
		next = stopped(next)
	}
	return next, err == nil
}

// stopped is the record of a VM that has been shut down on its host.
func stopped(vm fleet.VM) fleet.VM {
	vm.Stopped = true
	return vm
}

// running takes back a stop that a running copy contradicts.
func running(vm fleet.VM) fleet.VM {
	vm.Stopped = false
	vm.MayBeBooting = false
	return vm
}
