package inventory

import (
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// This file tells apart two machines that have one host's certificate and address. A clone that
// answers in its place would otherwise pass for the host after a reboot, and its VMs for lost.

// agentClockSlack is by how much of its reading an agent's clock may outrun a controller's. NTP slews by a twelfth at most.
const agentClockSlack = 0.25

// twins remembers which machine last answered for a host.
type twins struct {
	boot            string
	asked, answered time.Time
	hasCopies       bool

	clone string // the boot of the machine that is not believed
}

// check fails if a status comes from a clone. Of two machines it believes the first, unless only the second has VMs.
func (t *twins) check(status *agentv1.StatusResponse, asked, answered time.Time) error {
	boot := status.Software.GetBoot()
	switch {
	case boot != "" && boot == t.clone:
		return agentv1.ErrClone
	case asked.Before(t.answered):
		return nil // the calls overlap, so this answer may be the older
	case !t.ranBeside(status, answered):
	case len(status.Copies) > 0 && !t.hasCopies:
		t.clone = t.boot
	default:
		t.clone = boot
		return agentv1.ErrClone
	}
	t.boot, t.asked, t.answered, t.hasCopies = boot, asked, answered, len(status.Copies) > 0
	return nil
}

// ranBeside reports whether the agent already ran when an agent of another boot last answered.
func (t *twins) ranBeside(status *agentv1.StatusResponse, answered time.Time) bool {
	ranFor := time.Duration(float64(status.RunningForNs) * (1 - agentClockSlack))
	return t.boot != "" && t.boot != status.Software.GetBoot() && ranFor > answered.Sub(t.asked)
}

// A Clone is a machine that is not believed, as one leader leaves it for the next.
type Clone struct {
	Boot string     `json:"boot"`
	Addr netip.Addr `json:"addr"`
}

// CloneOf returns the boot of the host's clone, or nothing. It takes no lock, since every call to an agent asks.
func (poller *Poller) CloneOf(host string) string {
	boot, _ := poller.clones.Load(host)
	clone, _ := boot.(string)
	return clone
}

// inheritClones disbelieves the machines that an earlier leader did, and takes back what they have told this one.
func (poller *Poller) inheritClones(clones map[string]Clone) {
	for name, clone := range clones { // any order
		h := poller.inv.hosts[name]
		if h == nil || h.Addr != clone.Addr {
			continue
		}
		if h.twins.boot == clone.Boot {
			h.twins, h.report.Err, h.report.Failing = twins{}, agentv1.ErrClone, time.Now()
			h.tally.Store(nil)
		}
		h.twins.clone = clone.Boot
		poller.clones.Store(name, clone.Boot)
	}
}
