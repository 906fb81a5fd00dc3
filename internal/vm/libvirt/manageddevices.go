package libvirt

// ManagedDevices returns the network devices that libvirt has made for a running domain, and removes with it.
func (d *Definition) ManagedDevices() (names []string) {
	for _, card := range d.xml.Devices.Interfaces {
		if card.Target != nil && card.Target.Dev != "" && card.Target.Managed != "no" {
			names = append(names, card.Target.Dev)
		}
	}
	return names
}
