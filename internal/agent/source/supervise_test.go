package source

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

func TestOnlyAColdPassIsGivenUpForSendingNothing(t *testing.T) {
	grant := control.Grant{
		Mode: control.Finish, Rate: fleet.Gbit, Path: fleet.Gbit, Deadline: time.Now().Add(time.Hour),
		Profile: precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB},
	}
	for stage := control.Staging; stage < control.Ended; stage++ {
		var watch deadlineWatch
		var err error
		for i := 0; i < 1000 && err == nil; i++ {
			err = watch.check(Progress{Stage: stage, Grant: grant, Sent: fleet.GiB / 2, goal: fleet.GiB}, fleet.DefaultPolicy)
		}
		if cold := stage == control.Copying || stage == control.CatchingUp; (err != nil) != cold {
			t.Errorf("a move that sends nothing while it is %v gets the error %v", stage, err)
		}
	}
}
