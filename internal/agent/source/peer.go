package source

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A peer is a move's destination, as its source reaches it.
type peer struct {
	host  Config
	to    fleet.Host // in a move that was adopted, only its name, and its address unless an older agent let go
	hello stream.Hello
	link  *stream.Link // the latest; nil before the first call

	lookedUp atomic.Pointer[fleet.Host] // see lookUp

	format format.Format // that both hosts know
	reused bool          // the destination's copy holds what an earlier move had sent

	countsFramesOn *stream.Link // nil unless the destination has promised the figures of its port
	triesChannels  bool         // either host has cores to keep the channels off
}

// call opens a new link to the destination, without waiting for it to connect.
func (p *peer) call(ctx context.Context, purpose stream.Purpose) *stream.Link {
	hello := p.hello
	hello.Purpose = purpose
	if purpose != stream.Offer {
		hello.Keys = keyed.Keys{}
	}
	p.link = stream.NewLink(ctx, func(ctx context.Context) (*stream.Conn, error) {
		to, err := p.resolve(ctx, p.to.Name)
		if err != nil {
			return nil, err
		}
		return p.host.Dial(ctx, to, hello)
	})
	return p.link
}

// lookUp asks the store where the destination of an adopted move is now, until it has an answer or ctx ends.
func (p *peer) lookUp(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, localvm.StoreTimeout) {
		if to, err := p.host.FindHost(ctx, p.to.Name); err == nil {
			p.lookedUp.Store(&to)
			return
		}
	}
}

// resolve returns a host's record, and asks the store only if it must.
func (p *peer) resolve(ctx context.Context, name string) (fleet.Host, error) {
	if to := p.lookedUp.Load(); to != nil && to.Name == name {
		return *to, nil
	}
	if p.to.Name == name && p.to.Addr.IsValid() {
		return p.to, nil
	}
	return p.host.FindHost(ctx, name)
}

// awaitStaged waits for the destination's answer to the offer. A link that breaks
// must end ctx, whose cause is then the error.
func (p *peer) awaitStaged(ctx context.Context) error {
	select {
	case answer, ok := <-p.link.In:
		if ok && answer.Ready {
			p.reused, p.format = answer.Reused, p.hello.Format.Common(answer.Format)
			p.triesChannels = answer.SparesCores != nil && (*answer.SparesCores || stream.SparesCores())
			if answer.CountsFrames {
				p.countsFramesOn = p.link
			}
			return nil
		}
		if ok {
			return fleet.IncompatibleIf(answer.Incompatible, refusal{answer.Reason})
		}
		<-ctx.Done()
	case <-time.After(limits.Stage):
		return fmt.Errorf("%s has not staged a copy in %v", p.to.Name, limits.Stage)
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// dialPageConns opens the connections that carry pages. They close when ctx ends.
func (p *peer) dialPageConns(ctx context.Context, count int) ([]*stream.Conn, error) {
	conns := make([]*stream.Conn, count)
	var dialing errgroup.Group
	for i := range conns {
		dialing.Go(func() (err error) {
			conns[i], err = p.dialPageConn(ctx)
			if err == nil {
				context.AfterFunc(ctx, func() { conns[i].Close() })
			}
			return err
		})
	}
	return conns, dialing.Wait()
}

// dialPageConn prefers a connection whose packets arrive on no guest's core, on either host.
func (p *peer) dialPageConn(ctx context.Context) (*stream.Conn, error) {
	hello := stream.Hello{Purpose: stream.Channel, VM: p.hello.VM, Move: p.hello.Move, Format: p.format}
	for trials := 0; ; trials++ {
		hello.OnTrial = p.triesChannels && trials < maxChannelTrials
		if conn, err := p.host.Dial(ctx, p.to, hello); !errors.Is(err, stream.ErrOnGuestsCore) {
			return conn, err
		}
	}
}

// withdraw is hangUp, but has the destination free the VM's memory too.
func (p *peer) withdraw() {
	if p.link != nil {
		p.link.Send(stream.Message{Withdrawn: true})
		time.AfterFunc(withdrawalTimeout, p.link.Close) // the destination hangs up as soon as it hears
		p.link = nil
	}
}

// hangUp has a destination that is still receiving discard its copy, and keep only its memory.
func (p *peer) hangUp() {
	if p.link != nil {
		p.link.Close()
	}
}
