package source

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file has what the two ways of sending a domain share: see relayer.go and streamer.go.

// newDomainTransfer returns a relayer, with which Ferry carries the pages. If the destination or
// the domain does not allow that, it returns a streamer, with which QEMU copies them.
func (m *Outbound) newDomainTransfer(channels []*stream.Conn) (transfer, error) {
	if err := m.files.follow(); err != nil {
		return nil, err
	}
	if !m.peer.format.Has(format.Relay) {
		m.log.Warn("the domain's memory will not be verified", "reason", "the agent of "+m.move.To+" is too old")
		return m.newStreamer(channels)
	}
	memory, err := m.vm.Domain().OpenMemory(m.copying)
	if errors.Is(err, libvirt.ErrOpaqueMemory) {
		m.log.Warn("the domain's memory will not be verified", "reason", err)
		if _, err := m.askDestination(channels[0], stream.Layout{}); err != nil {
			return nil, err
		}
		return m.newStreamer(channels)
	}
	if err != nil {
		return nil, err
	}
	r, err := m.newRelayer(memory, channels[0])
	if err != nil {
		memory.Close()
		return nil, err
	}
	return r, nil
}

// askDestination sends a greeting on a domain's first channel, and returns the cookie in the answer.
func (m *Outbound) askDestination(channel pipe.Channel, greeting any) (cookie []byte, err error) {
	var answer stream.Acceptance
	if err := pipe.Greet(channel, greeting); err != nil {
		return nil, lostDestination(m.move.To, err)
	}
	if err := pipe.ReadGreeting(channel, &answer); err != nil {
		return nil, lostDestination(m.move.To, err)
	}
	if answer.Refusal != "" {
		refused := refusal{fmt.Sprintf("%s cannot run %s: %s", m.move.To, m.spec.Name, answer.Refusal)}
		return nil, destinationError{fleet.IncompatibleIf(answer.Incompatible, refused)}
	}
	return answer.Cookie, nil
}

// A migration is one job of the source's libvirt, in which QEMU sends the guest once.
type migration struct {
	*domain.Sending
	offer  libvirt.Offer
	limits domain.Limits

	// abandon aborts the migration. Giving up the move aborts it too, unless outlastMove has been
	// called.
	abandon     context.CancelFunc
	outlastMove func() bool
}

// beginMigration opens libvirt's migration job, which keeps the operator from changing the domain.
func (m *Outbound) beginMigration(layout domain.Layout) (_ *migration, err error) {
	ctx, abandon := context.WithCancel(m.ctx)
	g := &migration{abandon: abandon, outlastMove: context.AfterFunc(m.copying, abandon)}
	g.limits.Watchdog = precopy.Watchdog(m.progress.grant().PolicyFor(m.spec.Policy))
	g.limits.HoldsSeal = m.files != nil
	if g.Sending, g.offer, err = m.vm.Domain().Send(ctx, g.limits, layout); err != nil {
		abandon()
		return nil, err
	}
	if g.offer.Origin.Stopped != "" {
		m.waiveSilence()
	}
	if err = m.expectMigration(g); err == nil {
		err = m.vm.Domain().ExpectLeave(ctx, m.move, g.offer)
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

// offerDomain has the destination start a QEMU, and returns the cookie of the destination's
// libvirt. A refusal counts as an incompatibility only if the source's QEMU still answers
// afterwards, because the destination looks for that QEMU's locks.
func (m *Outbound) offerDomain(channel pipe.Channel, g *migration) (cookie []byte, err error) {
	cookie, err = m.askDestination(channel, g.offer)
	if fleet.IsIncompatible(err) {
		if gone := g.CheckQEMUAnswers(); gone != nil {
			return nil, fmt.Errorf("the QEMU of %s has ended, or does not answer: %w", m.spec.Name, gone)
		}
	}
	if err != nil {
		return nil, err
	}
	return cookie, m.offerRedirect()
}

func (g *migration) setLimits(limits domain.Limits) {
	if limits != g.limits {
		g.limits = limits
		g.SetLimits(limits)
	}
}

func (g *migration) close() {
	g.abandon()
	g.Close()
}

// endLastPass checks that a pause can be handed over. err is the result of sending the pause's
// pages. If the pause cannot be handed over, endLastPass resumes the guest and fails.
func (m *Outbound) endLastPass(g *migration, pausedAt time.Time, err error) error {
	m.stats.Pause.Pages = time.Since(pausedAt)
	if now, _ := m.progress.read(); err == nil && !now.trustsDestination(pausedAt) {
		err = errTrustLapsed
	}
	if err == nil && !g.outlastMove() {
		err = context.Cause(m.copying)
	}
	if err != nil {
		resumed := m.vm.CallOffPause()
		m.noteCalledOff(pausedAt)
		m.log.Warn("the pause is called off", "after", time.Since(pausedAt), "error", errors.Join(err, resumed))
	}
	return err
}

// askForLoadFailure returns why the destination's QEMU has ended, if it has. To the source, that
// looks like a broken connection or a late pause.
func (m *Outbound) askForLoadFailure() error {
	if cause := context.Cause(m.copying); cause != nil && !errors.As(cause, new(*pages.PeerError)) {
		return nil
	}
	m.peer.link.Send(stream.Message{LoadFailure: true})
	for timeout := time.After(loadFailureTimeout); ; {
		select {
		case answer, open := <-m.peer.link.In:
			if open && !answer.LoadFailure {
				continue
			}
			if answer.Reason != "" {
				return destinationError{fleet.IncompatibleIf(answer.Incompatible, takenBack{m.move.To, answer.Reason})}
			}
		case <-timeout:
		}
		return nil
	}
}
