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
