// Package movestream carries the orders, grants and reports of all of one host's moves over one
// stream.
//
// The stream multiplexes three kinds of instruction: Send, Grant and Cancel. Messages are
// batched, so a controller's work grows with the number of busy hosts, and not with the number of
// moves. Serve is the agent's end, and Sources is the controller's end.
//
// Nothing is acknowledged. If the stream breaks, every call on it fails, and the controller
// attaches to each move again and repeats its instructions.
package movestream

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Source is a host's outbound moves. Each request was sent no earlier than sentAfter.
type Source interface {
	// SendMove starts a move or attaches to it, and calls report until the move or ctx has ended.
	SendMove(ctx context.Context, req *agentv1.SendRequest, sentAfter time.Time, report func(*agentv1.Progress) error) error
	GrantMove(ctx context.Context, req *agentv1.GrantRequest, sentAfter time.Time) error
	CancelMove(req *agentv1.CancelRequest) error
}

type serverStream = connect.BidiStream[agentv1.MovesRequest, agentv1.MovesResponse]

// Serve carries out a controller's instructions, and sends it the reports, until either side hangs up.
func Serve(ctx context.Context, stream *serverStream, clock agentv1.Clock, source Source) error {
	var work sync.WaitGroup
	defer work.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	out := &outbox{opened: time.Now(), urgent: make(chan struct{}, 1)}
	work.Go(func() { out.flushTo(ctx, stream) })

	calls := map[uint64]context.CancelFunc{}
	for {
		batch, err := stream.Receive()
		if err != nil {
			return nil // the controller has gone, and the moves go on
		}
		sentAfter := clock.SentAfter(stream.RequestHeader(), out.opened)
		if batch.SentAfterNs > 0 {
			sentAfter = out.opened.Add(min(time.Duration(batch.SentAfterNs), time.Since(out.opened)))
		}
		for _, instruction := range batch.Instructions {
			// A grant or cancellation for an unknown move is dropped. The move's call of Send
			// already reports that the move is unknown.
			switch number := instruction.Call; {
			case instruction.Send != nil:
				call, end := context.WithCancel(ctx)
				calls[number] = end
				work.Go(func() { out.follow(call, number, instruction.Send, sentAfter, source) })
			case instruction.Grant != nil:
				_ = source.GrantMove(ctx, instruction.Grant, sentAfter)
			case instruction.Cancel != nil:
				_ = source.CancelMove(instruction.Cancel)
			case instruction.HangUp && calls[number] != nil:
				calls[number]()
				delete(calls, number)
			}
		}
	}
}

// An outbox holds the reports that have yet to be sent.
type outbox struct {
	opened time.Time
	urgent chan struct{}

	mu      sync.Mutex
	reports []*agentv1.MoveReport // the latest of each call
}

// follow makes one call of Send, and queues its reports. A change of stage is sent at once, and
// other reports wait for the next batch.
func (o *outbox) follow(ctx context.Context, call uint64, req *agentv1.SendRequest, sentAfter time.Time, source Source) {
	var (
		last   *agentv1.Progress
		lastAt time.Time
	)
	err := source.SendMove(ctx, req, sentAfter, func(p *agentv1.Progress) error {
		isNews := last == nil || p.Stage != last.Stage || p.Bursting != last.Bursting
		if isNews || p.Stage.Control() != control.Staged || time.Since(lastAt) >= stagedReportInterval {
			last, lastAt = p, time.Now()
			o.add(&agentv1.MoveReport{Call: call, Progress: p}, isNews)
		}
		return nil
	})
	if refusal := new(connect.Error); ctx.Err() == nil && errors.As(err, &refusal) {
		o.add(&agentv1.MoveReport{Call: call, Code: uint32(refusal.Code()), Refusal: strings.ToValidUTF8(refusal.Message(), "")}, true)
	}
}

func (o *outbox) add(report *agentv1.MoveReport, isUrgent bool) {
	if isUrgent {
		defer wait.Wake(o.urgent)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, earlier := range o.reports {
		if earlier.Call == report.Call {
			o.reports[i] = report
			return
		}
	}
	o.reports = append(o.reports, report)
}

// take returns as many reports as one message holds.
func (o *outbox) take() (reports []*agentv1.MoveReport) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; len(o.reports) > 0; o.reports = o.reports[1:] {
		if len(reports) == maxReports || size > maxReportBytes {
			wait.Wake(o.urgent)
			break
		}
		reports = append(reports, o.reports[0])
		size += len(o.reports[0].Progress.GetReport()) + len(o.reports[0].Refusal)
	}
	return reports
}

func (o *outbox) flushTo(ctx context.Context, stream *serverStream) {
	pace := rate.NewLimiter(messagesPerSecond, messageBurst)
	for ticks := time.Tick(flushInterval); ctx.Err() == nil; {
		select {
		case <-o.urgent:
		case <-ticks:
		case <-ctx.Done():
		}
		reports := o.take()
		if len(reports) > 0 && (stream.Send(&agentv1.MovesResponse{ClockNs: int64(time.Since(o.opened)), Reports: reports}) != nil || pace.Wait(ctx) != nil) {
			return
		}
	}
}
