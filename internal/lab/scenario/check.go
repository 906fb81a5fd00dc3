package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

// complete checks what the parts of a file say about each other, and fills in
// the defaults that depend on other keys.
func (s *Scenario) complete(fleetLine int) error {
	vms := 0
	for i, g := range s.Groups {
		if vms += g.Count; vms > maxVMs {
			return strict.ErrorAt(g.Line, "a scenario can have %d VMs at most", maxVMs)
		}
		if slices.Equal(g.At, []string{AllRacks}) {
			s.Groups[i].At = s.Fleet.RackNames()
		}
		if g.Disk {
			s.Groups[i].DiskSize = cmp.Or(g.DiskSize, fleet.MiB)
		}
		s.Fleet.Drives = s.Fleet.Drives || g.LocalDisk
		if err := s.checkGroup(i); err != nil {
			return strict.ErrorAt(g.Line, "%v", err)
		}
	}
	if err := s.checkRoom(); err != nil {
		return err
	}
	if err := s.Fleet.complete(vms); err != nil {
		return strict.ErrorAt(fleetLine, "%v", err)
	}
	for i := range s.Traffic {
		t := &s.Traffic[i]
		if len(t.From) == 0 || slices.Equal(t.From, []string{AllRacks}) {
			t.From = s.Fleet.RackNames()
		}
		if err := cmp.Or(s.checkMembers(t.To), s.checkPlaces(t.From...)); err != nil {
			return strict.ErrorAt(t.Line, "%v", err)
		}
	}
	for i := range s.Steps {
		step := &s.Steps[i]
		if step.Verb == Rollout && slices.Equal(step.Places(), []string{AllRacks}) {
			all := s.Fleet.RackNames()
			if len(all) == 1 {
				all = s.Fleet.AllHosts() // as `ferry rollout --all` does
			}
			step.Subject, step.Also = all[0], all[1:]
		}
		if step.Stripe > 0 && step.AtOnce == 0 {
			step.AtOnce = s.Fleet.Racks
		}
		if err := s.checkStep(*step); err != nil {
			return strict.ErrorAt(step.Line, "%v", err)
		}
	}
	for _, f := range s.Faults {
		if err := s.checkFault(f); err != nil {
			return strict.ErrorAt(f.Line, "%v", err)
		}
	}
	return nil
}

// ModelHosts is as if the file had said `modelled: true`.
func (s *Scenario) ModelHosts() error {
	s.Fleet.Modelled = true
	return s.complete(0) // the fleet's own line has passed already
}

func (f *Fleet) complete(vms int) error {
	hosts := f.Racks * f.HostsPerRack
	f.RackUplink = cmp.Or(f.RackUplink, (f.HostLink+f.MoveLink)*fleet.Rate(f.HostsPerRack))
	f.Endpoints, f.Routes = cmp.Or(f.Endpoints, hosts), cmp.Or(f.Routes, vms)
	switch {
	case !slices.Contains([]int{1, 3, 5}, f.StoreMembers):
		return fmt.Errorf("a store has 1, 3 or 5 members, not %d", f.StoreMembers)
	case f.MoveLink > 0 && f.Modelled:
		return errors.New("modelled hosts have no move_link")
	case f.Drives && f.Modelled:
		return errors.New("modelled hosts have no drives")
	case (f.RacksPerPod > 0) != (f.PodUplink > 0):
		return errors.New("pods need both racks_per_pod and pod_uplink")
	case f.RacksPerPod > 0 && !f.Modelled:
		return errors.New("only modelled hosts can have pods; add modelled: true")
	case f.Endpoints < hosts:
		return fmt.Errorf("endpoints counts the racks' %d hosts too, so it cannot be %d", hosts, f.Endpoints)
	case f.Routes < vms:
		return fmt.Errorf("routes counts the %d VMs too, so it cannot be %d", vms, f.Routes)
	case f.Routes > vms && f.Endpoints == hosts:
		return fmt.Errorf("routes beyond the %d VMs belong to endpoints beyond the %d hosts; raise endpoints", vms, hosts)
	}
	return nil
}

// A name ends up in paths and in the ledger's keys.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}$`)

