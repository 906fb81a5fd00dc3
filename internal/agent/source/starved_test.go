package source

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// Bug 791.
func TestAMoveWithAnHourLeftOutlastsFiveSecondsWithoutItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		now := Progress{Stage: control.Copying, goal: fleet.GiB, Grant: control.Grant{
			Mode: control.Finish, Rate: fleet.Gbit, Path: fleet.Gbit, Deadline: began.Add(time.Hour),
		}}
		var watch deadlineWatch
		for now.Sent < now.goal {
			time.Sleep(now.NewsEvery())
			if age := time.Since(began); age < time.Second || age > 6*time.Second {
				now.Sent = min(now.Sent+now.Grant.Rate.In(now.NewsEvery()), now.goal)
			}
			if err := watch.check(now, fleet.DefaultPolicy); err != nil {
				t.Fatalf("the move is given up after %v: %v", time.Since(began), err)
			}
		}
	})
}
