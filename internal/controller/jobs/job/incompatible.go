package job

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// This file handles a host that cannot run a particular VM. Only that VM is affected: the job does
// not offer it to the host again, and other VMs go on using the host and the path.

// maxWastedCopies is how many hosts may be sent a VM's memory and then fail to load it, before its
// task is given up. Each such attempt can pause the guest. It is a guess.
const maxWastedCopies = 5

func (t *Task) setCompatibility(host, obstacle string) {
	if t.Incompatible == nil {
		t.Incompatible = map[string]string{}
	}
	t.Incompatible[host] = obstacle
}

// maxWanted is as many entries as one host may ask for.
const maxWanted = 64

func (t *Task) noteWanted(entries []string) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.wanted, entries))))
	if len(all) <= maxWanted {
		t.wanted = all
	}
}

// laterObstacle is what a destination has said of a domain that its own host does not let go yet.
func (t *Task) laterObstacle() string {
	if t.LaterNeeds == nil {
		return ""
	}
	for host, obstacle := range fleet.InOrder(t.Incompatible) {
		if obstacle != "" {
			return fmt.Sprintf("\nafter that, %s could not take it: %s", host, obstacle)
		}
	}
	return ""
}

// ruleOut bars a queued task from the destination of its last attempt, which cannot run the VM.
func (t *Task) ruleOut(host string, report trace.Report) {
	t.setCompatibility(host, report.Reason)
	t.lastObstacle = report.Reason
	if report.Sent > 0 {
		t.wastedCopies++
	}
}

// whyNoHostIsLeft says why the task should try no other host, after hosts have turned out unable to
// run its VM. It returns "" if some host is left. A host that is only silent, slow or full is worth
// waiting for.
func (t *Task) whyNoHostIsLeft(v *View) string {
	if t.lastObstacle == "" || t.To != "" {
		return ""
	}
	if t.wastedCopies >= maxWastedCopies {
		return fmt.Sprintf("%d hosts have failed to load the VM; %s", t.wastedCopies, t.lastObstacle)
	}
	for name, h := range v.Fleet { // any order
		wanted := name != t.From && t.mayEndOn(h) && plan.In(h.Host, t.Within)
		if wanted && h.Memory >= t.VM.Memory && v.Fleet.MayGoTo(&t.Transfer, name) && t.Incompatible[name] == "" {
			return ""
		}
	}
	return t.lastObstacle
}

// earlierOffers repeats the offers of the domains that are planned for the same hosts as the
// unchecked ones. A host checks the domains of one request against each other, in order, since two
// may need the same CPU or port.
func (a *Admission) earlierOffers(unchecked []*Task) (offers []Offer) {
	asked := map[string]bool{}
	for _, t := range unchecked {
		asked[t.To] = asked[t.To] || !t.VM.Hypervisor.Abilities().Boots
	}
	for _, t := range a.draft.Tasks {
		if obstacle, answered := t.Incompatible[t.To]; answered && obstacle == "" && asked[t.To] && t.Needs != nil {
			offers = append(offers, Offer{t, t.To})
		}
	}
	return offers
}
