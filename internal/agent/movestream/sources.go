package movestream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var errSilent = errors.New("no report has come")

// Sources is the controller's end of the streams. It keeps one stream open to each host while it
// follows any of the host's moves. It is safe for concurrent use.
type Sources struct {
	ctx  context.Context
	dial func(host string) (agentv1.AgentServiceClient, error)

	mu    sync.Mutex
	lines map[string]*line // by host
}

// NewSources returns streams that end with ctx at the latest.
func NewSources(ctx context.Context, dial func(host string) (agentv1.AgentServiceClient, error)) *Sources {
	return &Sources{ctx: ctx, dial: dial, lines: map[string]*line{}}
}

// An Order names a move and its source. With a destination, it also starts the move.
type Order struct {
	VM, Move, From string

	To     string
	Permit fleet.Permit
	Grant  control.Grant
}

// request builds the order's message. Call it just before sending, because a grant's times are
// relative to that moment.
func (o Order) request() *agentv1.SendRequest {
	request := &agentv1.SendRequest{Vm: o.VM, Move: o.Move, To: o.To}
	if o.To != "" {
		request.Permit, request.Grant = agentv1.PermitOf(o.Permit), agentv1.GrantOf(o.Grant, time.Now())
	}
	return request
}

// Follow sends an order to its source, and returns the source's final report, or an error if no
// such report came. If connect.IsWireError holds, the error is the source's own answer.
//
// Follow calls progress with the latest report, whenever there is a new report. A slow progress
// function delays no other move, and does not count towards the source's timeout.
func (s *Sources) Follow(ctx context.Context, order Order, progress func(*agentv1.Progress)) (*trace.Report, error) {
	c, err := s.call(order)
	if err != nil {
		return nil, err
	}
	defer c.hangUp()
	steps := time.NewTicker(silenceStep)
	defer steps.Stop()
	for patience := Timeout; patience > 0; {
		select {
		case <-c.arrived:
		case <-steps.C:
			patience -= silenceStep
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		latest, final, err := c.take()
		if latest != nil {
			progress(latest)
			patience = Timeout + reportIntervals[latest.Stage.Control()]
			steps.Reset(silenceStep)
		}
		if final != nil || err != nil {
			return finalReport(order, final, err)
		}
	}
	c.line.closeIfSilent()
	return nil, errSilent
}

var reportIntervals = map[control.Stage]time.Duration{control.Staged: stagedReportInterval, control.Prepared: preparedReportInterval}

func finalReport(order Order, final *agentv1.Progress, err error) (*trace.Report, error) {
	if final != nil {
		report := &trace.Report{}
		if err := json.Unmarshal(final.Report, report); err != nil {
			return nil, fmt.Errorf("read the source's report: %w", err)
		}
		return report, nil
	}
	if refusal := new(connect.Error); order.To != "" && connect.IsWireError(err) && errors.As(err, &refusal) {
		return &trace.Report{Outcome: trace.Refused, Reason: refusal.Message()}, nil
	}
	return nil, err
}

func (s *Sources) call(order Order) (*call, error) {
	agent, err := s.dial(order.From)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.lines[order.From]; l != nil {
		if c := l.call(order); c != nil {
			return c, nil
		}
	}
	l := newLine(s.ctx, agent)
	s.lines[order.From] = l
	c := l.call(order)
	go l.run()
	return c, nil
}

// Grant replaces a move's grant. A call of Follow must be following the move.
func (s *Sources) Grant(move Order, grant control.Grant) error {
	return s.instruct(move, func() *agentv1.Instruction {
		return &agentv1.Instruction{Grant: &agentv1.GrantRequest{Vm: move.VM, Move: move.Move, Grant: agentv1.GrantOf(grant, time.Now())}}
	})
}

// Cancel aborts a move that a call of Follow is following. With postpone, the destination keeps
// what was sent.
func (s *Sources) Cancel(move Order, reason string, postpone bool) error {
	return s.instruct(move, func() *agentv1.Instruction {
		return &agentv1.Instruction{Cancel: &agentv1.CancelRequest{Vm: move.VM, Move: move.Move, Reason: reason, Postpone: postpone}}
	})
}

func (s *Sources) lineTo(host string) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lines[host]
}

func (s *Sources) instruct(move Order, compose func() *agentv1.Instruction) error {
	l := s.lineTo(move.From)
	if l == nil {
		return errClosed
	}
	return l.instruct(move.Move, compose)
}

// A call is the mailbox of one call of Follow.
type call struct {
	line    *line
	number  uint64
	order   Order
	arrived chan struct{}

	mu            sync.Mutex
	latest, final *agentv1.Progress
	err           error
}

func (c *call) deliver(p *agentv1.Progress, err error) {
	defer wait.Wake(c.arrived)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err = cmp.Or(c.err, err); p.GetStage().Control() == control.Ended {
		c.final = p
	} else if p != nil {
		c.latest = p
	}
}

func (c *call) take() (latest, final *agentv1.Progress, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest, c.latest = c.latest, nil
	return latest, c.final, c.err
}
