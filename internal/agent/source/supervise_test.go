package source

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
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

// A readingSender sends nothing.
type readingSender struct{ comparing bool }

func (readingSender) Limit(fleet.Rate)    {}
func (readingSender) Sent() fleet.Bytes   { return 0 }
func (readingSender) Wire() fleet.Bytes   { return 0 }
func (s readingSender) isComparing() bool { return s.comparing }

func TestAColdPassIsNotGivenUpWhileItFindsNothingToSend(t *testing.T) {
	for _, comparing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := &supervisor{policy: fleet.DefaultPolicy, sender: readingSender{comparing}, link: new(stream.Link), progress: new(progress)}
			s.progress.now = Progress{Stage: control.Copying, goal: fleet.GiB, Grant: control.Grant{
				Mode: control.Finish, Rate: fleet.Gbit, Path: fleet.Gbit, Deadline: time.Now().Add(time.Hour),
			}}
			s.ctx, s.giveUp = context.WithCancelCause(t.Context())
			go s.run(nil, func() error { return nil })
			time.Sleep(time.Minute)
			if err := context.Cause(s.ctx); (err == nil) != comparing {
				t.Errorf("whether the sender compares is %v, and the move's error is %v", comparing, err)
			}
		})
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
