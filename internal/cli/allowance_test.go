package cli

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/move/allowance"
)

func TestAMoveIsRefusedIfEarlierMovesShowThatItCannotKeepItsPolicy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	guests := map[string]string{"first": "acme", "second": "acme", "other": "shop"}
	for name, tenant := range guests {
		r.expect(0, "vm create "+name+" --at r0h0 --memory 64MiB --kernel /k --tenant "+tenant)
	}
	slow := agentv1.AllowancesOf(map[allowance.Kind]allowance.Allowance{allowance.KindOf(r.record("first").Spec): {WarmUp: 80 * time.Millisecond}})
	learn := func(hosts ...string) {
		r.mu.Lock()
		r.allowances = map[string]map[string]*agentv1.Allowance{}
		for _, host := range hosts {
			r.allowances[host] = slow
		}
		r.mu.Unlock()
		r.expect(0, "audit") // which asks every host
	}
	learn("r1h0")
	r.expect(0, "move first --dry-run")
	learn("r1h0", "r0h1")
	r.expect(3, "move second --dry-run", "take 80ms to answer", "raise max_silence")
	r.expect(0, "move other --dry-run")
}
