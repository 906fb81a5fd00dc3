package inventory

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file finds what an operator has named. Its errors are the API's.

// HostsOf returns the hosts of the places, each once. The empty place is the
// whole fleet.
func (inv *Inventory) HostsOf(places ...string) (hosts []Host, err error) {
	seen, asked := map[string]bool{}, map[string]bool{}
	for _, place := range places {
		if asked[place] {
			continue
		}
		asked[place] = true
		there := inv.Hosts(place)
		if len(there) == 0 && place != "" {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no host or rack is named %q; see `ferry host list`", place))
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

// VMsNamed finds the VMs that have the names, and those of the groups that have them. No names means all.
func (inv *Inventory) VMsNamed(names []string) ([]fleet.VM, error) {
	own, groups := map[string]bool{}, map[string]bool{}
	for _, typed := range names {
		name, isGroup, err := inv.resolve(typed)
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
		among = inv.sortedVMs()
	}
	vms := inv.records(among, func(vm fleet.VM) bool { return len(names) == 0 || own[vm.Name] || groups[vm.Group] })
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
func (inv *Inventory) resolve(typed string) (name string, isGroup bool, err error) {
	kind, name := path.Split(typed)
	isVM, isGroup := inv.usesOf(name)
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
func (inv *Inventory) usesOf(name string) (isVM, isGroup bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	_, isVM = inv.vms[name]
	return isVM, inv.groupSizes[name] > 0
}

func (inv *Inventory) countGroup(vm fleet.VM, n int) {
	if vm.Group == "" || vm.Group == vm.Name {
		return
	}
	if inv.groupSizes[vm.Group] += n; inv.groupSizes[vm.Group] == 0 {
		delete(inv.groupSizes, vm.Group)
	}
}

// CheckNamesStayClear fails if new VMs would make a name mean both a VM and a group.
func (inv *Inventory) CheckNamesStayClear(vms []fleet.Spec) error {
	isNew := map[string]bool{}
	for _, vm := range vms {
		if _, isGroup := inv.usesOf(vm.Name); isGroup {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("a group is named %s already, and commands could not tell it from the VM; give the VM another name", vm.Name))
		}
		isNew[vm.Name] = true
	}
	for _, vm := range vms {
		if isVM, isGroup := inv.usesOf(vm.Group); (isVM || isNew[vm.Group]) && !isGroup && vm.Group != vm.Name {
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
