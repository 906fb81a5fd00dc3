package inventory

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// Insist polls hosts like Ask, but waits longer, for a command that would be refused if a host were
// silent. It waits for a slow host until the host has been silent for insistTimeout. It does not
// wait for a host that refuses the connection or is declared down.
//
// Once a host has answered, the timeout of an earlier poll does not make the host silent.
func (poller *Poller) Insist(ctx context.Context, hosts ...string) {
	wait.Do(slices.Compact(slices.Sorted(slices.Values(hosts))), func(name string) {
		h, _ := poller.inv.Host(name)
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
		for until := time.Now().Add(limit); poller.ask(ctx, name, max(time.Until(until), statusTimeout)) && time.Now().Before(until); {
		}
	})
}
