// Package fit checks, before a lab starts, whether a machine has the resources for a scenario.
//
// It uses a lower bound on what the scenario needs, so it refuses no scenario that could run.
// Whether the run is fast enough is left to the judge.
package fit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

// Resources are what a lab needs, or what a machine has.
type Resources struct {
	Memory fleet.Bytes
	Cores  float64
	Files  int // open in one process
}

// Needs is the least that s takes on one machine: more if its steps are played.
func Needs(s *scenario.Scenario, played bool) Resources {
	f := s.Fleet
	services := f.Reflectors + f.Controllers + f.StoreMembers + 1
	routes := fleet.Bytes(f.Routes)
	need := Resources{Files: f.Endpoints + 500}
	need.Memory = fleet.Bytes(services+f.Racks*f.HostsPerRack)*perDaemon +
		fleet.Bytes(services)*routes*perRouteRecord +
		fleet.Bytes(f.Endpoints)*perTable(f)
	if hosts := fleet.Bytes(f.Racks * f.HostsPerRack); f.Modelled {
		need.Memory += hosts*(perModelledHost-perDaemon-perTable(f)) + fleet.Bytes(f.Racks)*(perModelledRack+perTable(f)) + fleet.Bytes(len(s.VMs()))*perModelledVM
		return need
	}
	for _, vm := range s.VMs() {
		need.add(vm.Group)
	}
	if played {
		need.Memory += doubled(s)
	}
	return need
}

// A Part is what one machine of several has of a scenario.
type Part struct {
	Nodes     []string // those with a daemon
	Reflector bool     // one is among them
	Endpoints int      // of those beyond the racks
}

// Needs is what starts on the part: where the VMs will go is not known.
func (p Part) Needs(s *scenario.Scenario) Resources {
	need := Resources{Memory: fleet.Bytes(len(p.Nodes))*perDaemon + fleet.Bytes(p.Endpoints)*perTable(s.Fleet)}
	if p.Reflector {
		need.Files = s.Fleet.Endpoints
	}
	for _, vm := range s.VMs() {
		if slices.Contains(p.Nodes, vm.Host) {
			need.add(vm.Group)
		}
	}
	return need
}

func perTable(f scenario.Fleet) fleet.Bytes { return perEndpoint + fleet.Bytes(f.Routes)*perRouteCopy }

// add counts one VM of a group.
func (need *Resources) add(g *scenario.Group) {
	overhead, cores := perVM, float64(g.Dirty.Rate/writesPerCore)
	if g.Hypervisor.Abilities().Machine {
		overhead, cores = perQEMU, 0.05+2*cores
	}
	if !g.LocalDisk {
		overhead += g.DiskSize // the lab's shared storage is in memory
	}
	overhead += guest.DiskSize(g.Fill, g.Memory)
	need.Memory += resident(g) + overhead
	need.Cores += cores
}

// resident is the memory that a VM comes to use: a zero page takes none until
// it is written.
func resident(g *scenario.Group) fleet.Bytes {
	untouched := g.Fill.Zero
	if g.Dirty.Drift > 0 {
		untouched = 0
	} else if g.Dirty.Rate > 0 || g.Dirty.Burst.Rate > 0 {
		untouched *= 1 - g.Dirty.WorkingSet
	}
	return fleet.Bytes(float64(g.Memory) * (1 - untouched))
}

// doubled is the most memory that exists twice at one time. A source's copy is
// freed as its move ends, so that is a few VMs and not all that move,
// unless they are copied ahead.
func doubled(s *scenario.Scenario) fleet.Bytes {
	var hosts, named, prepared []string
	for _, step := range s.Steps {
		switch {
		case step.Stripe > 0:
			for _, rack := range step.Places()[:min(step.AtOnce, len(step.Places()))] {
				all := s.Fleet.Hosts(rack)
				hosts = append(hosts, all[:min(step.Stripe, len(all))]...)
			}
		case step.Verb == scenario.Rollout: // which copies ahead for as many racks as it may close
			prepared = append(prepared, s.Fleet.Hosts(step.Places()[:min(step.AtOnce, len(step.Places()))]...)...)
		case step.CopiesAhead():
			prepared = append(prepared, s.Fleet.Hosts(step.Places()...)...)
		case step.Verb == scenario.Drain:
			hosts = append(hosts, s.Fleet.Hosts(step.Places()...)...)
		case step.Verb == scenario.Move || step.Verb == scenario.Bounce:
			named = append(named, s.Members(step.Subject)...)
		}
	}
	var all, largestOfEach, copiedAhead fleet.Bytes
	largest := map[string]fleet.Bytes{}
	for _, vm := range s.VMs() {
		if slices.Contains(prepared, vm.Host) {
			copiedAhead += resident(vm.Group)
		}
		if size := resident(vm.Group); slices.Contains(hosts, vm.Host) || slices.Contains(named, vm.Name) {
			all += size
			largest[vm.Host] = max(largest[vm.Host], size)
		}
	}
	for _, size := range largest {
		largestOfEach += size
	}
	return max(largestOfEach, all/4, copiedAhead)
}

// AwaitRoom checks this machine, again for as long as memory is coming free: a
// large lab that was killed takes seconds to give it all back.
func (need Resources) AwaitRoom() error {
	for have := ThisMachine(); ; {
		err := need.check(have)
		if err == nil {
			return nil
		}
		time.Sleep(roomPollInterval)
		before := have.Memory
		if have = ThisMachine(); have.Memory < before+leastFreedPerPoll {
			return err
		}
	}
}

func (need Resources) check(have Resources) error {
	switch {
	case need.Memory > have.Memory:
		return fmt.Errorf("this scenario needs about %v of memory, and %v is available\n  try: fewer or smaller VMs, or fewer endpoints", need.Memory, have.Memory)
	case need.Cores > have.Cores:
		return fmt.Errorf("this scenario's VMs need %.0f cores for their writes alone, and there are %.0f\n  try: --scale %.2g",
			math.Ceil(need.Cores), have.Cores, have.Cores/need.Cores/4)
	case need.Files > have.Files:
		return fmt.Errorf("a reflector of this scenario needs %d open files, and may have %d\n  try: ulimit -Hn %[1]d", need.Files, have.Files)
	}
	return nil
}
