package controller

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A site is the hosts that can run VMs, with what one request has put on them.
type site struct{ hosts []plan.Host }

func newSite(room plan.Fleet) *site {
	s := &site{}
	for _, name := range slices.Sorted(maps.Keys(room)) {
		s.hosts = append(s.hosts, *room[name])
	}
	return s
}

// place puts a VM on the emptiest host of a place that will have it. Spread
// binds only Ferry's own choices: an operator who names a host gets it.
func (s *site) place(vm fleet.Spec, at string) (string, error) {
	free := func(h *plan.Host) fleet.Bytes { return h.Memory - h.Used }
	better := func(a, b *plan.Host) bool {
		if a.DrainPrepared != b.DrainPrepared && min(free(a), free(b)) >= vm.Memory {
			return b.DrainPrepared // the VM would soon have to move
		}
		return free(a) > free(b)
	}
	avoided := s.placesToAvoid(vm)
	var best *plan.Host
	there, open := 0, 0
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
		return "", errorf(connect.CodeNotFound, "no host or rack that can run VMs is named %s; see `ferry host list`", at)
	case open == 0:
		return "", errorf(connect.CodeFailedPrecondition, "no host in %s can take VMs: none has joined, or each is cordoned, down or unreachable; see `ferry host list`", where)
	case best == nil:
		return "", errorf(connect.CodeResourceExhausted, "%s has the spread policy, and every available host in %s is too near a VM of the group %s; name more hosts or racks with --at, or leave out --spread and --spread-racks", vm.Name, where, vm.Group)
	case free(best) < vm.Memory:
		return "", errorf(connect.CodeResourceExhausted, "%s needs %v, and the most that is free in %s is %v, on %s, after what moves and prepared drains have reserved; free some memory, or name other hosts with --at",
			vm.Name, vm.Memory, where, max(free(best), 0), best.Name)
	}
	best.Used += vm.Memory
	if vm.Group != "" {
		groups := map[string]int{} // the old map is the inventory's
		maps.Copy(groups, best.Groups)
		groups[vm.Group]++
		best.Groups = groups
	}
	return best.Name, nil
}

// placesToAvoid is the hosts, or the racks, from which the VM's policy keeps it.
func (s *site) placesToAvoid(vm fleet.Spec) map[string]bool {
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
