package libvirt

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file handles the PCI devices that are passed through to a domain. When the domain boots on
// another host, each is replaced by a device of the same model.

// A HostDevice is one PCI function.
type HostDevice struct {
	Address string `json:"address"` // such as 0000:3b:00.1
	Model   string `json:"model"`   // the IDs of its vendor and of itself
}

// A pciBus is the directory in which the kernel lists the devices.
type pciBus string

const hostDevices pciBus = "/sys/bus/pci/devices"

const passedThroughAddress = "devices/hostdev/source/address"

func (b pciBus) read(address, attribute string) string {
	text, _ := os.ReadFile(filepath.Join(string(b), address, attribute)) // a device that is missing has none
	return strings.TrimPrefix(strings.TrimSpace(string(text)), "0x")
}

func (b pciBus) model(address string) string {
	return b.read(address, "vendor") + ":" + b.read(address, "device")
}

// of lists a domain's devices, and fails if no other could stand in for one.
func (b pciBus) of(d *Definition) (devices []HostDevice, err error) {
	for _, card := range d.xml.Devices.Interfaces {
		if card.Source != nil && card.Source.Hostdev != nil {
			return nil, errors.New("an interface of the domain names a device of its host; name a libvirt network of such devices instead")
		}
	}
	for _, device := range d.xml.Devices.Hostdevs {
		if device.SubsysPCI == nil || device.SubsysPCI.Source == nil || device.SubsysPCI.Source.Address == nil {
			return nil, errors.New("the domain has a device of its host passed through, and Ferry finds the like only of PCI devices")
		}
		at := device.SubsysPCI.Source.Address // of which the daemon writes every part
		address := fmt.Sprintf("%04x:%02x:%02x.%x", *at.Domain, *at.Bus, *at.Slot, *at.Function)
		switch class := b.read(address, "class"); {
		case class == "":
			return nil, fmt.Errorf("the domain's host has no PCI device %s", address)
		case strings.HasPrefix(class, "01"), strings.HasPrefix(class, "0c03"), strings.HasPrefix(class, "0c04"):
			return nil, fmt.Errorf("the domain has the storage or USB controller %s passed through, and another would not have its data", address)
		}
		devices = append(devices, HostDevice{address, b.model(address)})
	}
	return devices, nil
}

// findLike chooses an address on this bus for each device. It takes only devices that the operator has
// bound to vfio-pci, and never one of the host's own. Functions of one card get those of one card.
func (b pciBus) findLike(devices []HostDevice, taken []string) (map[string]string, error) {
	cardOf := func(address string) string { return strings.TrimSuffix(address, filepath.Ext(address)) }
	entries, _ := os.ReadDir(string(b)) // a host without PCI has none
	var free []string
	for _, entry := range entries {
		if driver, _ := os.Readlink(filepath.Join(string(b), entry.Name(), "driver")); filepath.Base(driver) == "vfio-pci" && !slices.Contains(taken, entry.Name()) {
			free = append(free, entry.Name())
		}
	}
	chosen := map[string]string{}
	takeCard := func(theirs, ours string) bool {
		left := slices.Clone(free)
		for _, d := range devices {
			if cardOf(d.Address) != theirs {
				continue
			}
			i := slices.IndexFunc(left, func(address string) bool { return cardOf(address) == ours && b.model(address) == d.Model })
			if i < 0 {
				return false
			}
			chosen[d.Address] = left[i]
			left = slices.Delete(left, i, i+1)
		}
		free = left
		return true
	}
	for _, d := range devices {
		if chosen[d.Address] == "" && !slices.ContainsFunc(free, func(address string) bool { return takeCard(cardOf(d.Address), cardOf(address)) }) {
			return nil, fmt.Errorf("it has no PCI device %.20s that is bound to vfio-pci and that no other domain names", d.Model)
		}
	}
	return chosen, nil
}

var addressParts = []string{"domain", "bus", "slot", "function"}

func pciAddress(p vet.Part) string {
	var numbers []any
	for _, name := range addressParts {
		number, _ := strconv.ParseUint(p.Get(name), 0, 32) // libvirt takes a missing one for zero
		numbers = append(numbers, number)
	}
	return fmt.Sprintf("%04x:%02x:%02x.%x", numbers...)
}

// replaceAddresses puts the chosen addresses into a definition, and fails if that names any other device.
func replaceAddresses(text string, chosen map[string]string) (string, error) {
	var unknown error
	text, err := vet.Walk(text, func(p vet.Part) {
		if p.Kind != passedThroughAddress {
			return
		}
		numbers := strings.FieldsFunc(chosen[pciAddress(p)], func(r rune) bool { return r == ':' || r == '.' })
		if len(numbers) == 0 {
			unknown = fmt.Errorf("the domain's host has not said what its device %s is", pciAddress(p))
		}
		for i, number := range numbers {
			p.Set(addressParts[i], "0x"+number)
		}
	})
	return text, errors.Join(err, unknown)
}

func (r *Reception) replaceDevices(c *Conn, text string, devices []HostDevice) (string, error) {
	ours := claimsOf(text)
	if len(ours.devices) == 0 {
		return text, nil
	}
	running, defined, err := c.claimsOfDomains()
	if err != nil {
		return "", err
	}
	var taken []string
	for _, other := range slices.Concat(r.planned, running, defined) {
		if other.domain != ours.domain {
			taken = append(taken, other.devices...)
		}
	}
	chosen, err := hostDevices.findLike(devices, taken)
	if err != nil {
		return "", err
	}
	return replaceAddresses(text, chosen)
}
