package localvm

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// watchDisk keeps the State's DiskFault true, and logs each time that the guest has had to
// wait for its storage. It returns when the copy has ended or the agent stops.
func (h *Host) watchDisk(c *Copy) {
	kept := c.Keeper()
	if kept == nil || !kept.HasDisk() {
		return
	}
	for logged := 0; wait.For(h.ctx, diskWatchInterval); {
		before := c.State()
		if before.Gate == "" {
			return
		}
		if before.Gate != fleet.Running {
			continue
		}
		status, err := kept.DiskStatus()
		if err != nil {
			continue // whoever needs the keeper next will say so
		}
		c.update(func(s *State) { s.DiskFault = status.Fault })
		switch {
		case status.Faults > logged:
			logged = status.Faults
			c.log.Error("the VM's storage has failed; the guest is stopped, loses nothing, and goes on when the storage works", "disk", c.spec.Guest.Disk, "error", status.Fault)
		case status.Fault == "" && before.DiskFault != "":
			c.log.Info("the VM's storage works again", "disk", c.spec.Guest.Disk)
		}
	}
}
