package source

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// applyGrant holds the move to the rate that it has now.
func (c *copier) applyGrant() {
	c.applying.Lock()
	defer c.applying.Unlock()
	now, _ := c.progress.read()
	least := now.Grant.Path * leastShareOfPath
	if now.aheadOfItsTurn() {
		least = leastRateAhead
	}
	rate := max(now.Grant.Rate, least)
	c.sender.Limit(rate)
	for _, conn := range c.conns {
		conn.SetShare(rate / fleet.Rate(len(c.conns)))
	}
}

// supervise runs beside the passes. It applies new grants, measures progress, and
// gives the move up as soon as it cannot meet its deadline, or its VM has died.
func (c *copier) supervise(vmGone <-chan struct{}) {
	tick := time.NewTimer(fleet.Forever)
	defer tick.Stop()
	var (
		deadline   deadlineWatch
		measuredAt = time.Now()
		measured   fleet.Bytes // had been sent by then
		wasAhead   bool
	)
	for {
		now, changed := c.progress.read()
		if wasAhead && !now.preparing() {
			c.progress.update(c.noteAhead)
		}
		wasAhead = now.preparing()
		c.applyGrant()
		c.link.SetPatient(now.preparing() || now.aheadOfItsTurn() && now.Grant.Rate == 0) // with its turn, a move is in a hurry again
		tick.Reset(time.Until(measuredAt.Add(now.NewsEvery())))
		select {
		case <-changed:
			continue
		case <-vmGone:
			c.giveUp(errors.New("the VM has died"))
			return
		case <-c.ctx.Done():
			return
		case <-tick.C:
		}
		sent, elapsed := c.sender.Sent(), time.Since(measuredAt)
		c.progress.update(func(p *Progress) {
			p.Rate, p.Sent = (sent - measured).Per(elapsed), sent
			if p.goal > 0 {
				p.Left = max(p.goal-sent, 0)
			}
			if p.preparing() {
				c.noteAhead(p)
			}
			now = *p
		})
		measuredAt, measured = time.Now(), sent
		if err := deadline.check(now, c.policy()); err != nil {
			c.giveUp(err)
		}
	}
}

func (c *copier) noteAhead(p *Progress) {
	p.Ahead = trace.Round{Sent: c.sender.Sent(), Took: time.Since(c.stats.Started)}
	p.wireAhead = c.sender.Wire()
}

func (c *copier) wireSinceAhead() fleet.Bytes {
	now, _ := c.progress.read()
	return c.sender.Wire() - now.wireAhead
}

// A deadlineWatch notices when a move can no longer end in time.
type deadlineWatch struct {
	outlook *precopy.Outlook
	goal    fleet.Bytes // that the outlook was made for
}

// check takes each new measurement of the progress. A move that copies ahead has no end
// to meet: its deadline is when it expires.
func (w *deadlineWatch) check(now Progress, policy fleet.Policy) error {
	if now.preparing() || now.Stage == control.Comparing || now.Stage >= control.Paused {
		w.outlook = nil
		return nil
	}
	if w.outlook == nil || now.goal > 0 && now.goal != w.goal {
		toSend := now.Grant.Profile
		toSend.NonZero = now.goal
		w.outlook, w.goal = precopy.NewOutlook(toSend, policy, now.Grant.Path), now.goal
	}
	var granted fleet.Rate
	if now.Stage == control.Copying || now.Stage == control.CatchingUp { // a hot pass may have nothing to send
		granted = now.Grant.Rate
	}
	needs := w.outlook.Needs(now.NewsEvery(), now.Sent, granted)
	has := time.Until(now.Grant.Deadline)
	switch {
	case needs <= has:
		return nil
	case needs >= fleet.Forever:
		return fmt.Errorf("the move's path has stopped carrying its pages, and %s %v", trace.TooLate, has.Round(time.Millisecond))
	}
	return fmt.Errorf("the move needs at least %v more, and %s %v", needs.Round(time.Millisecond), trace.TooLate, has.Round(time.Millisecond))
}
