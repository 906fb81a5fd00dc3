package show

import (
	"fmt"
	"io"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Evacuation says where a dead host's VMs run now, and why any of them does not.
func Evacuation(w io.Writer, host string, done *ferryv1.EvacuateHostResponse) {
	if len(done.Vms) > 0 {
		VMs(w, done.Vms)
	}
	if len(done.Left) == 0 {
		fmt.Fprintf(w, "evacuated: %s, with %s\n", host, Count(len(done.Vms), "VM"))
	} else {
		fmt.Fprintf(w, "partial: %s of %s could not be booted\n", Count(len(done.Left), "VM"), host)
	}
	for _, b := range done.Left {
		fmt.Fprintf(w, "  %s\n", b.Reason)
		if b.Detail != "" {
			fmt.Fprintf(w, "    %s\n", b.Detail)
		}
		if b.Cure != "" {
			fmt.Fprintf(w, "    try: %s\n", b.Cure)
		}
	}
	if len(done.Stopped) > 0 {
		fmt.Fprintf(w, "  stopped or lost before, and left so: %s; `ferry vm start` boots a VM on another host\n", Names(done.Stopped))
	}
}
