package libvirt

import (
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file finds the devices that a guest has given up. A guest may finish an unplug at any time.
// QEMU's own list changes at once, its event comes later, and the daemon's definition changes only
// once it has no job.

// QEMUDevices returns the names of the devices that QEMU has now, in order.
func (c *Conn) QEMUDevices(domain virt.Domain) (names []string, err error) {
	var children []struct{ Name string }
	err = c.askQEMU(domain, `{"execute": "qom-list", "arguments": {"path": "/machine/peripheral"}}`, &children)
	for _, child := range children {
		names = append(names, child.Name)
	}
	slices.Sort(names)
	return names, err
}

// UnpluggableDevices returns QEMU's names for those devices of the daemon's definition that a guest can give up.
func (c *Conn) UnpluggableDevices(domain virt.Domain) ([]string, error) {
	text, err := c.DomainGetXMLDesc(domain, 0)
	if err != nil {
		return nil, err
	}
	return unpluggableDevices(text)
}

func unpluggableDevices(definition string) (names []string, err error) {
	_, err = vet.Walk(definition, func(p vet.Part) {
		kind, isDevice := strings.CutPrefix(p.Kind, "devices/")
		if name := p.Child("alias").Get("name"); isDevice && name != "" && isUnpluggable(kind, p) {
			names = append(names, name)
		}
	})
	return names, err
}

// isUnpluggable leaves out the devices that are part of the machine, which QEMU does not list by their aliases.
func isUnpluggable(kind string, device vet.Part) bool {
	switch kind {
	case "interface", "rng", "memory", "redirdev", "vsock", "filesystem", "shmem":
		return true
	case "disk":
		return slices.Contains([]string{"virtio", "scsi", "usb"}, device.Child("target").Get("bus"))
	case "controller":
		return device.Get("type") == "scsi"
	case "input":
		return device.Get("bus") != "ps2"
	case "serial", "watchdog":
		return slices.Contains([]string{"pci", "usb", "virtio-serial"}, device.Child("address").Get("type"))
	}
	return false
}
