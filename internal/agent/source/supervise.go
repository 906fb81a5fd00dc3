package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A pacedSender is what a supervisor needs of whatever sends a VM's memory.
type pacedSender interface {
	Limit(fleet.Rate)
	Sent() fleet.Bytes
	Wire() fleet.Bytes
}

// A comparingSender can read for long without sending, as a domain's does in QEMU's first pass.
type comparingSender interface{ isComparing() bool }

// A supervisor holds a transfer of any engine to its grant.
type supervisor struct {
	ctx      context.Context // ends when the move is given up
	giveUp   context.CancelCauseFunc
	policy   fleet.Policy // the VM's own
	started  time.Time
	sender   pacedSender
	link     *stream.Link
	conns    []*stream.Conn
	progress *progress

	applying sync.Mutex // so that an older grant cannot overtake a newer one

	inHotPass     atomic.Bool // or in the last pass
	inPause       atomic.Bool // which has begun in time, so the deadline must not cut its last pass short
	awaitsStorage atomic.Bool // and so gives the path nothing to carry
}

// supervise returns a supervisor that is at work until the move is given up.
func (m *Outbound) supervise(sender pacedSender, conns []*stream.Conn) *supervisor {
	s := &supervisor{ctx: m.copying, giveUp: m.giveUp, policy: m.spec.Policy, started: m.started, sender: sender, link: m.peer.link, conns: conns, progress: &m.progress}
	m.cpu.open(sender)
	size := m.spec.Memory
	go s.run(m.vm.Gone(), func() error { return m.vm.CheckSize(size) })
	return s
}

func (s *supervisor) tune(class stream.Class) {
	for _, conn := range s.conns {
		conn.Tune(class, s.progress.grant().Path/fleet.Rate(len(s.conns)))
	}
}

// applyGrant holds the move to the rate that it has now.
func (s *supervisor) applyGrant() {
	s.applying.Lock()
	defer s.applying.Unlock()
	now, _ := s.progress.read()
	least := now.Grant.Path * leastShareOfPath
	if now.aheadOfItsTurn() {
		least = leastRateAhead
	}
	rate := max(now.Grant.Rate, least)
	s.sender.Limit(rate)
	s.fills().Limit(now.Grant.Storage)
	for _, conn := range s.conns {
		conn.SetShare(rate / fleet.Rate(len(s.conns)))
	}
}

// run goes on beside the passes. It applies new grants, measures progress, and
// gives the move up as soon as it cannot meet its deadline, or its VM has died.
func (s *supervisor) run(vmGone <-chan struct{}, checkSize func() error) {
	tick := time.NewTimer(fleet.Forever)
	defer tick.Stop()
	var (
		deadline   deadlineWatch
		stall      stallWatch
		measuredAt = time.Now()
		measured   fleet.Bytes // had crossed the path by then
		wasAhead   bool
	)
	for {
		now, changed := s.progress.read()
		if wasAhead && !now.preparing() {
			s.progress.update(s.noteAhead)
		}
		wasAhead = now.preparing()
		s.applyGrant()
		s.link.SetPatient(now.preparing() || now.aheadOfItsTurn() && now.Grant.Rate == 0) // with its turn, a move is in a hurry again
		tick.Reset(time.Until(measuredAt.Add(now.NewsEvery())))
		select {
		case <-changed:
			continue
		case <-vmGone:
			s.giveUp(errors.New("the VM has died"))
			return
		case <-s.ctx.Done():
			return
		case <-tick.C:
		}
		filled, sent, elapsed := s.fills().Saved(), s.sender.Sent(), time.Since(measuredAt)
		onDisk, latency := s.fills().Left(), s.fills().Latency()
		comparer, compares := s.sender.(comparingSender)
		s.progress.update(func(p *Progress) {
			p.AtMemory = compares && comparer.isComparing()
			p.Rate, p.Sent = max(sent-filled-measured, 0).Per(elapsed), p.ofFiles+sent
			p.Filled, p.LeftOnDisk, p.ReadLatency = filled, onDisk, latency
			if p.goal > 0 {
				p.Left = max(p.goal-p.Sent, 0)
			}
			if p.preparing() {
				s.noteAhead(p)
			}
			now = *p
		})
		measuredAt, measured = time.Now(), sent-filled
		if s.awaitsStorage.Load() || s.link.RidesOutCuts() {
			now.Grant.Rate = 0 // of which no path falls short
		}
		if err := deadline.check(now, now.Grant.PolicyFor(s.policy)); err != nil && !s.inPause.Load() {
			s.giveUp(err)
		}
		if err := cmp.Or(checkSize(), stall.check(now, s.inHotPass.Load())); err != nil {
			s.giveUp(err)
		}
	}
}

// tellWhenNearlyCopied updates the progress as soon as the first pass is nearly done, unless ctx ends first.
func (s *supervisor) tellWhenNearlyCopied(ctx context.Context) {
	for {
		now, _ := s.progress.read()
		sent := now.ofFiles + s.sender.Sent()
		left := max(now.goal-sent, 0)
		if precopy.NearlyCopied(sent, left, now.Grant.Rate) {
			s.progress.update(func(p *Progress) { p.Sent, p.Left = max(p.Sent, sent), left })
			return
		}
		if !wait.For(ctx, min(max(now.Grant.Rate.Time(left)-precopy.LeadTime, precopy.LeadTime/4), now.NewsEvery())) {
			return
		}
	}
}

func (s *supervisor) noteAhead(p *Progress) {
	p.Ahead = trace.Round{Sent: p.ofFiles + s.sender.Sent(), Took: time.Since(s.started)}
	p.wireAhead = s.sender.Wire() + s.fills().Wire()
}

func (s *supervisor) wireSinceAhead() fleet.Bytes {
	now, _ := s.progress.read()
	return s.sender.Wire() + s.fills().Wire() - now.wireAhead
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
	if (now.Stage == control.Copying || now.Stage == control.CatchingUp) && !now.AtMemory { // a hot pass may have nothing to send
		granted = now.Grant.Rate
	}
	has := time.Until(now.Grant.Deadline)
	needs := w.outlook.Needs(now.NewsEvery(), now.Sent, now.LeftOnDisk, granted, has)
	switch {
	case needs <= has:
		return nil
	case needs >= fleet.Forever:
		return fmt.Errorf("the move's path has stopped carrying its pages, and %s %v", trace.TooLate, has.Round(time.Millisecond))
	}
	return fmt.Errorf("the move needs at least %v more, and %s %v", needs.Round(time.Millisecond), trace.TooLate, has.Round(time.Millisecond))
}

// A stallWatch notices a hot pass whose pages are not being taken, although the destination's agent answers.
// The controller looks for that only in the first pass. It counts measurements, so a freeze of this host is not held against the other.
type stallWatch struct {
	sent      fleet.Bytes
	round     int
	unchanged int
}

func (w *stallWatch) check(now Progress, inHotPass bool) error {
	if !inHotPass || now.preparing() || now.Sent != w.sent || now.Round != w.round {
		*w = stallWatch{sent: now.Sent, round: now.Round}
		return nil
	}
	if w.unchanged++; w.unchanged < int(limits.StalledPass/superviseEvery) {
		return nil
	}
	return destinationError{fmt.Errorf("the destination has taken no page for %v", limits.StalledPass)}
}
