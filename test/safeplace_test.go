package test

import (
	"strings"
	"testing"
)

// Bug 521: r0 is done early, and is back in service when the rest of the order has been drained.
func TestADrainAnswersForEveryPlaceThatItNamed(t *testing.T) {
	l := newLab(t, threeRacksInUse).up()
	l.ferry("drain", "r0", "r1", "--at", "30s", "--id", "night", "--detach")
	l.ferry("drain", "r0", "--now")
	l.ferry("undrain", "r0")
	l.expect(1, "attach night", "r0 is NOT safe to power off", "r1 is safe to power off")
}

// Bugs 526, 531 and 650: the command drains its own rack, and never reboots it.
func TestNothingCallsARackSafeThatItsRolloutWillReopen(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("rollout", "r0", "--id", "night", "--detach", "--hard-reset", "--run", `"/proc/$PPID/exe" drain $FERRY_RACK`)
	l.eventuallySays("status", "r0 waits for its hosts")
	l.eventuallySays("status", "in-rollout")
	l.expect(3, "host check r0 --wait 0", "is NOT safe")
	l.expect(3, "undrain r0", "stays closed until its hosts have rebooted")
	if events := l.ferry("events", "--json"); strings.Contains(events, `"safe"`) {
		t.Errorf("an event calls r0 safe: %s", events)
	}
	l.ferry("cordon", "r0")
	l.expect(0, "host check r0 --wait 1m", "is safe")
	l.eventuallySays("status --json", `"safe"`)
	l.ferry("lab", "power", "cycle", "r0")
	l.expect(0, "attach night", "every host has rebooted")
}
