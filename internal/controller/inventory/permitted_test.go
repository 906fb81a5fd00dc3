package inventory

import (
	"testing"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A source that kept a permit with the serial of the next could lock the true host out after a wipe.
func TestAPermitOutranksOneThatTheRecordNeverShowed(t *testing.T) {
	inv, web := New(nil, nil), fleet.VM{Spec: fleet.Spec{Name: "web"}}
	inv.apply(ledger.Update{Reset: true, Incarnation: firstIncarnation})
	inv.History.NoteRecovery(recovery.State{Incarnation: firstIncarnation, ReservedBefore: 100, Permitted: []recovery.Permitted{{VM: "web", To: "b", Serial: 200}}})
	if above := inv.Permits.AboveForgottenPermits(web).Permit.Serial; above < 200 {
		t.Errorf("the next permit need only exceed %d, though an earlier leader has issued 200", above)
	}
}
