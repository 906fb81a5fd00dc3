package source

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// mayPause reports whether the latest grant allows the pause that the passes have been made for.
func (c *copier) mayPause() bool {
	now, _ := c.progress.read()
	grant := now.Grant
	return grant.MayFinish() && grant.HasTurn(time.Now()) && now.trustsDestination(time.Now()) && grant.PolicyFor(c.spec.Policy) == c.planned
}

// restUntilTurn follows a pass after which the VM could have been paused. It returns when the
// move's turn has come, or it is time for another pass.
func (c *copier) restUntilTurn() {
	c.awaitTurn(c.rule.HeldBack())
}

// getsTurnWithin waits up to patience for the move's turn, and reports whether the pause may begin.
// A turn is given only to a move that is ready, so waiting saves repeating a long pass.
func (c *copier) getsTurnWithin(patience time.Duration) bool {
	for end := time.Now().Add(patience); time.Now().Before(end) && wait.For(c.ctx, time.Millisecond); {
		if c.awaitTurn(time.Until(end)); c.mayPause() {
			c.expectPause()
			return true
		}
	}
	return false
}

// timeToPause is how soon the pause must begin, since none may outlast the deadline.
func (c *copier) timeToPause() time.Duration { return timeToPause(c.progress.grant(), c.planned) }

func timeToPause(grant control.Grant, policy fleet.Policy) time.Duration {
	return time.Until(grant.Deadline.Add(-precopy.Closing(grant.Profile, policy)))
}

// awaitTurn reports the move as ready, and waits for no longer than rest.
func (c *copier) awaitTurn(rest time.Duration) {
	c.progress.enter(control.Ready)
	if turn := c.progress.grant().Turn; turn != nil && turn.Opens.After(time.Now()) {
		rest = min(rest, time.Until(turn.Opens))
	}
	ctx, stop := c.progress.while(c.ctx, func(p Progress) bool { return p.Grant.MayFinish() && !p.Grant.HasTurn(time.Now()) })
	defer stop()
	wait.For(ctx, rest)
}
