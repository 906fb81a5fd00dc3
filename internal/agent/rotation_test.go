package agent

import (
	"math"
	"testing"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A rotation signs each record again, and then restarts the agents. The store would refuse the old signature.
func TestAVMThatDoesNotRunIsPutBackWithTheNewAuthoritysSignature(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"stopped", "lost"} {
		for _, incarnation := range []string{"the same", "another"} {
			t.Run(state+" under "+incarnation+" incarnation", func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				if state == "stopped" {
					must.Do(t, r.a.copy().ShutDown(t.Context(), math.MaxUint32, 0))
					r.awaitStopped()
					must.Do(t, r.a.mover().vms.RecordStops(t.Context()))
				}
				r.a.killAgent()
				r.a.killVMs()
				successor := must.Get(pki.NewAuthority())
				r.ledger.edit(func() {
					r.ledger.entry.VM.Permit = successor.Countersign(r.ledger.entry.VM)
					if incarnation == "another" {
						r.ledger.entry.Incarnation = "restarted"
					}
				})
				r.a.startAgent()
				must.Do(t, r.a.mover().vms.RecordStops(t.Context()))

				r.ledger.edit(func() { r.ledger.entry = ledger.Entry{Incarnation: "wiped"} })
				must.Do(t, r.a.mover().vms.CheckKept(t.Context(), vmName))
				must.Do(t, successor.VerifyPermit(r.ledger.read().VM))
			})
		}
	}
}
