package boundary

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// Bug 2113.
func TestTheDisksOfAStartAreNotCutShort(t *testing.T) {
	long := strings.Repeat("<disk/>\u00a0", maxTextBytes)
	status := &agentv1.StatusResponse{StartsByHand: []*agentv1.StartByHand{{Name: long, Disks: long}}}
	makePrintable(status.ProtoReflect())
	if start := status.StartsByHand[0]; start.Disks != long || start.Name == long {
		t.Errorf("of %d bytes, the disks have kept %d and the name %d", len(long), len(start.Disks), len(start.Name))
	}
}
