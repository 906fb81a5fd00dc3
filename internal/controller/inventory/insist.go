package inventory

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// Insist is Ask for a command that would be refused if a host were silent. A host that is only slow
// has until it has been silent for insistTimeout. Insist does not wait for a host that refuses the
// connection or is declared down.
//
// Once a host has answered, no poll that was sent before that answer makes it silent by timing out.
func (inv *Inventory) Insist(ctx context.Context, hosts ...string) {
	wait.Do(slices.Compact(slices.Sorted(slices.Values(hosts))), func(name string) {
		h, _ := inv.Host(name)
		limit := insistTimeout
		switch {
		case !h.HasAgent():
			return
		case h.Down:
			limit = 0
		case h.Report.Silent():
			limit -= time.Since(h.Report.Failing)
		}
		// A connection whose pings go unanswered is closed before the limit.
		for until := time.Now().Add(limit); inv.ask(ctx, name, max(time.Until(until), statusTimeout)) && time.Now().Before(until); {
		}
	})
}
