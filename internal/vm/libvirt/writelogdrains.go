package libvirt

import (
	"slices"

	"libvirt.org/go/libvirtxml"
)

// A transaction first drains every disk of its QEMU, in the main loop. See journal/bugs/bug-547-a-stall-before-the-pause.md.

// suffersFromDrains reports whether the domain has a disk with limits, which a drain lifts, or one on the
// network, whose stall no Probe can find.
func (d *Definition) suffersFromDrains() bool {
	return slices.ContainsFunc(d.xml.Devices.Disks, func(drive libvirtxml.DomainDisk) bool {
		return drive.IOTune != nil || drive.Source != nil && drive.Source.Network != nil
	})
}

// act has QEMU take the actions of a transaction in order. They need not be atomic, and a transaction only saves round trips.
func (l *WriteLog) act(actions []object) error {
	if !l.avoidsDrains {
		return l.order("transaction", object{"actions": actions})
	}
	for _, action := range actions {
		if err := l.order(action["type"].(string), action["data"].(object)); err != nil {
			return err
		}
	}
	return nil
}
