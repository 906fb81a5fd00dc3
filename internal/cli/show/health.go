package show

import (
	"fmt"
	"io"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// sickHosts says which hosts are on probation, and why. It leaves out those that take no VMs anyway.
func sickHosts(w io.Writer, hosts []*ferryv1.Host) {
	for _, h := range hosts {
		if !isOnProbation(h) {
			continue
		}
		until := "it is measured to be faster"
		if h.Health.MeasuredRate == 0 {
			until = Date(h.Health.ProbationEnds)
		}
		fmt.Fprintf(w, "%s is on probation until %s: it %s\n", h.Name, until, h.Health.Reason)
	}
}

func isOnProbation(h *ferryv1.Host) bool {
	return h.Health.GetReason() != "" && !h.Down && !h.Unreachable
}

// DeadHosts names the hosts that seem dead, and those of the VMs that were running there.
func DeadHosts(w io.Writer, hosts []*ferryv1.Host, vms []*ferryv1.VM) {
	running := map[string][]string{}
	for _, vm := range vms {
		if vm.State != ferryv1.Stopped {
			running[vm.Host] = append(running[vm.Host], vm.Spec.GetName())
		}
	}
	var empty []string
	for _, h := range hosts {
		switch names := running[h.Name]; {
		case h.Down && !h.Unreachable && !h.Cordoned && h.Memory > 0:
			fmt.Fprintf(w, "%s answers, but is declared down, and gets no VMs\n  try: ferry host up %[1]s\n", h.Name)
		case !h.SeemsDead():
		case len(names) == 0:
			empty = append(empty, h.Name)
		case h.Down:
			fmt.Fprintf(w, "%s is declared down, and was running %s\n  try: confirm that it is powered off, and run ferry vm start %s --fenced for each VM, or ferry host evacuate %[1]s --fenced\n", h.Name, Names(names), names[0])
		default:
			fmt.Fprintf(w, "%s is unreachable, and was running %s\n  try: start its agent; or confirm that it is powered off, and run ferry host evacuate %[1]s --fenced, which boots its VMs elsewhere\n", h.Name, Names(names))
		}
	}
	if len(empty) > 0 {
		fmt.Fprintf(w, "unreachable, with no running VMs: %s\n", Names(empty))
	}
}

// LostVMs names those of the VMs that have ended without a shutdown.
func LostVMs(w io.Writer, vms []*ferryv1.VM) {
	var names []string
	for _, vm := range vms {
		if vm.State == ferryv1.Lost {
			names = append(names, vm.Spec.GetName())
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(w, "lost, and running nowhere: %s\n  try: ferry vm start %s, which boots it afresh\n", Names(names), names[0])
	}
}
