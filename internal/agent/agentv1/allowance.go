package agentv1

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/allowance"
)

// AllowancesOf converts allowances to their messages.
func AllowancesOf(all map[allowance.Kind]allowance.Allowance) map[string]*Allowance {
	messages := map[string]*Allowance{}
	for kind, a := range all {
		messages[string(kind)] = &Allowance{DevicesNs: int64(a.Devices), WarmUpNs: int64(a.WarmUp)}
	}
	return messages
}

// Allowance is the inverse, for one message.
func (a *Allowance) Allowance() allowance.Allowance {
	return allowance.Allowance{Devices: time.Duration(a.GetDevicesNs()), WarmUp: time.Duration(a.GetWarmUpNs())}
}
