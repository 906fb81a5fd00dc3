package source

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/connections"
	"github.com/tallowmere/ferry/internal/vm/domain/redirect"
)

// A portRedirect sends the frames of a domain's ports on the operator's own network after the guest.
// The zero value is that of a VM which has none.
type portRedirect struct {
	sender *redirect.Sender
	domain *domain.Copy
}

// offerRedirect is for a destination that has started the domain's QEMU.
func (m *Outbound) offerRedirect() error {
	kept := m.vm.Domain()
	ports, err := kept.OwnPorts(m.copying)
	if err != nil || len(ports) == 0 {
		return err
	}
	if !m.peer.format.Has(format.Redirect) {
		m.log.Warn("the domain will lose the packets of its pause", "reason", "the agent of "+m.move.To+" is too old")
		return nil
	}
	m.ports.domain = kept
	err = m.openBeside(stream.Frames, func(conn *stream.Conn) (err error) {
		m.ports.sender, err = redirect.Offer(conn, ports, kept.HypervisorPid())
		return err
	})
	if err != nil {
		return err
	}
	if err := m.sendConnections(); err != nil && m.copying.Err() == nil {
		m.log.Warn("the domain's open connections may not pass its filter after the move", "error", err) // as with virsh
	}
	return nil
}

// sendConnections lasts as long as the redirect, since the old ports' filters admit new ones until then.
func (m *Outbound) sendConnections() error {
	addresses, err := m.ports.domain.StatefulAddresses(m.copying)
	if err != nil || len(addresses) == 0 {
		return err
	}
	return m.openBeside(stream.Connections, func(conn *stream.Conn) error {
		redirecting := m.ports.sender.Context()
		context.AfterFunc(redirecting, func() { conn.Close() })
		return connections.Send(redirecting, conn, addresses)
	})
}

// openBeside gives begin a connection that outlasts the copying.
func (m *Outbound) openBeside(purpose stream.Purpose, begin func(*stream.Conn) error) error {
	ctx, cancel := context.WithTimeout(m.copying, limits.Stage)
	defer cancel()
	conn, err := m.host.Dial(ctx, m.peer.to, stream.Hello{Purpose: purpose, VM: m.spec.Name, Move: m.move.ID})
	if err == nil {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		conn.Tune(stream.Hot, 0)
		if err = begin(conn); err != nil {
			conn.Close()
		}
	}
	if err != nil {
		return destinationError{fmt.Errorf("have the %s of %s follow it to %s: %w", purpose, m.spec.Name, m.move.To, err)}
	}
	return nil
}

func (p portRedirect) start() {
	if p.sender != nil {
		p.sender.Start(p.domain.TakeUnread)
	}
}

// recall comes before the guest runs on its source again.
func (p portRedirect) recall() {
	if p.sender != nil {
		_ = p.sender.Recall() // the guest must not wait for another try
	}
}

// finish waits until the switches have learned the guest's new place.
func (p portRedirect) finish(ctx context.Context) {
	if p.sender != nil {
		p.sender.Await(ctx)
	}
	p.close()
}

// close lets go of the TAPs, which would otherwise outlast their QEMU.
func (p portRedirect) close() {
	if p.sender != nil {
		p.sender.Close()
	}
}
