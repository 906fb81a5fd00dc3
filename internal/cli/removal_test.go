package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 671.
func TestAHostThatHoldsACopyIsNotRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.hold("r0h0", "db", runningCopy(r.record("db")))
	r.expect(3, "host remove r0h0", "a copy of db runs on r0h0")

	left := runningCopy(r.record("db"))
	left.Gate, left.Sequence = string(fleet.Released), left.Sequence-1
	r.hold("r0h0", "db", left)
	r.expect(0, "host remove r0h0")
}

func TestAHostThatIsDeclaredDownIsNotRemovedWhileItSaysThatItRunsAVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.setDead("r0h0", true)
	r.await("r0h0 is declared down", func() bool { return r.run("host down r0h0").code == 0 })
	r.hold("r0h0", "db", runningCopy(r.record("db")))
	r.setDead("r0h0", false)
	r.expect(3, "host remove r0h0", "a copy of db runs on r0h0")
	r.hold("r0h0", "db", nil)
	r.expect(0, "host remove r0h0")
}
