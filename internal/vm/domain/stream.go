package domain

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/move/relay"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// A Sending is the agent's end of one attempt to send a guest. Its methods are for one goroutine,
// except SetLimits and Close.
type Sending struct {
	ctx     context.Context
	abort   context.CancelCauseFunc
	copy    *Copy
	keeper  *ipc.Conn
	cookie  []byte           // of the offer
	stopped libvirt.RunState // likewise
	closing sync.Once
	reading sync.Mutex
	starved atomic.Pointer[time.Time]

	copying    context.Context // ends with the pause, or with the attempt
	endCopying context.CancelFunc
}

// Send opens libvirt's job for a running domain. The attempt is aborted when ctx ends or it is
// closed, unless the copy has been released. The guest then runs on here. The keeper notes the layout
// for OpenSentMemory.
func (c *Copy) Send(ctx context.Context, limits Limits, layout Layout) (s *Sending, offer libvirt.Offer, err error) {
	if err := c.checkNotFrozen(ctx, true); err != nil {
		return nil, offer, err
	}
	conn, err := c.dial()
	if err != nil {
		return nil, offer, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	s = &Sending{ctx: ctx, abort: abort, copy: c, keeper: conn}
	s.copying, s.endCopying = context.WithCancel(ctx)
	context.AfterFunc(ctx, conn.Shutdown)
	_, passed, err := c.exchange(conn, request{Op: opSend, Memory: c.recordedSpec().Memory, Limits: limits, Layout: layout})
	if err == nil {
		err = unpack(passed, &offer)
	}
	if err != nil {
		s.Close()
		return nil, offer, err
	}
	s.cookie, s.stopped = offer.Cookie, offer.Origin.Stopped
	return s, offer, nil
}

// Start takes the destination's answer to the offer, and returns the stream that QEMU writes.
// It tells noteHeld whether that waits for the domain's storage, as it does at first.
func (s *Sending) Start(cookie []byte, noteHeld func(bool)) (net.Conn, error) {
	stream, _, err := s.start(cookie, noteHeld)
	if err != nil {
		return nil, err
	}
	time.Sleep(FirstMeasure)
	return &pipedStream{Conn: stream, sending: s, witness: relay.StopWitness{Stopped: string(s.stopped)}}, nil
}

// noteOwnStop lets a libvirt that restarts resume the guest, unless that moves paused.
func (s *Sending) noteOwnStop() error { return libvirt.NoteUnsent(s.copy.spec.Name, s.stopped != "") }

// A pipedStream goes to the destination's QEMU as it is. Like a relay, it lets the migration complete
// only if that has stopped the guest itself.
type pipedStream struct {
	net.Conn
	sending *Sending

	mu      sync.Mutex
	witness relay.StopWitness
}

func (p *pipedStream) Read(into []byte) (int, error) {
	n, err := p.Conn.Read(into)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.witness.See(into[:n])
	return n, err
}

func (p *pipedStream) Write(messages []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if relay.Completes(messages) {
		if err := p.witness.Vouch(p.sending.noteOwnStop); err != nil {
			p.sending.abort(err) // an error of this call would be blamed on the destination
			return len(messages), nil
		}
	}
	return p.Conn.Write(messages)
}

func (s *Sending) start(cookie []byte, noteHeld func(bool)) (_ *heldStream, n note, err error) {
	file, err := pack(cookie)
	if err != nil {
		return nil, n, err
	}
	defer file.Close()
	_, passed, err := s.copy.exchange(s.keeper, request{}, file)
	if err != nil {
		return nil, n, err
	}
	stream, err := streamIn(passed)
	if err != nil {
		return nil, n, err
	}
	n, _ = s.copy.files.read() // after an error, the stream waits for no disk
	noteHeld(true)
	return &heldStream{Conn: stream, copying: s.copying, tryStorage: n.Disks.TryStorage, noteHeld: noteHeld, starved: &s.starved}, n, nil
}

// Next waits for news. The error is keeper.ErrNotPaused if the watchdog has ended the attempt.
func (s *Sending) Next() (News, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	r, _, err := s.copy.receive(s.keeper)
	if !r.News.PausedAt.IsZero() || err != nil {
		s.endCopying()
	}
	if cause := context.Cause(s.ctx); err != nil && errors.Is(cause, relay.ErrStoppedBefore) {
		return r.News, cause
	}
	if errors.Is(err, errKeeperDied) && s.ctx.Err() == nil {
		// The caller is about to cut the stream, and libvirt would then resume even a guest that was suspended.
		hasSucceeded(inBackground(func() error { return s.copy.do(request{Op: opAwaitAsked}) }), replyTimeout)
	}
	return r.News, err
}

// SetLimits does not wait. If the keeper has gone, Next says so.
func (s *Sending) SetLimits(limits Limits) { _ = s.keeper.Send(request{Limits: limits}) }

// Close aborts the attempt, unless the copy has been released.
func (s *Sending) Close() {
	s.closing.Do(func() {
		s.endCopying()
		s.keeper.Shutdown()
		s.reading.Lock()
		defer s.reading.Unlock()
		s.keeper.Close()
	})
}

// A Receiving is the agent's end of filling a staged copy.
type Receiving struct {
	Cookie []byte   // for the source
	Stream net.Conn // that QEMU reads
	Pid    int      // of that QEMU

	// Loaded takes one value: nil once the copy holds the whole guest, or else why it never will.
	Loaded <-chan error
}

// Receive has libvirt start the QEMU of a staged copy.
func (c *Copy) Receive(rules vet.Rules, offer libvirt.Offer) (*Receiving, error) {
	file, err := pack(offer)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rulesFile, err := pack(rules)
	if err != nil {
		return nil, err
	}
	defer rulesFile.Close()
	conn, err := c.dial()
	if err != nil {
		return nil, err
	}
	loaded := make(chan error, 1)
	receiving := &Receiving{Loaded: loaded}
	r, passed, err := c.exchange(conn, request{Op: opReceive}, file, rulesFile)
	if err == nil {
		err = unpack(passed, &receiving.Cookie)
	}
	if err == nil {
		receiving.Stream, err = streamIn(passed[1:])
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	receiving.Pid = r.Pid
	c.mayArriveFrozen.Store(offer.HasGuestAgent())
	c.mu.Lock()
	c.first.TAPs = r.TAPs
	c.mu.Unlock()
	go func() {
		defer conn.Close()
		_, _, err := c.receive(conn)
		loaded <- err
	}()
	return receiving, nil
}

func streamIn(passed []*os.File) (net.Conn, error) {
	defer ipc.CloseAll(passed)
	if len(passed) != 1 {
		return nil, errors.New("the keeper passed no stream (raise the agent's limit on open files)")
	}
	stream, err := net.FileConn(passed[0])
	if err != nil {
		return nil, fmt.Errorf("take QEMU's stream: %w", err)
	}
	return stream, nil
}
