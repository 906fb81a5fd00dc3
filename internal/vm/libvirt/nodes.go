package libvirt

import (
	"fmt"
	"strings"
)

// PlaceOfNode finds the disk that has one of QEMU's block nodes on top, among all the disks of a running domain. libvirt names
// a node after the index of its source, or after the disk's target if it is a filter for copy_on_read.
func (d *Definition) PlaceOfNode(node string) (place int, found bool) {
	for place, disk := range d.xml.Devices.Disks {
		if disk.Source != nil && strings.HasPrefix(node, fmt.Sprintf("libvirt-%d-", disk.Source.Index)) ||
			disk.Target != nil && node == "libvirt-CoR-"+disk.Target.Dev {
			return place, true
		}
	}
	return 0, false
}

// CountDisks counts empty drives too.
func (d *Definition) CountDisks() int { return len(d.xml.Devices.Disks) }
