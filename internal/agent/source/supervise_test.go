package source

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/limits"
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

func TestOnlyAHotPassThatStandsStillIsGivenUp(t *testing.T) {
	for _, test := range []struct {
		name      string
		inHotPass bool
		advance   func(*Progress)
		givenUp   bool
	}{
		{"nothing is taken", true, func(*Progress) {}, true},
		{"a page is sent now and then", true, func(p *Progress) { p.Sent++ }, false},
		{"the passes have nothing to send", true, func(p *Progress) { p.Round++ }, false},
		{"the move waits for its turn", false, func(*Progress) {}, false},
	} {
		var w stallWatch
		var err error
		now := Progress{Grant: control.Grant{Mode: control.Finish}}
		for i := 0; err == nil && i < int(3*limits.StalledPass/superviseEvery); i++ {
			if i%50 == 0 {
				test.advance(&now)
			}
			err = w.check(now, test.inHotPass)
		}
		if err != nil != test.givenUp {
			t.Errorf("%s: the watch gave %v", test.name, err)
		}
	}
}
