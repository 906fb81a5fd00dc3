package libvirt

import (
	"bytes"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
)

// This file finds out whether a QEMU waits for the message switchover-ack before it pauses its guest.

// OffersSwitchoverAck reports whether the daemons that made some cookies all have that capability of
// QEMU's. libvirt turns it on if both of a move's have.
func OffersSwitchoverAck(cookies ...[]byte) bool {
	return !slices.ContainsFunc(cookies, func(cookie []byte) bool { return !bytes.Contains(cookie, []byte("<cap name='switchover-ack'")) })
}

// RefusesSwitchoverAck reports whether the domain's QEMU pauses without that message, and fails a
// migration that gets it. QEMU 11.1 and later do both, unless the machine type is an older one.
func (c *Conn) RefusesSwitchoverAck(domain virt.Domain) (bool, error) {
	definition, err := c.Definition(domain)
	if err != nil {
		return false, err
	}
	return refusesSwitchoverAck(definition.platform().Machine, func(question string, result any) error { return c.askQEMU(domain, question, result) })
}

// legacySwitchover is the property of QEMU's migration that keeps the rule of 11.0.
const legacySwitchover = "switchover-ack-legacy"

func refusesSwitchoverAck(machine string, ask func(question string, result any) error) (bool, error) {
	type property struct{ Name string }
	var properties []property
	err := ask(`{"execute": "device-list-properties", "arguments": {"typename": "migration"}}`, &properties)
	if err != nil || !slices.Contains(properties, property{legacySwitchover}) {
		return false, err
	}
	type setting struct{ Property, Value string }
	var machines []struct {
		Name     string
		Settings []setting `json:"compat-props"`
	}
	if err := ask(`{"execute": "query-machines", "arguments": {"compat-props": true}}`, &machines); err != nil {
		return false, err
	}
	for _, m := range machines {
		if m.Name == machine {
			return !slices.Contains(m.Settings, setting{legacySwitchover, "on"}), nil
		}
	}
	return true, nil
}
