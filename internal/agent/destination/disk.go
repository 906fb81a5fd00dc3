package destination

import (
	"errors"

	"github.com/tallowmere/ferry/internal/move/stream"
)

// checkDisk answers a source that asks whether its move's staged copy has the VM's own disk,
// in working order. The move is nil if there is no such copy.
func (m *move) checkDisk(asked stream.DiskCheck, link *stream.Link) {
	err := errors.New("the staged copy is gone")
	if m != nil && m.vm.Keeper() != nil {
		err = m.vm.Keeper().VerifyDisk(link.Broken(), asked.Identity, min(asked.Lease, maxDiskLease))
	}
	answer := stream.Message{Disk: new(stream.DiskCheck)}
	if err != nil {
		answer.Reason = err.Error()
	}
	link.Send(answer)
}
