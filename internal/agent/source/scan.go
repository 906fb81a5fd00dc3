package source

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
)

// This file accounts for the scan of a large VM's page tables, which can be most of a pass.

// asLastPass is how long a hot pass would have taken in the pause, when all the host's cores scan.
func (c *copier) asLastPass(took time.Duration) time.Duration {
	if c.scanned == nil {
		return took
	}
	inHot, inLast := c.scanned()
	return took - min(inHot-inLast, precopy.ScanTime(c.spec.Memory, len(c.supervisor.conns))) // more was a wait, and no scan
}

// blameScan replaces the reason why the passes do not shrink, if the latest was mostly a scan.
func (c *copier) blameScan(took time.Duration, reason error) error {
	if c.scanned == nil || c.stats.Pauses > 0 {
		return reason
	}
	if inHot, inLast := c.scanned(); 2*inHot > took {
		return fmt.Errorf("finding the VM's last writes in its %v would take this host's cores %v, and its max_silence of %v allows a pause of %v in all; "+
			"free some cores, or raise max_silence", c.spec.Memory, inLast.Round(time.Millisecond), c.planned.MaxSilence, precopy.Watchdog(c.planned))
	}
	return reason
}
