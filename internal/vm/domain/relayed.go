package domain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/relay"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is the agent's end of an attempt whose stream a relay reads.

// StartRelayed is like Start, but returns the stream for a relay to read.
func (s *Sending) StartRelayed(cookie []byte, noteHeld func(bool)) (relay.Source, error) {
	takesLeave, err := s.takesLeave()
	if err != nil {
		return relay.Source{}, err
	}
	stream, n, err := s.start(cookie, noteHeld)
	if err != nil {
		return relay.Source{}, err
	}
	go s.cutIfGuestEnds(stream.Conn.(*net.UnixConn))
	return relay.Source{
		Stream: stream, SetBuffer: func(size int) error { return n.QEMU.setSendBuffer(s.copy.files.stream(), size) },
		TakesLeave: takesLeave, NeedsLeave: takesLeave && libvirt.OffersSwitchoverAck(cookie) && s.stopped == "",
		NoteOwnStop: s.noteOwnStop, Stopped: string(s.stopped),
	}, nil
}

// takesLeave reports whether the source's QEMU may be sent switchover-ack.
func (s *Sending) takesLeave() (bool, error) {
	if !libvirt.OffersSwitchoverAck(s.cookie) {
		return false, nil
	}
	ctx, hangUp := context.WithTimeout(s.copying, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := s.copy.config.Daemon.Dial(ctx)
	if err != nil {
		return false, err
	}
	refuses, err := daemon.RefusesSwitchoverAck(s.copy.handle())
	return !refuses, err
}

// AwaitFitToPause returns once the keeper and libvirt have both answered, and the guest is as it was offered.
// Ending a pause needs both the keeper and libvirt, and libvirt never notices the pause of a guest
// that has powered off.
func (s *Sending) AwaitFitToPause() error {
	ctx, cancel := context.WithTimeout(s.copying, libvirt.CallTimeout)
	defer cancel()
	for {
		_, _, unfit := s.copy.State()
		if state, err := s.runState(ctx); err != nil {
			unfit = err
		} else if state != cmp.Or(s.stopped, libvirt.GuestRuns) {
			unfit = fmt.Errorf("QEMU says that the guest of %s is %s", s.copy.spec.Name, state)
		}
		if unfit == nil {
			return s.copy.checkNotFrozen(s.copying, false)
		}
		if !wait.For(ctx, redialInterval) { // a keeper that hears of a stop ends the attempt, and says why
			return unfit
		}
	}
}

// CheckQEMUAnswers fails unless the domain still has the QEMU that it was offered with.
func (s *Sending) CheckQEMUAnswers() error {
	ctx, cancel := context.WithTimeout(s.copying, libvirt.CallTimeout)
	defer cancel()
	if _, err := s.runState(ctx); err != nil {
		return err
	}
	_, _, err := s.copy.State() // or another QEMU has answered
	return err
}

func (s *Sending) runState(ctx context.Context) (libvirt.RunState, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	daemon, err := s.copy.config.Daemon.Dial(ctx)
	if err != nil {
		return "", err
	}
	return daemon.RunState(s.copy.handle())
}

// cutIfGuestEnds closes the stream if the guest has ended and the keeper, which may be stuck, has
// not reacted. libvirt kills a guest that it is to restart, unless the move's job ends within 30 s.
func (s *Sending) cutIfGuestEnds(stream *net.UnixConn) {
	for wait.For(s.copying, stuckTimeout) {
		if state, _ := s.runState(s.copying); state.GuestHasEnded() && wait.For(s.copying, replyTimeout) {
			_ = errors.Join(stream.CloseRead(), stream.CloseWrite()) // fails only if the stream has ended
			return
		}
	}
}

// setSendBuffer sizes that socket of the process which is connected to a path. If QEMU has closed
// its stream there is none, and what that still holds can be read.
func (p process) setSendBuffer(path string, size int) error {
	return p.eachSocket(func(socket int) error {
		peer, _ := unix.Getpeername(socket) // a listener has none
		if peer, ok := peer.(*unix.SockaddrUnix); !ok || peer.Name != path {
			return nil
		}
		return os.NewSyscallError("size the socket of QEMU's stream", unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size/2)) // the kernel doubles it
	})
}
