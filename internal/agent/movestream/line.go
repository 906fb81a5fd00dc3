package movestream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/peerclock"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var errClosed = errors.New("the stream to the source has ended")

type clientStream = connect.BidiStreamForClient[agentv1.MovesRequest, agentv1.MovesResponse]

// A line is the controller's end of one stream. Once closed, it is never used again.
type line struct {
	agent agentv1.AgentServiceClient
	ctx   context.Context
	end   context.CancelFunc
	wake  chan struct{} // wakes write

	mu       sync.Mutex
	closed   bool
	calls    map[uint64]*call
	lastCall uint64
	queue    []queued
	clock    peerclock.Estimate // of the time since the agent has opened the stream
	heardAt  time.Time
}

// A queued instruction is composed only when it is sent, since a grant's times count from then.
type queued struct {
	call    uint64 // of an order
	move    string // of a grant or a cancellation
	compose func() *agentv1.Instruction
}

func newLine(ctx context.Context, agent agentv1.AgentServiceClient) *line {
	l := &line{agent: agent, wake: make(chan struct{}, 1), calls: map[uint64]*call{}}
	l.ctx, l.end = context.WithCancel(ctx)
	return l
}

// call queues an order. It returns nil if the line is closed.
func (l *line) call(order Order) *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil
	}
	l.lastCall++
	c := &call{line: l, number: l.lastCall, order: order, arrived: make(chan struct{}, 1)}
	l.calls[c.number] = c
	l.enqueue(queued{call: c.number, compose: func() *agentv1.Instruction { return &agentv1.Instruction{Call: c.number, Send: order.request()} }})
	return c
}

func (l *line) enqueue(q queued) {
	l.queue = append(l.queue, q)
	wait.Wake(l.wake)
}

// hangUp ends the call, and withdraws its order if the order is still queued. It closes the line if
// no other call is left.
func (c *call) hangUp() {
	l := c.line
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.DeleteFunc(l.queue, func(q queued) bool { return q.call == c.number })
	if delete(l.calls, c.number); len(l.calls) == 0 {
		l.close(errClosed)
	} else {
		l.enqueue(queued{compose: func() *agentv1.Instruction { return &agentv1.Instruction{Call: c.number, HangUp: true} }})
	}
}

// instruct queues an instruction, in place of any earlier one for the move.
func (l *line) instruct(move string, compose func() *agentv1.Instruction) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return errClosed
	}
	l.queue = slices.DeleteFunc(l.queue, func(q queued) bool { return q.move == move })
	l.enqueue(queued{move: move, compose: compose})
	return nil
}

// close ends the stream, and fails every call. The caller holds l.mu.
func (l *line) close(why error) {
	l.closed, l.queue = true, nil
	l.end()
	for _, c := range fleet.InOrder(l.calls) {
		c.deliver(nil, why)
	}
}

// closeIfSilent closes the line if the host has reported nothing for Timeout, so that instructions
// for the host do not pile up.
func (l *line) closeIfSilent() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.heardAt) >= Timeout {
		l.close(errSilent)
	}
}

// run receives reports until the stream ends.
func (l *line) run() {
	ctx, end := context.WithCancel(l.ctx)
	stream := l.agent.Moves(ctx)
	go l.write(ctx, stream)
	batch, err := stream.Receive()
	for ; err == nil; batch, err = stream.Receive() {
		l.deliver(batch)
	}
	end()
	defer func() { _ = stream.CloseResponse() }()

	l.mu.Lock()
	defer l.mu.Unlock()
	if connect.CodeOf(err) == connect.CodeUnimplemented && l.heardAt.IsZero() {
		l.refuseOrders()
	}
	l.close(errors.New(err.Error())) // a plain error, so that no call takes it for a refusal
}

// refuseOrders answers for an agent that has no such stream, and so has read none of the orders.
func (l *line) refuseOrders() {
	for _, c := range fleet.InOrder(l.calls) {
		if c.order.To != "" {
			tooOld := fmt.Errorf("the agent of %s is older than release 0.2.0; upgrade it", c.order.From)
			c.deliver(nil, connect.NewWireError(connect.CodeFailedPrecondition, tooOld))
		}
	}
}

func (l *line) deliver(batch *agentv1.MovesResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardAt = time.Now()
	l.clock.Hear(time.Duration(batch.ClockNs), l.heardAt)
	for _, report := range batch.Reports {
		switch c := l.calls[report.Call]; {
		case c == nil:
		case report.Code != 0:
			c.deliver(nil, connect.NewWireError(connect.Code(report.Code), errors.New(report.Refusal)))
		default:
			c.deliver(report.Progress, nil)
		}
	}
}

// write sends queued instructions until ctx ends or a send fails. It drops the error, which run
// receives too.
func (l *line) write(ctx context.Context, stream *clientStream) {
	defer func() { _ = stream.CloseRequest() }()
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		if batch := l.takeBatch(); len(batch.Instructions) > 0 && stream.Send(batch) != nil {
			return
		}
	}
}

func (l *line) takeBatch() *agentv1.MovesRequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch := &agentv1.MovesRequest{}
	if !l.heardAt.IsZero() { // first, so that no grant's times count from earlier
		batch.SentAfterNs = int64(l.clock.AtLeast(time.Now()))
	}
	for _, q := range l.queue {
		batch.Instructions = append(batch.Instructions, q.compose())
	}
	l.queue = nil
	return batch
}
