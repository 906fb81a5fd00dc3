package modelled

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

// A host starts and ends one agent after another. Calls of set must not overlap.
type host struct {
	HostConfig
	rack     *Config
	keepers  *keepers
	installs *hostInstalls
	kernel   atomic.Pointer[kernel] // since the host last had power

	agents    int    // that have been started
	killAgent func() // nil unless one runs
}

func newHost(rack *Config, config HostConfig, links *Links, installs *installLog, routes *location.Table, incarnation string) *host {
	h := &host{HostConfig: config, rack: rack, keepers: newKeepers(config.Record.Name, links), installs: installs.of(config)}
	for _, vm := range h.VMs {
		h.keepers.addRunning(vm)
	}
	h.VMs = nil
	h.kernel.Store(filledKernel(routes, incarnation, h.installs))
	return h
}

func (h *host) set(c Condition) (killed []string, err error) {
	killed = []string{} // since a null answer stands for an error
	runs := c.Powered && !c.Killed
	if !runs || c.Frozen {
		h.installs.disturbed.Store(true)
	}
	if !runs && h.killAgent != nil {
		h.killAgent()
		h.killAgent = nil
	}
	if !c.Powered {
		killed = append(killed, h.keepers.losePower()...)
		h.kernel.Store(&kernel{installs: h.installs})
	}
	h.keepers.freezeAgent(c.Frozen)
	if runs && !c.Frozen && h.killAgent == nil {
		err = h.startAgent()
	}
	return killed, err
}

func (h *host) startAgent() error {
	// The agent reaches its disk through a symbolic link. Killing the agent removes the link, so a
	// dead agent can write nothing.
	h.agents++
	disk, self := filepath.Join(h.Run, fmt.Sprint("disk", h.agents)), h.Record
	if err := cmp.Or(os.MkdirAll(h.Run, 0o700), os.MkdirAll(h.Disk, 0o700), os.Symlink(h.Disk, disk), awaitFreePorts(self.Addr)); err != nil {
		return err
	}
	alive, kill := context.WithCancel(context.Background())
	node, err := daemon.Start(alive, pki.Host, daemon.Config{Name: self.Name, Addr: self.Addr, Data: disk, Certs: h.Certs, Store: h.rack.Store})
	if err != nil {
		kill()
		return err
	}
	config := agent.Config{
		Rack: self.Rack, Memory: self.Memory, VCPUs: self.VCPUs, Link: self.Link, Uplink: self.Uplink, Pod: self.Pod, PodUplink: self.PodUplink,
		Reflectors: h.rack.Reflectors, Run: h.Run, Rehearsal: h.rack.Rehearsal, CompressionCores: compress.DefaultCores,
	}
	platform := agent.Platform{OpenKernel: h.kernel.Load().open, Keepers: agentsKeepers{h.keepers, alive}, Dial: dialFrom(alive, self.Addr)}
	platform.PathRate = func(to string) fleet.Rate { return h.keepers.links.path(self.Name, to).rate() }
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := agent.RunOn(alive, node, config, platform); alive.Err() == nil {
			log.Fatalf("the agent of %s ended by itself: %v", self.Name, err)
		}
	}()
	h.killAgent = func() {
		h.keepers.loseAgent(kill)
		os.Remove(disk)
		<-ended
	}
	return nil
}
