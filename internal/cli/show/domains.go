package show

import (
	"fmt"
	"io"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file says what differs for libvirt's domains.

// Adopted lists domains that have been adopted, and warns of those that Ferry's network does not cover.
func Adopted(w io.Writer, vms []*ferryv1.VM) {
	if len(vms) == 0 {
		return
	}
	VMs(w, vms)
	bridged := slices.DeleteFunc(slices.Clone(vms), func(vm *ferryv1.VM) bool { return vm.Spec.GetLibvirt().GetBridged() == 0 })
	warnOfBridges(w, each(bridged, func(vm *ferryv1.VM) string { return vm.Spec.Name }))
}

func warnOfBridges(w io.Writer, vms []string) {
	if len(vms) > 0 {
		fmt.Fprintf(w, "  with an interface on your own network, where Ferry moves no route and a pause loses packets: %s\n", Names(vms))
	}
}

func domainsAmong(moves []*ferryv1.Task) []*ferryv1.Task {
	return slices.DeleteFunc(slices.Clone(moves), func(m *ferryv1.Task) bool { return m.Domain == nil })
}

// differences says which of Ferry's promises do not cover some moves.
func differences(w io.Writer, moves []*ferryv1.Task) {
	domains := domainsAmong(moves)
	unverified := slices.DeleteFunc(slices.Clone(domains), func(m *ferryv1.Task) bool {
		return m.MemoryCheck != ferryv1.MemoryUnverified && (m.MemoryCheck != "" || m.Domain.Relayed)
	})
	if len(unverified) > 0 {
		fmt.Fprintf(w, "  copied by QEMU, so Ferry does not verify the memory: %s\n", Names(each(unverified, (*ferryv1.Task).GetVm)))
	}
	bridged := slices.DeleteFunc(domains, func(m *ferryv1.Task) bool { return m.Domain.Bridged == 0 })
	warnOfBridges(w, each(bridged, (*ferryv1.Task).GetVm))
}

// notCopiedAhead names the VMs of a preparation that will have no copy.
func notCopiedAhead(w io.Writer, job *ferryv1.Job) {
	if domains := slices.DeleteFunc(domainsAmong(job.Moves), func(m *ferryv1.Task) bool { return m.Domain.Relayed }); len(domains) > 0 {
		fmt.Fprintf(w, "  QEMU cannot copy ahead, so room is only reserved for these, and the %s's time includes all their memory: %s\n",
			noun(job), Names(each(domains, (*ferryv1.Task).GetVm)))
	}
}

// unmanaged warns of the domains that a drain will leave behind.
func unmanaged(w io.Writer, job *ferryv1.Job) {
	if domains := job.Plan.GetUnmanaged(); len(domains) > 0 {
		fmt.Fprintf(w, "  WARNING: Ferry does not manage these domains, and their hosts are not safe to power off while they run: %s\n", Names(each(domains, (*ferryv1.Blocker).GetSubject)))
		fmt.Fprintf(w, "  try: ferry vm adopt --all --at %s\n", job.Order.Places()[0])
	}
}
