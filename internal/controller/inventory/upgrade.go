package inventory

import (
	"context"
	"slices"
)

// MaySignSettings is false while a fleet is being upgraded from release 0.1, whose agents can
// neither boot nor move a VM with signed settings. Once any VM has had those it stays true, so
// no host can turn signing off by posing as an old one.
func (inv *Inventory) MaySignSettings(ctx context.Context) bool {
	may, unasked := inv.maySignSettings()
	if len(unasked) > 0 && len(unasked) <= pollsPerSecond {
		inv.Ask(ctx, unasked...)
		may, _ = inv.maySignSettings()
	}
	return may
}

// maySignSettings also names the hosts whose answers would settle the question.
func (inv *Inventory) maySignSettings() (may bool, unasked []string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if inv.sawSignedSettings {
		return true, nil
	}
	for name, h := range inv.hosts { // any order
		switch hasAnswered := h.report.Addr.IsValid(); {
		case !h.HasAgent() || h.Down || h.report.ReadsSignedSettings:
		case hasAnswered, h.report.Silent(): // it is old, or it may be
			return false, nil
		default:
			unasked = append(unasked, name)
		}
	}
	slices.Sort(unasked)
	return len(unasked) == 0, unasked
}

// MayBeTooOld is false only if the host has no agent, or one that is known to read signed settings.
func (inv *Inventory) MayBeTooOld(ctx context.Context, name string) bool {
	h, _ := inv.Host(name)
	if h.HasAgent() && h.Report.Asked.IsZero() {
		inv.Ask(ctx, name)
		h, _ = inv.Host(name)
	}
	return h.HasAgent() && !h.Report.ReadsSignedSettings
}

// isTooOld reports whether the host's agent is of release 0.1, although signing has begun.
func (inv *Inventory) isTooOld(h *host) bool {
	return inv.sawSignedSettings && h.report.Addr.IsValid() && !h.report.ReadsSignedSettings
}
