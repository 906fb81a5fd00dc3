package inventory

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Lookup is the part of the inventory that finds what an operator has named. Its errors are the API's.
type Lookup struct {
	inv *Inventory

	groupSizes map[string]int // see countGroup
}

// HostsOf returns the hosts of the places, each once. The empty place is the
// whole fleet.
func (lookup *Lookup) HostsOf(places ...string) (hosts []Host, err error) {
	seen, asked := map[string]bool{}, map[string]bool{}
	for _, place := range places {
		if asked[place] {
			continue
		}
		asked[place] = true
		there := lookup.inv.Hosts(place)
		if err := checkIsWhole(place, there); err != nil {
			return nil, connect.NewError(connect.CodeNotFound, err)
		}
		for _, h := range there {
			if !seen[h.Name] {
				seen[h.Name] = true
				hosts = append(hosts, h)
			}
		}
	}
	return hosts, nil
}

// checkIsWhole fails if a place has no hosts, or lacks one that it names. A place that is held
// outlasts the removal of some of its hosts.
func checkIsWhole(place string, there []Host) error {
	isHeld := func(h Host) bool {
		return slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool { return hold.Place == place })
	}
	if len(fleet.Parts(place)) > fleet.MostJoined {
		return fmt.Errorf("no place joins more than %d hosts", fleet.MostJoined)
	}
	if fleet.IsJoined(place) && !slices.ContainsFunc(there, isHeld) {
		for _, name := range fleet.Parts(place) {
			if !slices.Contains(Names(there), name) {
				return fmt.Errorf("no host is named %q, and only hosts can be joined; see `ferry host list`", name)
			}
		}
	}
	if len(there) == 0 && place != "" {
		return fmt.Errorf("no host or rack is named %q; see `ferry host list`", place)
	}
	return nil
}

// VMsNamed finds the VMs that have the names, and those of the groups that have them. No names means all.
func (lookup *Lookup) VMsNamed(names []string) ([]fleet.VM, error) {
	own, groups := map[string]bool{}, map[string]bool{}
	for _, typed := range names {
		name, isGroup, err := lookup.resolve(typed)
		if err != nil {
			return nil, err
		} else if isGroup {
			groups[name] = true
		} else {
			own[name] = true
		}
	}
	among := slices.Sorted(maps.Keys(own))
	if len(names) == 0 || len(groups) > 0 {
		among = lookup.inv.sortedVMs()
	}
	vms := lookup.inv.records(among, func(vm fleet.VM) bool { return len(names) == 0 || own[vm.Name] || groups[vm.Group] })
	if len(names) > 0 && len(vms) == 0 { // they have just been deleted
		return nil, noSuchVM(names[0])
	}
	return vms, nil
}

func noSuchVM(name string) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("no VM or group is named %q; see `ferry vm list`", name))
}

// resolve says whether a name is a VM's or a group's. An earlier release, or a restore, can leave a name
// that is both. Then the operator must say which is meant, as vm/NAME or group/NAME.
func (lookup *Lookup) resolve(typed string) (name string, isGroup bool, err error) {
	kind, name := path.Split(typed)
	isVM, isGroup := lookup.usesOf(name)
	switch {
	case kind == "" && isVM && isGroup:
		return "", false, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("both a VM and a group are named %s\n  try: vm/%[1]s for the VM, or group/%[1]s for the group", name))
	case isVM && (kind == "" || kind == "vm/"):
		return name, false, nil
	case isGroup && (kind == "" || kind == "group/"):
		return name, true, nil
	}
	return "", false, noSuchVM(typed)
}

// usesOf does not count a group whose only VM has the group's own name, since both then mean the same.
func (lookup *Lookup) usesOf(name string) (isVM, isGroup bool) {
	lookup.inv.mu.RLock()
	defer lookup.inv.mu.RUnlock()
	_, isVM = lookup.inv.vms[name]
	return isVM, lookup.groupSizes[name] > 0
}

func (lookup *Lookup) countGroup(vm fleet.VM, n int) {
	if vm.Group == "" || vm.Group == vm.Name {
		return
	}
	if lookup.groupSizes[vm.Group] += n; lookup.groupSizes[vm.Group] == 0 {
		delete(lookup.groupSizes, vm.Group)
	}
}

// CheckNamesStayClear fails if new VMs would make a name mean both a VM and a group.
func (lookup *Lookup) CheckNamesStayClear(vms []fleet.Spec) error {
	isNew := map[string]bool{}
	for _, vm := range vms {
		if _, isGroup := lookup.usesOf(vm.Name); isGroup {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("a group is named %s already, and commands could not tell it from the VM; give the VM another name", vm.Name))
		}
		isNew[vm.Name] = true
	}
	for _, vm := range vms {
		if isVM, isGroup := lookup.usesOf(vm.Group); (isVM || isNew[vm.Group]) && !isGroup && vm.Group != vm.Name {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("a VM is named %s, and commands could not tell it from the group of %s; choose another name with --group", vm.Group, vm.Name))
		}
	}
	return nil
}

// Names lists the hosts' names.
func Names(hosts []Host) []string {
	names := make([]string, len(hosts))
	for i, h := range hosts {
		names[i] = h.Name
	}
	return names
}
