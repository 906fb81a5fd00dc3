package diskmove

import (
	"context"
	"errors"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Terms are what a job asks of Reassign.
type Terms struct {
	DryRun bool // only fail as the reassignment would

	Turns   Turns             // of the copy of local disks, if there is to be one
	Copying func(fleet.Bytes) // unless it is nil, is called as that copy begins
	Urgent  bool              // the VM is being restarted, so other work on its disks is interrupted
}

// Turns are the turns of one copy. Leave must be called once the copy has ended or failed.
type Turns interface {
	// Await waits for the next turn, and returns the copy's rate. The context ends with the
	// turn, and its cause is ErrYield if the copy is to go on in a later turn.
	Await(ctx context.Context) (turn context.Context, rate fleet.Rate, err error)
	Leave()
}

// ErrYield ends a turn because the copy's cap has changed, or a restart needs its hosts.
var ErrYield = errors.New("the copy has given up its turn")
