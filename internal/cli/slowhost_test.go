package cli

import (
	"strings"
	"testing"
	"time"
)

func TestCommandsWaitForAHostThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.statusDelays.Store("r1h0", 1500*time.Millisecond)
	for _, command := range []string{"vm create db --at r1h0", "vm create web --at r1", "vm stop db", "vm start db --at r1"} {
		r.await("r1h0 has missed a poll", func() bool { return strings.Contains(r.expect(0, "host list"), "unreachable") })
		r.expect(0, command)
	}
	r.wantBoots("db@r1h0 web@r1h0 db@r1h0")
}
