package inventory

// SilentPlaceOf returns a silent host's rack if that has other hosts and none of them answers, and otherwise the host.
// One command can then deal with all of them.
func (inv *Inventory) SilentPlaceOf(name string) string {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.silentPlaceOf(name)
}

func (inv *Inventory) silentPlaceOf(name string) string {
	place, silent := name, inv.hosts[name]
	for _, h := range inv.hosts { // any order
		switch {
		case silent == nil || h == silent || h.Rack != silent.Rack || !h.HasAgent():
		case !h.report.Silent():
			return name
		case h.Rack != "":
			place = h.Rack
		}
	}
	return place
}
