package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// accept takes connections from the sources of moves.
func (a *agent) accept(listener net.Listener) error {
	context.AfterFunc(a.ctx, func() { listener.Close() })
	for a.ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			time.Sleep(retryEvery) // out of descriptors, or stopping
			continue
		}
		go a.greet(socket)
	}
	return nil
}

func (a *agent) greet(socket net.Conn) {
	conn, from, hello, err := stream.Accept(socket, a.id)
	if err != nil {
		a.log.Warn("bad connection", "error", err)
		return
	}
	defer conn.Close()
	if hello.Purpose == stream.Lane {
		if arrival := a.arrivalOf(hello, from); arrival != nil {
			arrival.carry(conn)
		}
		return
	}

	link := stream.NewLink(a.ctx, func(context.Context) (*stream.Conn, error) { return conn, nil })
	if hello.Purpose == stream.Offer {
		if arrival, err := a.stage(link.Broken(), conn.Peer(), hello, from); err != nil {
			link.Send(stream.Message{Reason: err.Error()})
		} else {
			defer arrival.hangUp()
			link.Send(stream.Message{Ready: true})
		}
	}
	for m := range link.In {
		if arrival := a.arrivalOf(hello, from); arrival == nil || !arrival.hear(m, link) {
			link.Send(stream.Message{Word: a.answer(hello)})
		}
	}
}

// arrivalOf finds the arrival of a move, for its source only.
func (a *agent) arrivalOf(hello stream.Hello, from string) *arrival {
	if r := a.roster.find(hello.VM); r != nil && r.arrival != nil && r.arrival.move.ID == hello.Move && r.arrival.move.From == from {
		return r.arrival
	}
	return nil
}

// answer speaks of a move that has no staged copy here.
func (a *agent) answer(hello stream.Hello) handover.Word {
	ran := false
	if r := a.roster.find(hello.VM); r != nil {
		now := r.state()
		ran = now.gate == fleet.Running && now.label.Move.ID == hello.Move
	}
	return handover.Answer(ran, a.discarded.find(hello.Move))
}

// stage makes an empty copy for a move, if the ledger names it.
func (a *agent) stage(ctx context.Context, source netip.Addr, hello stream.Hello, from string) (*arrival, error) {
	opened, err := a.read(ctx, hello.VM)
	for errors.Is(err, errStore) && ctx.Err() == nil {
		time.Sleep(retryEvery) // the source gives up when its deadline is near
		opened, err = a.read(ctx, hello.VM)
	}
	spec := opened.VM.Spec
	switch {
	case err != nil:
		return nil, err
	case !handover.Names(opened, fleet.Move{ID: hello.Move, From: from, To: a.host.Name}) || a.discarded.find(hello.Move):
		return nil, fmt.Errorf("the ledger has no open move of %s from %s to %s", hello.VM, from, a.host.Name)
	case spec.Hypervisor == fleet.External || hello.Lanes < 1 || hello.Lanes > pages.MaxLanes:
		return nil, fmt.Errorf("%s cannot take a %s VM over %d lanes", a.host.Name, spec.Hypervisor, hello.Lanes)
	}

	if err := a.reserve(ctx, spec, true); err != nil {
		return nil, err
	}
	destination := handover.NewDestination(opened)
	r, err := a.launch(ctx, spec, fleet.Staged, label{Label: destination.Label()})
	if err != nil {
		return nil, fmt.Errorf("%s cannot run it: %w", a.host.Name, err)
	}
	r.arrival = r.newArrival(destination)
	r.arrival.pages = pages.NewReceiver(r.vm.Memory(), hello.Lanes)
	r.arrival.pages.Passed = expectPause
	// Packets that the source redirects must have somewhere to wait until the resume.
	err = errors.Join(r.vm.Memory().Clear(), r.port.Expect(source), a.takeIn(r))
	if err != nil {
		r.arrival.hangUp()
	}
	return r.arrival, err
}
