package source

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// A streamer is a transfer of a domain that a relayer cannot send. QEMU copies the memory and pauses the
// guest. The streamer carries QEMU's stream, and steers the pause by the downtime that it allows.
//
// QEMU pauses a guest that writes next to nothing even while it is allowed no downtime, and so
// perhaps outside the move's turn. It sends a guest only once, so a pause that runs late ends the move.
type streamer struct {
	*Outbound
	sending    *migration
	cookie     []byte // from the destination's libvirt
	qemu       net.Conn
	sender     *pipe.Sender
	supervisor *supervisor

	passBegan time.Time
	lastTook  time.Duration // of the latest pass that has ended
	first     domain.News   // that ended the first pass
	late      error         // why the only pause came to nothing
}

func (m *Outbound) newStreamer(channels []*stream.Conn) (_ transfer, err error) {
	s := &streamer{Outbound: m, sender: &pipe.Sender{Channel: channels[0], Format: channels[0].Format(), Budget: m.host.Compression}}
	s.supervisor = m.supervise(s.sender, channels)
	if err := m.progress.awaitAt(m.copying, control.Staged, &m.stats, func(p Progress) bool { return p.Grant.Rate > 0 && !p.preparing() }); err != nil {
		return nil, err
	}
	if err := m.files.awaitReady(m.copying); err != nil {
		return nil, err
	}
	if s.sending, err = m.beginMigration(domain.Layout{}); err != nil {
		return nil, err
	}
	if s.cookie, err = m.offerDomain(channels[0], s.sending); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *streamer) close() {
	if s.sending.close(); s.qemu != nil {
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
	if s.sending.offer.Origin.Stopped != "" { // QEMU makes just one pass
		s.sending.setLimits(domain.Limits{Watchdog: precopy.Watchdog(s.progress.grant().PolicyFor(s.spec.Policy))})
	}
	s.reached(trace.Event{Phase: trace.Copying})
	go func() {
		if err := s.sender.Run(s.copying, s.qemu); err != nil {
			s.giveUp(lostDestination(s.move.To, &pages.PeerError{Err: err}))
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
	rule := precopy.NewDowntimeRule(cmp.Or(grant.Profile.Devices, s.vm.Allowance().Devices)+grant.Profile.Disks, grant.Path.Time(s.spec.Memory))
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
	policy.MaxSlowdown = 0
	limits := domain.Limits{Watchdog: precopy.Watchdog(policy)}
	stage := control.Copied
	if grant.MayFinish() {
		rule.Obey(policy)
		rule.SetTimeLeft(timeToPause(grant, policy))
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
	s.sending.setLimits(limits)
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
	s.stats.Pause = trace.Pause{Sent: s.stats.Sent - before}
	if err := s.endLastPass(s.sending, pausedAt, err); err != nil {
		return lastPass{}, s.explain(err)
	}
	return lastPass{pausedAt: pausedAt, policy: policy, took: min(s.lastTook, s.sending.limits.Downtime), paused: stream.Message{Due: pausedAt.Add(precopy.Overdue(policy))}}, nil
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

func (s *streamer) explainLatePause(err error) error {
	if errors.Is(err, keeper.ErrNotPaused) {
		return fmt.Errorf("the pause could not hand the domain over within %v, and was called off; QEMU must send it all again", s.sending.limits.Watchdog)
	}
	return err
}
