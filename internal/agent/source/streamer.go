package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// A streamer is a transfer of QEMU's engine. QEMU copies the memory and pauses the guest. The streamer
// carries QEMU's stream, and steers the pause by the downtime that it allows.
//
// QEMU pauses a guest that writes next to nothing even while it is allowed no downtime, and so
// perhaps outside the move's turn. It sends a guest only once, so a pause that runs late ends the move.
type streamer struct {
	*Outbound
	sending    *domain.Sending
	cookie     []byte // from the destination's libvirt
	qemu       net.Conn
	sender     *pipe.Sender
	supervisor *supervisor

	// abandon aborts QEMU's migration. Giving the move up does that too, until the last page is sent.
	abandon     context.CancelFunc
	outlastMove func() bool

	limits    domain.Limits
	passBegan time.Time
	lastTook  time.Duration // of the latest pass that has ended
	first     domain.News   // that ended the first pass
	late      error         // why the only pause came to nothing
}

func (m *Outbound) newStreamer(channels []*stream.Conn) (transfer, error) {
	s := &streamer{Outbound: m, sender: &pipe.Sender{Channel: channels[0], Budget: m.host.Compression}}
	s.supervisor = m.supervise(s.sender, channels)
	if err := s.awaitRate(); err != nil {
		return nil, err
	}
	ctx, abandon := context.WithCancel(m.ctx)
	s.abandon = abandon
	s.outlastMove = context.AfterFunc(m.copying, abandon)
	if err := s.negotiate(ctx); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// awaitRate comes before libvirt's job, which keeps the operator from changing the domain.
func (s *streamer) awaitRate() error {
	began := time.Now()
	defer func() { s.stats.Waited += time.Since(began) }()
	mayCopy := func(p Progress) bool { return p.Grant.Rate > 0 && !p.preparing() }
	if now, _ := s.progress.read(); !mayCopy(now) {
		s.progress.enter(control.Staged)
	}
	return s.progress.await(s.copying, mayCopy)
}

// negotiate has the destination start a QEMU like the source's.
func (s *streamer) negotiate(ctx context.Context) error {
	s.limits = domain.Limits{Watchdog: precopy.Watchdog(s.progress.grant().PolicyFor(s.spec.Policy))}
	sending, offer, err := s.vm.Domain().Send(ctx, s.limits)
	if err != nil {
		return err
	}
	s.sending = sending
	var answer stream.Acceptance
	if err := pipe.Greet(s.sender.Channel, offer); err != nil {
		return lostDestination(s.move.To, err)
	}
	if err := pipe.ReadGreeting(s.sender.Channel, &answer); err != nil {
		return lostDestination(s.move.To, err)
	}
	if answer.Refusal != "" {
		refused := refusal{fmt.Sprintf("%s cannot run %s: %s", s.move.To, s.spec.Name, answer.Refusal)}
		return destinationError{fleet.IncompatibleIf(answer.Incompatible, refused)}
	}
	s.cookie = answer.Cookie
	return nil
}

func (s *streamer) close() {
	s.abandon()
	if s.sending != nil {
		s.sending.Close()
	}
	if s.qemu != nil {
		s.qemu.Close()
	}
}

func (s *streamer) copyColdPages() (err error) {
	s.supervisor.tune(stream.Bulk)
	s.supervisor.applyGrant()
	s.progress.enter(control.Copying)
	s.passBegan = time.Now()
	if s.qemu, err = s.sending.Start(s.cookie, s.supervisor.awaitsStorage.Store); err != nil {
		return err
	}
	s.reached(trace.Event{Phase: trace.Copying})
	go func() {
		if err := s.sender.Run(s.copying, s.qemu); err != nil {
			s.giveUp(lostDestination(s.move.To, brokenChannel{err}))
		}
	}()
	s.first, err = s.sending.Next()
	return s.explain(err)
}

func (s *streamer) convergeAndPause() (lastPass, error) {
	if s.late != nil {
		return lastPass{}, s.late
	}
	s.reached(trace.Event{Phase: trace.Converging})
	s.sender.BeforeNextFrame(func() { s.supervisor.tune(stream.Hot) })
	grant := s.progress.grant()
	rule := precopy.NewDowntimeRule(cmp.Or(grant.Profile.Devices, s.vm.Allowance().Devices), grant.Path.Time(s.spec.Memory))
	rule.Follow(precopy.Estimate(grant.Profile, fleet.Policy{MaxSilence: grant.PolicyFor(s.spec.Policy).MaxSilence}, grant.Path*precopy.Goodput))
	news := s.first
	for news.PausedAt.IsZero() {
		if err := s.steer(rule, s.endPass()); err != nil {
			return lastPass{}, err
		}
		var err error
		if news, err = s.sending.Next(); err != nil {
			return lastPass{}, s.explain(err)
		}
	}
	return s.followPause(news.PausedAt)
}

// endPass returns how long the pass took.
func (s *streamer) endPass() time.Duration {
	sent := s.sender.Sent()
	round := trace.Round{Sent: sent - s.stats.Sent, Took: time.Since(s.passBegan)}
	s.passBegan = time.Now()
	s.stats.Sent = sent
	s.lastTook = round.Took
	s.progress.noteRound(&s.stats, round)
	return round.Took
}

// steer tells QEMU, after a pass, what downtime it may now plan for.
func (s *streamer) steer(rule *precopy.DowntimeRule, took time.Duration) error {
	now, _ := s.progress.read()
	grant := now.Grant
	policy := grant.PolicyFor(s.spec.Policy)
	limits := domain.Limits{Watchdog: precopy.Watchdog(policy)}
	stage := control.Copied
	if grant.MayFinish() {
		downtime, err := rule.After(took, policy)
		if err != nil {
			return err
		}
		stage = control.Converging
		if downtime > 0 && grant.HasTurn(time.Now()) && now.trustsDestination(time.Now()) {
			limits.Downtime = downtime
		} else if downtime > 0 {
			stage = control.Ready
			rule.HeldBack()
		}
	}
	s.progress.enter(stage)
	if limits != s.limits {
		s.limits = limits
		s.sending.SetLimits(limits)
	}
	return nil
}

// followPause returns when QEMU has sent all of the guest that it has paused.
func (s *streamer) followPause(pausedAt time.Time) (lastPass, error) {
	s.sender.Hurry()
	pausedAt = time.Now().Add(-max(time.Since(pausedAt), 0)) // on the monotonic clock
	before := s.sender.Sent()
	policy := s.progress.grant().PolicyFor(s.spec.Policy)
	s.stats.Pauses++
	s.reached(trace.Event{Phase: trace.Paused})

	var news domain.News
	var err error
	for !news.Sent && err == nil {
		news, err = s.sending.Next()
	}
	s.stats.Sent = s.sender.Sent()
	s.stats.Wire = s.sender.Wire()
	s.stats.Pause = trace.Pause{Pages: min(time.Since(pausedAt), s.limits.Watchdog), Sent: s.stats.Sent - before}
	if now, _ := s.progress.read(); err == nil && !now.trustsDestination(pausedAt) { // QEMU chooses the moment
		err = errTrustLapsed
	}
	if err == nil && !s.outlastMove() {
		err = context.Cause(s.copying)
	}
	if err != nil {
		resumed := s.vm.CallOffPause()
		s.stats.NoteCalledOff(s.stats.Pause.Pages)
		s.log.Warn("the pause is called off", "after", time.Since(pausedAt), "error", errors.Join(err, resumed))
		return lastPass{}, s.explain(err)
	}
	return lastPass{pausedAt: pausedAt, policy: policy, took: min(s.lastTook, s.limits.Downtime), paused: stream.Message{Due: pausedAt.Add(precopy.Overdue(policy))}}, nil
}

func (s *streamer) restAfterLatePause() { s.late = s.explainLatePause(keeper.ErrNotPaused) }

// explain gives the cause of a failure of QEMU's migration, where that is known.
func (s *streamer) explain(err error) error {
	if err == nil {
		return nil
	}
	if failure := s.askForLoadFailure(); failure != nil {
		return failure
	}
	return s.explainLatePause(err)
}

// askForLoadFailure returns why the destination's QEMU has ended, if it has. To the source, that
// looks like a broken connection or a late pause.
func (s *streamer) askForLoadFailure() error {
	if cause := context.Cause(s.copying); cause != nil && !errors.As(cause, new(brokenChannel)) {
		return nil
	}
	s.peer.link.Send(stream.Message{LoadFailure: true})
	for timeout := time.After(loadFailureTimeout); ; {
		select {
		case answer, open := <-s.peer.link.In:
			if open && !answer.LoadFailure {
				continue
			}
			if answer.Reason != "" {
				return destinationError{fleet.IncompatibleIf(answer.Incompatible, takenBack{s.move.To, answer.Reason})}
			}
		case <-timeout:
		}
		return nil
	}
}

// loadFailureTimeout is how long a destination's libvirt has to say why its QEMU has ended. The guest
// runs meanwhile. It is a guess.
const loadFailureTimeout = 3 * time.Second

// A brokenChannel is a failure to write QEMU's stream to the destination.
type brokenChannel struct{ error }

func (s *streamer) explainLatePause(err error) error {
	if errors.Is(err, keeper.ErrNotPaused) {
		return fmt.Errorf("the pause could not hand the domain over within %v, and was called off; QEMU must send it all again", s.limits.Watchdog)
	}
	return err
}

// leaveUnchecked is all that can be done about memory that QEMU has copied: Ferry has seen none of it.
func leaveUnchecked(*Outbound, context.Context, uint64) (digest uint64, failure error) { return 0, nil }
