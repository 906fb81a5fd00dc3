// Package site chooses the host on which a VM is to boot. It does no I/O. Where running VMs move
// to is left to package plan.
package site

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Site is the hosts that can run VMs, with what one request has put on them.
type Site struct{ hosts []plan.Host }

// New returns a site with a copy of each host.
func New(room plan.Fleet) *Site {
	s := &Site{}
	for _, name := range slices.Sorted(maps.Keys(room)) {
		s.hosts = append(s.hosts, *room[name])
	}
	return s
}

// Place puts a VM on the emptiest host of a place that will have it. Spread
// binds only Ferry's own choices: an operator who names a host gets it.
func (s *Site) Place(vm fleet.Spec, at string) (string, error) { return s.PlaceAgain(vm, at, "") }

// A NoHost says why no host of a place will have a VM.
type NoHost struct {
	error
	At string
}

func (e NoHost) Unwrap() error { return e.error }

// PlaceAgain is Place for a VM that has run before, and prefers the host on which it did.
func (s *Site) PlaceAgain(vm fleet.Spec, at, home string) (string, error) {
	host, err := s.place(vm, at, home)
	if err != nil {
		return "", NoHost{err, at}
	}
	return host, nil
}

func (s *Site) place(vm fleet.Spec, at, home string) (string, error) {
	better := func(a, b *plan.Host) bool {
		switch {
		case fits(vm, a) != fits(vm, b):
			return fits(vm, a)
		case !fits(vm, a):
			return free(a) > free(b) // the host that the refusal names
		case mayCarry(vm, a) != mayCarry(vm, b):
			return mayCarry(vm, a)
		case a.Name == home || b.Name == home:
			return a.Name == home
		case a.Health != b.Health:
			return a.Health < b.Health
		case a.CutOff != b.CutOff:
			return b.CutOff
		case a.DrainPrepared != b.DrainPrepared:
			return b.DrainPrepared // the VM would soon have to move
		}
		return roomFor(vm, a) > roomFor(vm, b)
	}
	avoided := s.placesToAvoid(vm)
	var best *plan.Host
	there := 0
	open := 0
	for i := range s.hosts {
		h := &s.hosts[i]
		if !plan.In(h.Host, at) {
			continue
		}
		there++
		if h.Cordoned || h.Down || h.Silent && h.Name != at {
			continue
		}
		open++
		if (avoided[h.Name] || avoided[h.Rack]) && h.Name != at {
			continue
		}
		if best == nil || better(h, best) {
			best = h
		}
	}

	switch where := cmp.Or(at, "the fleet"); {
	case there == 0 && at != "":
		return "", outcome.Errorf(connect.CodeNotFound, "no host or rack that can run VMs is named %s; see `ferry host list`", at)
	case open == 0:
		return "", outcome.Refusef("no host in %s can take VMs: none has joined, or each is cordoned, down or unreachable; see `ferry host list`", where)
	case best == nil:
		return "", outcome.Errorf(connect.CodeResourceExhausted, "%s has the spread policy, and every available host in %s is too near a VM of the group %s; name more hosts or racks with --at, or one host, which overrides the policy", vm.Name, where, vm.Group)
	case free(best) < vm.Memory:
		return "", outcome.Errorf(connect.CodeResourceExhausted, "%s needs %v, and the most that is free in %s is %v, on %s, after what moves and prepared drains have reserved; free some memory, or name other hosts with --at",
			vm.Name, vm.Memory, where, max(free(best), 0), best.Name)
	case max(best.FreeVCPUs(), 0) < vm.Guest.CPUs:
		return "", outcome.Errorf(connect.CodeResourceExhausted, "%s needs %d vCPUs, and no host in %s has both those and its memory free; %s has %d of %d vCPUs free; stop some guests, raise vcpus in the agents' configuration, or name other hosts with --at",
			vm.Name, vm.Guest.CPUs, where, best.Name, max(best.FreeVCPUs(), 0), best.VCPUs)
	}
	best.Used += vm.Memory
	best.UsedVCPUs += vm.Guest.CPUs
	if vm.Group != "" {
		groups := map[string]int{} // the old map is the inventory's
		maps.Copy(groups, best.Groups)
		groups[vm.Group]++
		best.Groups = groups
	}
	return best.Name, nil
}

func free(h *plan.Host) fleet.Bytes { return h.Memory - h.Used }

// fits reports whether a host has the memory, the vCPUs and the accelerator that a VM needs.
func fits(vm fleet.Spec, h *plan.Host) bool {
	hasAccelerator := vm.Guest.Accelerator != fleet.KVM || h.Accelerator == fleet.KVM
	return free(h) >= vm.Memory && max(h.FreeVCPUs(), 0) >= vm.Guest.CPUs && hasAccelerator
}

// mayCarry is false if the host would refuse the VM for its network's MTU. A report
// can be out of date, so this only ranks hosts, and the refusal is left to them.
func mayCarry(vm fleet.Spec, h *plan.Host) bool {
	mtu := vm.Network.OrDefault().MTU
	return mtu <= fleet.DefaultMTU || h.LinkMTU == 0 || h.LinkMTU >= mtu+fleet.TunnelOverhead
}

// roomFor is how many VMs like this one the host could take, by its memory and by its vCPUs.
func roomFor(vm fleet.Spec, h *plan.Host) float64 {
	room := float64(free(h)) / float64(max(vm.Memory, 1))
	if vm.Guest.CPUs > 0 {
		room = min(room, float64(h.FreeVCPUs())/float64(vm.Guest.CPUs))
	}
	return room
}

// placesToAvoid is the hosts, or the racks, from which the VM's policy keeps it.
func (s *Site) placesToAvoid(vm fleet.Spec) map[string]bool {
	avoided := map[string]bool{}
	for _, h := range s.hosts {
		switch {
		case !vm.MustSpread() || h.Groups[vm.Group] == 0:
		case vm.Policy.SpreadRacks:
			avoided[h.Rack] = true
		default:
			avoided[h.Name] = true
		}
	}
	return avoided
}

// Only closes every host of the site but the named ones. If none is named, it closes none.
func (s *Site) Only(hosts []string) *Site {
	for i, h := range s.hosts {
		s.hosts[i].Cordoned = h.Cordoned || len(hosts) > 0 && !slices.Contains(hosts, h.Name)
	}
	return s
}

// Others names the hosts of a place, but for its own, to which a VM could be given.
func (s *Site) Others(vm fleet.VM, at string) (hosts []string) {
	avoided := s.placesToAvoid(vm.Spec)
	for _, h := range s.hosts {
		open := !h.Cordoned && !h.Down && !h.Silent && !avoided[h.Name] && !avoided[h.Rack]
		if open && h.Name != vm.Host && plan.In(h.Host, at) && fits(vm.Spec, &h) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}

// Without gives back the room of a VM that is to be placed again.
func (s *Site) Without(vm fleet.VM) *Site {
	for i := range s.hosts {
		if h := &s.hosts[i]; h.Name == vm.Host {
			h.Used -= vm.Memory
			h.UsedVCPUs -= vm.Guest.CPUs
			h.Groups = maps.Clone(h.Groups) // the old map is the inventory's
			if h.Groups[vm.Group] > 0 {
				h.Groups[vm.Group]--
			}
		}
	}
	return s
}
