package destination

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/connections"
)

// serveBeside takes one of the connections that outlast a domain's move, until the switches have learned its new place.
func (m *move) serveBeside(conn *stream.Conn, purpose stream.Purpose) {
	kept := m.vm.Domain()
	if _, again := m.servedBeside.Swap(purpose, true); again || kept == nil || m.transfer == nil {
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-m.vm.Gone():
		case <-m.vm.Removed():
		case <-ctx.Done():
		}
	}()
	serve := m.takeFrames
	if purpose == stream.Connections {
		serve = m.takeConnections
	}
	if err := serve(ctx, kept, conn); err != nil {
		m.log.Warn("the domain may lose packets", "lacking", purpose, "error", err)
	}
}

// takeFrames takes those that reach the old ports, on the operator's own network.
func (m *move) takeFrames(ctx context.Context, kept *domain.Copy, conn *stream.Conn) error {
	ports, err := kept.OwnPorts(ctx)
	if err != nil {
		return err
	}
	given, err := m.ports.Serve(ctx, conn, ports, kept.HypervisorPid())
	if given > 0 {
		m.log.Info("the redirect of the domain's ports has ended", "frames", given)
	}
	return err
}

func (m *move) takeConnections(ctx context.Context, kept *domain.Copy, conn *stream.Conn) error {
	go m.ports.Limit(ctx, func() { conn.Close() })
	guest, guestErr := kept.StatefulAddresses(ctx)
	guarded, guardedErr := kept.GuardedAddresses(ctx)
	if err := errors.Join(guestErr, guardedErr); err != nil {
		return err
	}
	if slices.Contains(guarded, netip.PrefixFrom(netip.IPv4Unspecified(), 0)) {
		m.log.Warn("the domain's connections cannot follow it, because another domain here has a stateful filter that does not know its address")
	}
	return connections.Receive(conn, connections.Rules{Guest: guest, Guarded: guarded, HasArrived: m.ports.IsCommitted})
}

// steerRedirect comes before each of the handover's actions.
func (m *move) steerRedirect(action handover.Action) {
	switch action := action.(type) {
	case handover.Reopen:
		m.ports.NoteCalledOff()
	case handover.Tell:
		switch action.Word {
		case handover.Transferred:
			m.ports.NoteLoaded()
		case handover.Committed:
			m.ports.NoteCommitted()
		case handover.Resumed:
			m.ports.NoteResumed()
		}
	}
}
