package localvm

import (
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A FrameWatch measures how many frames a copy's port drops, and how long they wait there. Calling it
// ends the watch, once the guest has taken every frame or the context has ended.
type FrameWatch func(context.Context) fleet.Frames

// EndNow ends the watch without waiting for the guest.
func (end FrameWatch) EndNow() fleet.Frames {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return end(ended)
}

// WatchFrames begins a FrameWatch, which the caller must end.
func (c *Copy) WatchFrames() FrameWatch {
	if kept := c.Keeper(); kept != nil {
		return c.port.Watch(kept.Memory().Pid)
	}
	return c.port.Watch(0)
}

// Watch adds up the domain's interfaces, each of which QEMU reads directly.
func (d *domainPorts) Watch(int) func(context.Context) fleet.Frames {
	d.mu.Lock()
	ports := slices.Clone(d.ports)
	d.mu.Unlock()
	var watches []FrameWatch
	for _, port := range ports {
		watches = append(watches, port.Watch(0))
	}
	return func(ctx context.Context) (all fleet.Frames) {
		for _, end := range watches {
			all = all.Plus(end(ctx))
		}
		return all
	}
}

// CheckTunnel fails if the host could no longer carry the copy's packets. It never waits for the kernel.
func (c *Copy) CheckTunnel() error { return checkTunnel(c.port) }

func (d *domainPorts) CheckTunnel() error { return d.each(checkTunnel) }

// checkTunnel passes a port that has no tunnel, as a modelled host's has not.
func checkTunnel(port Port) error {
	if tunnelled, is := port.(interface{ CheckTunnel() error }); is {
		return tunnelled.CheckTunnel()
	}
	return nil
}

// HypervisorPid returns the pid of the process that runs the guest, or zero if there is none.
func (c *Copy) HypervisorPid() int {
	if kept := c.Keeper(); kept != nil {
		return kept.Memory().Pid
	}
	if kept := c.Domain(); kept != nil {
		return kept.HypervisorPid()
	}
	return 0
}
