package cli

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// A request to boot the VM reaches its host just after each request to stop it.
func TestNoLateBootOutlastsADeletion(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	var boot func()
	boot = func() {
		r.onStop.Store("web", boot)
		_, _ = listAgent{rig: r, host: "r0h0"}.Start(t.Context(), connect.NewRequest(&agentv1.StartRequest{Vm: "web"}))
	}
	r.onStop.Store("web", boot)
	r.expect(0, "vm delete web")
	r.wantNoCopies("r0h0")
}
