package show

import (
	"fmt"
	"io"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// This file says what differs for libvirt's domains.

// Adopted lists domains that have been adopted.
func Adopted(w io.Writer, vms []*ferryv1.VM) {
	if len(vms) > 0 {
		VMs(w, vms)
	}
}

func domainsAmong(moves []*ferryv1.Task) []*ferryv1.Task {
	return slices.DeleteFunc(slices.Clone(moves), func(m *ferryv1.Task) bool { return m.Domain == nil })
}

// differences says which of Ferry's promises do not cover some moves.
func differences(w io.Writer, moves []*ferryv1.Task) {
	unverified := slices.DeleteFunc(domainsAmong(moves), func(m *ferryv1.Task) bool {
		return m.MemoryCheck != ferryv1.MemoryUnverified && (m.MemoryCheck != "" || m.Domain.Relayed)
	})
	if len(unverified) > 0 {
		fmt.Fprintf(w, "  copied by QEMU, so Ferry does not verify the memory: %s\n", Names(each(unverified, (*ferryv1.Task).GetVm)))
	}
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

// allowCommands prints the one command that adds what all the blocked domains need. Hosts have chosen its
// entries, so those that would give a host away go into a command of their own, behind a warning.
func allowCommands(w io.Writer, blockers []*ferryv1.Blocker) {
	var wanted, riskyFor []string
	for _, b := range blockers {
		wanted = append(wanted, b.Allow...)
		if _, risky := mayuse.Divide(b.Allow); len(risky) > 0 {
			riskyFor = append(riskyFor, b.Subject)
		}
	}
	ordinary, risky := mayuse.Divide(wanted)
	if len(ordinary) > 0 {
		fmt.Fprintf(w, "  try: %s\n", mayuse.Command(ordinary))
	}
	if len(risky) > 0 {
		fmt.Fprintf(w, "  WARNING: for %s, and %s: %s\n", Names(riskyFor), mayuse.Risk, mayuse.Command(risky))
	}
}
