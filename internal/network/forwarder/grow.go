package forwarder

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The kernel cannot resize an eBPF map, so an agent that inherits too small a table copies it into
// a larger table. Only agents write to these tables, so the old programs forward by the same
// entries until they are replaced.

// Outgrown reports whether an upgraded agent will replace the table, which must then be opened again.
func (t *Table) Outgrown() bool { return t.routes.MaxEntries() < fleet.MaxInterfaces }

// grow replaces each table that is smaller than its specification with a copy of that size.
func (t tables) grow(specs map[string]*ebpf.MapSpec) (grown bool, err error) {
	for name, small := range t { // any order
		spec := specs[name]
		if spec == nil || small.MaxEntries() >= spec.MaxEntries {
			continue
		}
		large, err := copyTable(small, spec)
		if err != nil {
			return false, fmt.Errorf("enlarge the table of %s: %w", name, err)
		}
		small.Close()
		t[name], grown = large, true
	}
	return grown, nil
}

func copyTable(from *ebpf.Map, spec *ebpf.MapSpec) (*ebpf.Map, error) {
	to, err := ebpf.NewMap(spec)
	if err != nil {
		return nil, err
	}
	var key, value []byte
	entries := from.Iterate()
	for err == nil && entries.Next(&key, &value) {
		err = to.Put(key, value)
	}
	if err := errors.Join(err, entries.Err()); err != nil {
		to.Close()
		return nil, err
	}
	return to, nil
}

// reattachPorts attaches the program that uses the new tables to every port, even a port that this
// agent will not adopt. The tunnel's program is replaced last, so if the agent dies midway, the
// next agent grows the tables again.
func (f *Forwarder) reattachPorts() error {
	links, err := f.links.LinkList()
	if err != nil {
		return err
	}
	for _, link := range links {
		port := &Port{f: f, ifindex: uint32(link.Attrs().Index), tap: noTAP}
		if f.kernel.Guests.Lookup(port.ifindex, new(kernelGuest)) != nil {
			continue
		}
		if err := f.openChecksumLink(); err != nil { // without which the program drops frames with offloads
			return err
		}
		if err := attach(f.links, link, f.kernel.FromVm); err != nil && !port.hasVanished() {
			return err
		}
	}
	return nil
}
