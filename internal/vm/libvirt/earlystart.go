package libvirt

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"
)

// This file is what a keeper must know to run an arriving guest in the midst of Finish. See package starter.

// MonitorsLike lists the monitors' sockets of the domains whose names begin as this one does.
func (d Daemon) MonitorsLike(name string) []string {
	root, err := d.root()
	if err != nil {
		return nil
	}
	paths, _ := filepath.Glob(fmt.Sprintf("%s/var/lib/libvirt/qemu/domain-*-%.20s/monitor.sock", root, name)) // a VM's name is no pattern
	return paths
}

// UsesDebugger reports whether the domain has QEMU's stub for a debugger, of which there is only one. Vetting reports bad XML.
func (o Offer) UsesDebugger() bool {
	d, err := Parse(o.Running)
	return err != nil || d.xml.QEMUCommandline != nil && slices.ContainsFunc(d.xml.QEMUCommandline.Args, func(arg libvirtxml.DomainQEMUCommandlineArg) bool {
		option := strings.TrimLeft(arg.Value, "-")
		return option == "s" || option == "gdb"
	})
}

// FinishOnlyAsks reports whether all that Finish does for an arriving domain, before it runs the guest, is to ask
// QEMU questions. For other domains it takes leases or sets up interfaces, and ends QEMU if that fails.
func (c *Conn) FinishOnlyAsks(domain virt.Domain) bool {
	live, err := c.DomainGetXMLDesc(domain, 0)
	root, unseen := c.daemon.root()
	return err == nil && unseen == nil && !mayTakeLeases(root+qemuConf) && finishOnlyAsks(live)
}

func finishOnlyAsks(live string) bool {
	d, err := Parse(live)
	if err != nil || d.RestartsOnPowerOff() || strings.Contains(live, "macTableManager='libvirt'") { // which the parser drops
		return false
	}
	return !slices.ContainsFunc(d.xml.Devices.Interfaces, func(nic libvirtxml.DomainInterface) bool {
		return nic.TrustGuestRXFilters == "yes" || nic.Source != nil && (nic.Source.Direct != nil || nic.Source.Hostdev != nil)
	})
}
