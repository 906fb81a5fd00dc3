package inventory

import (
	"fmt"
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

// VMsNamed finds VMs by name. A name that no VM has is a group's. No names
// means all.
func (inv *Inventory) VMsNamed(names []string) ([]fleet.VM, error) {
	own := map[string]bool{}
	groups := map[string]bool{}
	among := slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names {
		_, own[name] = inv.VM(name)
		groups[name] = !own[name] && name != ""
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return groups[name] }) {
		among = inv.sortedVMs()
	}
	vms := inv.records(among, func(vm fleet.VM) bool { return len(names) == 0 || own[vm.Name] || groups[vm.Group] })
	found := map[string]bool{}
	for _, vm := range vms {
		found[vm.Group] = groups[vm.Group]
	}
	for _, name := range names {
		if !own[name] && !found[name] {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no VM or group is named %q; see `ferry vm list`", name))
		}
	}
	return vms, nil
}

// Names lists the hosts' names.
func Names(hosts []Host) []string {
	names := make([]string, len(hosts))
	for i, h := range hosts {
		names[i] = h.Name
	}
	return names
}
