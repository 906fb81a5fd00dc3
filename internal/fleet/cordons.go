package fleet

import "slices"

// RackCordons is the record of the cordons that name whole racks. Such a cordon holds every host
// of its rack that it does not except, however late that host has joined. The hosts' records have it
// too, because the store goes by those when it refuses a VM.
type RackCordons struct {
	Serial int64        `json:"serial"` // of two records, the one with the higher serial counts
	All    []RackCordon `json:"cordons,omitempty"`
}

// A RackCordon is one operator's cordon of one rack.
type RackCordon struct {
	Hold
	Except []string `json:"except,omitempty"` // the hosts that have been uncordoned by name
}

// OwedTo returns the cordons that hold a host, and that its record lacks.
func (c RackCordons) OwedTo(h Host) (owed []Hold) {
	for _, cordon := range c.All {
		holds := cordon.Place == h.Rack && h.HasAgent() && !slices.Contains(cordon.Except, h.Name)
		if holds && !slices.ContainsFunc(h.Holds, cordon.Same) {
			owed = append(owed, cordon.Hold)
		}
	}
	return owed
}

// Cordon puts a cordon on a host. If it names the host's rack, it holds that whole rack from now on.
func (c *RackCordons) Cordon(h *Host, cordon Hold) {
	h.Cordon(cordon)
	if cordon.Place == h.Name || cordon.Place != h.Rack {
		return
	}
	whole := RackCordon{Hold: h.Holds[slices.IndexFunc(h.Holds, cordon.Same)]}
	if i := c.indexOf(cordon); i >= 0 {
		c.All[i] = whole
	} else {
		c.All = append(c.All, whole)
	}
}

// Uncordon lifts the cordons of a place from a host. If the place is that host, its rack's cordons except it.
func (c *RackCordons) Uncordon(h *Host, place string) {
	h.Uncordon(place)
	c.All = slices.DeleteFunc(c.All, func(cordon RackCordon) bool { return cordon.Place == place })
	for i, cordon := range c.All {
		if place == h.Name && cordon.Place == h.Rack && !slices.Contains(cordon.Except, h.Name) {
			c.All[i].Except = append(cordon.Except, h.Name)
		}
	}
}

// ForgetHost ends the exceptions of a host that is removed, since a later host of its name is another.
func (c *RackCordons) ForgetHost(name string) {
	for i, cordon := range c.All {
		c.All[i].Except = slices.DeleteFunc(cordon.Except, func(host string) bool { return host == name })
	}
}

// AsHeldBy returns the record with just the cordons that some host has, since a cordon ends with its last host.
// A cordon that the record lacks is from before racks had records, and excepts the hosts that lack it.
func (c RackCordons) AsHeldBy(hosts []Host) RackCordons {
	held := RackCordons{Serial: c.Serial}
	for _, h := range hosts {
		for _, hold := range h.Holds {
			if !hold.IsCordon() || hold.Place == h.Name || held.indexOf(hold) >= 0 {
				continue
			}
			if i := c.indexOf(hold); i >= 0 {
				held.All = append(held.All, c.All[i])
			} else {
				held.All = append(held.All, RackCordon{hold, hostsWithout(hold, hosts)})
			}
		}
	}
	return held
}

func hostsWithout(cordon Hold, hosts []Host) (names []string) {
	for _, h := range hosts {
		if h.Rack == cordon.Place && !slices.ContainsFunc(h.Holds, cordon.Same) {
			names = append(names, h.Name)
		}
	}
	return names
}

func (c RackCordons) indexOf(hold Hold) int {
	return slices.IndexFunc(c.All, func(cordon RackCordon) bool { return cordon.Same(hold) })
}
