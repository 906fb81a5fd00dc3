package standin

import (
	"time"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A catchUp is a pause's wait for the guest to take its frames.
type catchUp struct{ began, looked time.Time }

// PreparePause waits until no frame waits in the port, so that the port has room for all that arrives in the
// pause, and no frame waits for a backlog as well. It gives up on a guest that has hung or is flooded.
func (d *driver) PreparePause(time.Duration) (ready bool, err error) {
	now := time.Now()
	if now.Sub(d.catchUp.looked) > longestCatchUp {
		d.catchUp.began = now
	}
	d.catchUp.looked = now
	for d.FramesWait() {
		if time.Since(now) > catchUpSlice {
			return now.Sub(d.catchUp.began) > longestCatchUp, nil
		}
		ipc.Poll(nil, writerPollInterval)
	}
	d.catchUp = catchUp{}
	return true, nil
}
