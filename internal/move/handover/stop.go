package handover

import "github.com/tallowmere/ferry/internal/fleet"

// Stop returns the next record that host must swap in, given that its copy with this label
// was running when it was shut down. It returns false once there is nothing more to write.
// The host must launch no copy of the VM until it has had the swap's answer, or has given up.
//
// The copy was the truth until its end, so the record first follows it as in Claim. That
// settles the move that had just brought the VM here, or aborts one that was to take it away.
func Stop(r Record, spec fleet.Spec, label Label, host string) (next fleet.VM, needed bool) {
	outdated := r.yieldsTo(label.Permit) || r.precedesRestoreSeenBy(spec, label.Permit) // it may even be a deleted VM's
	if r.Exists && !outdated && (r.VM.Stopped || r.VM.Sequence > label.Sequence) {
		return r.VM, false // the stop is recorded, or the VM has been booted again since
	}
	next, err := Claim(r, spec, label, host)
	if err == nil && next == r.VM {
		next = stopped(next)
	}
	return next, err == nil
}

// PutBack returns the record that host must swap in, given that it has no copy of the VM, and was its owner when
// it last read the record, as kept. It returns false unless the store has forgotten some of that.
// A VM that had died comes back stopped, since only a running copy may claim a route. But if a restored
// record has it running on host, with its latest disk, and its latest settings or permit, the VM stays lost.
//
// The VM may have been started elsewhere while host was away. So the record stays stale, like one from
// a backup: it changes no route, yields to any later permit, and no VM boots on its word alone.
func PutBack(r, kept Record, host string) (next fleet.VM, needed bool) {
	spec, sequence := kept.VM.WithNewerSettings(r.VM.Spec), max(r.VM.Sequence, kept.VM.Sequence)
	switch {
	case r.Incarnation == kept.Incarnation:
		return r.VM, false
	case !kept.VM.IsShutDown() && r.mayBeConfirmedBy(host) && r.VM.Spec == spec && r.VM.DiskGeneration >= kept.VM.DiskGeneration:
		return r.VM, false
	case r.yieldsTo(kept.VM.Permit):
		next = putBack(rebuilt(spec, kept.VM.Permit), host, kept.VM.Incarnation, sequence)
		next.DiskGeneration = kept.VM.DiskGeneration
		return next, true
	case !r.stale() || !r.mayBeReclaimedBy(host) || r.VM.Permit != kept.VM.Permit:
		return r.VM, false
	}
	next = r.VM
	next.Spec = next.WithNewerSettings(spec)
	// A host may change only the settings of a VM that it has at rest.
	staysAsItIs := !kept.VM.IsShutDown() && (next == r.VM || r.mayBeConfirmedBy(host))
	if !next.Stopped && !staysAsItIs {
		next = putBack(next, host, next.Incarnation, sequence)
		next.DiskGeneration = max(next.DiskGeneration, kept.VM.DiskGeneration)
	}
	return next, next != r.VM
}

// PutBackUnknown is PutBack for a host whose copy may be running, and whose keeper does not answer.
// The record comes back as a backup would have it: stale, and not stopped.
func PutBackUnknown(r, kept Record, host string) (next fleet.VM, needed bool) {
	next, needed = PutBack(r, kept, host)
	return running(next), needed && r.yieldsTo(kept.VM.Permit)
}

// putBack is the record of a VM that was stopped on host under an earlier incarnation.
func putBack(vm fleet.VM, host, incarnation string, sequence uint32) fleet.VM {
	vm = reclaimed(vm, host, incarnation, 0)
	vm.Sequence = sequence
	vm.Reclaimed = false
	return stopped(vm)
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
