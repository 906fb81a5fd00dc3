package inventory

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// This file tells apart two machines that have one host's certificate and address. A clone that
// answers in its place would otherwise pass for the host after a reboot, and its VMs for lost.

// errTwin stands for each answer of the machine that is not believed.
var errTwin = errors.New("a second machine answers with this host's certificate and address; power that machine off, or reboot it if it is to replace the first")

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
		return errTwin
	case asked.Before(t.answered):
		return nil // the calls overlap, so this answer may be the older
	case !t.ranBeside(status, answered):
	case len(status.Copies) > 0 && !t.hasCopies:
		t.clone = t.boot
	default:
		t.clone = boot
		return errTwin
	}
	t.boot, t.asked, t.answered, t.hasCopies = boot, asked, answered, len(status.Copies) > 0
	return nil
}

// ranBeside reports whether the agent already ran when an agent of another boot last answered.
func (t *twins) ranBeside(status *agentv1.StatusResponse, answered time.Time) bool {
	ranFor := time.Duration(float64(status.RunningForNs) * (1 - agentClockSlack))
	return t.boot != "" && t.boot != status.Software.GetBoot() && ranFor > answered.Sub(t.asked)
}
