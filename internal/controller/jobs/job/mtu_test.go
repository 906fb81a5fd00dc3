package job

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 816.
func TestAPreparedCopyIsOfNoUseWhereTheVMsOwnFramesDoNotFit(t *testing.T) {
	for link, want := range map[int]bool{0: false, 1500: true, 8000: true, 9000: false} {
		s := newStory(&ferryv1.Order{Drain: "r0"})
		s.task.VM.NIC = fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, Network: fleet.Network{}.OrDefault()}
		s.task.VM.NIC.Network.MTU = 9000 - fleet.TunnelOverhead
		s.task.Incompatible, s.hosts["r1h0"].LinkMTU = map[string]string{"r1h0": "refused"}, link
		if got := s.task.wouldBeCutOffOn("r1h0", s.view()); got != want {
			t.Errorf("with a link's MTU of %d, the VM counts as cut off: %v", link, got)
		}
	}
}
