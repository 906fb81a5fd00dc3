package source

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// errLoadBegun ends an attempt. The next starts another QEMU, from the memory that this one leaves as a spare.
var errLoadBegun = errors.New("the pause ran late and was called off, after the destination had begun to load the devices")

// sendDevices follows the last page. It passes the device state on while QEMU saves that, so that
// the destination loads it meanwhile, and returns the message with the rest.
//
// A QEMU takes device state only once. So none goes ahead in a pause that is likely to run late.
func (r *relayer) sendDevices(pausedAt time.Time) (stream.Message, error) {
	q := r.qemu
	paused := stream.Message{Passes: r.pages.Passes(), Digest: r.pages.Digest(), Streamed: r.pipe.Sent()}
	goesAhead := r.peer.format.Has(format.DevicesAhead) && time.Since(pausedAt) < q.limits.Watchdog/2
	for parts := 0; goesAhead && parts < mostDeviceParts; parts++ {
		saved := q.DevicesSoFar(paused.DevicesAt + smallestDevicePart)
		if saved == nil {
			break
		}
		part := paused
		part.DevicesAhead, part.Devices = true, saved[paused.DevicesAt:]
		r.peer.link.Send(part)
		paused.DevicesAt = len(saved)
	}
	devices, err := q.Devices()
	if err == nil {
		paused.Devices = devices[paused.DevicesAt:]
	}
	return paused, err
}