func (s *Scenario) checkGroup(i int) error {
	g := s.Groups[i]
	for _, name := range []string{g.Name, g.Tenant} {
		if !plainName.MatchString(name) {
			return fmt.Errorf("%q cannot be a name; use up to 40 letters, digits and dashes", name)
		}
	}
	for _, other := range s.Groups[:i] {
		if other.Name == g.Name || other.has(g.Name) || g.has(other.Name) {
			return fmt.Errorf("group %s clashes with group %s on line %d", g.Name, other.Name, other.Line)
		}
	}
	switch {
	case len(g.At) == 0:
		return fmt.Errorf("group %s is at no rack or host", g.Name)
	case g.Memory%fleet.PageSize != 0:
		return fmt.Errorf("the memory of group %s is not a whole number of %d-byte pages", g.Name, fleet.PageSize)
	case s.Fleet.Modelled && g.Hypervisor != fleet.Standin:
		return fmt.Errorf("group %s has hypervisor: %s, and modelled hosts run no guests", g.Name, g.Hypervisor)
	case g.Disk && g.Hypervisor == fleet.Standin:
		return fmt.Errorf("group %s has a disk, which needs hypervisor: qemu or libvirt", g.Name)
	case g.Bridged && g.Hypervisor != fleet.Libvirt:
		return fmt.Errorf("group %s is bridged, which needs hypervisor: libvirt", g.Name)
	case g.Tenant == Bridges:
		return fmt.Errorf("group %s has the tenant %s, which is the lab's name for the hosts' own bridges", g.Name, Bridges)
	case g.DiskSize > 0 && !g.Disk:
		return fmt.Errorf("group %s has a disk_size, which needs disk: true or local", g.Name)
	case g.DiskSize%fleet.MiB != 0 || g.DiskSize > fleet.TiB:
		return fmt.Errorf("the disk_size of group %s must be a whole number of MiB, up to 1TiB", g.Name)
	case g.Fill.Disk > 0 && g.Hypervisor != fleet.Standin:
		return fmt.Errorf("group %s has a fill from disk, which is only for stand-ins", g.Name)
	case g.Fill.Zero+g.Fill.Text+g.Fill.Disk > 1+1e-9:
		return fmt.Errorf("the shares in group %s's fill add up to more than 1", g.Name)
	case g.Dirty.Burst.For > g.Dirty.Burst.Every:
		return fmt.Errorf("a burst cannot last %v and come every %v", g.Dirty.Burst.For, g.Dirty.Burst.Every)
	}
	return s.checkPlaces(g.At...)
}

func (s *Scenario) checkRoom() error {
	taken := map[string]fleet.Bytes{}
	for _, vm := range s.VMs() {
		if free := s.Fleet.HostMemory - taken[vm.Host]; vm.Group.Memory > free {
			return strict.ErrorAt(vm.Group.Line, "%s needs %v, and %s has %v left of its host_memory", vm.Name, vm.Group.Memory, vm.Host, free)
		}
		taken[vm.Host] += vm.Group.Memory
	}
	return nil
}

func (s *Scenario) checkStep(step Step) error {
	if len(step.Expect) == 0 {
		return fmt.Errorf("expect lists nothing; try %v", step.possibleOutcomes())
	}
	switch step.Verb {
	case Prepare, Drain, Rollout, PowerOff, Undrain:
		return s.checkPlaces(step.Places()...)
	case Move:
		if step.To != "" {
			return cmp.Or(s.checkMembers(step.Subject), s.checkPlaces(step.To))
		}
		return s.checkMembers(step.Subject)
	case Bounce:
		if len(step.Via) == 0 {
			return fmt.Errorf("via names no host for %s to go to", step.Subject)
		}
		return cmp.Or(s.checkMembers(step.Subject), s.checkPlaces(step.Via...))
	case Recover:
		return s.checkMembers(step.Subject)
	}
	return nil
}

func (s *Scenario) checkFault(f Fault) error {
	if f.When.Phase != "" && f.When.VM != AnyVM {
		if err := s.checkMembers(f.When.VM); err != nil {
			return err
		}
	}
	if f.Do == Lag && f.Target != Reflector && f.Target != Reflectors {
		return fmt.Errorf("only %s or %s can lag, not %s", Reflector, Reflectors, f.Target)
	}
	isHost := slices.Contains([]Target{Source, Destination, AnyHost}, f.Target) || slices.Contains(s.Fleet.AllHosts(), string(f.Target))
	if f.Link != "" && (s.Fleet.MoveLink == 0 || !isHost) {
		return errors.New("a fault can name a link only of a host, in a fleet that has a move_link")
	}
	if f.From != "" {
		return cmp.Or(s.checkTarget(f.Target, f.When), s.checkTarget(f.From, f.When))
	}
	return s.checkTarget(f.Target, f.When)
}

func (s *Scenario) checkTarget(t Target, when When) error {
	words := []Target{Source, Destination, AnyHost, Reflector, Reflectors, Controller, Controllers, StoreLeader, StoreMember, Store}
	switch {
	case (t == Source || t == Destination) && when.Phase == "":
		return fmt.Errorf("only a fault on a phase has a %s; write when: {vm: any, phase: paused}, or name a host", t)
	case !slices.Contains(words, t) && s.checkPlaces(string(t)) != nil:
		return fmt.Errorf("%q is no rack or host of this fleet, nor one of %v", t, words)
	}
	return nil
}

func (s *Scenario) checkPlaces(places ...string) error {
	for _, place := range places {
		if len(s.Fleet.Hosts(place)) == 0 {
			return fmt.Errorf("%q is no rack or host of this fleet, which runs from r0h0 to %s",
				place, HostName(s.Fleet.Racks-1, s.Fleet.HostsPerRack-1))
		}
	}
	return nil
}

func (s *Scenario) checkMembers(name string) error {
	if !slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Name == name || g.has(name) }) {
		return fmt.Errorf("%q is no group or VM of this scenario", name)
	}
	return nil
}
