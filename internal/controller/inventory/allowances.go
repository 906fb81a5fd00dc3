package inventory

import "github.com/tallowmere/ferry/internal/move/allowance"

// Allowance is what the hosts agree that guests of one kind add to the silence of a move.
func (inv *Inventory) Allowance(kind allowance.Kind) allowance.Allowance {
	if kind == "" {
		return allowance.Allowance{}
	}
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	var said []allowance.Allowance
	for _, h := range inv.hosts { // any order
		if message, known := h.report.Allowances[string(kind)]; known {
			said = append(said, message.Allowance())
		}
	}
	return allowance.Agree(said)
}
