package agentv1

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/system/peerclock"
)

// A grant's times travel as durations, so the two machines' clocks need not agree, and may jump.
// But a request can be held up for minutes, by a partition or a frozen process, and its deadline
// must not come that much later. So an agent stamps each answer with its monotonic clock, and
// the controller stamps each request with the least that this clock can read by then.
const clockHeader = "Ferry-Clock"

// A stamp is a reading of one agent's clock. That of another run of the agent means nothing.
type stamp struct {
	run    string
	uptime time.Duration
}

func (s stamp) writeTo(header http.Header) {
	header.Set(clockHeader, fmt.Sprintf("%s %d", s.run, s.uptime))
}

func readStamp(header http.Header) (s stamp, found bool) {
	_, err := fmt.Sscanf(header.Get(clockHeader), "%64s %d", &s.run, &s.uptime)
	return s, err == nil
}

// A Clock is an agent's side of that exchange.
type Clock struct {
	run     string
	started time.Time
}

// NewClock returns the clock for one run of an agent.
func NewClock() Clock { return Clock{rand.Text(), time.Now()} }

// StampAnswers is the option with which the agent's handler must be made.
func (c Clock) StampAnswers() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err == nil {
				stamp{c.run, time.Since(c.started)}.writeTo(response.Header())
			}
			return response, err
		}
	}))
}

// SentAfter returns the earliest instant at which a request can have been sent. A caller that
// has had no answer from this run of the agent cannot say, but has only just connected.
func (c Clock) SentAfter(request http.Header, received time.Time) time.Time {
	sent, found := readStamp(request)
	if !found || sent.run != c.run || sent.uptime > received.Sub(c.started) {
		return received
	}
	return c.started.Add(sent.uptime)
}

// StampRequests is the option with which the controller's client of each agent must be made.
func StampRequests() connect.ClientOption { return connect.WithInterceptors(&clockReader{}) }

// A clockReader is the controller's side, for one agent.
type clockReader struct {
	mu       sync.Mutex
	run      string
	estimate peerclock.Estimate
}

func (r *clockReader) hear(answer http.Header) {
	heard, found := readStamp(answer)
	if !found {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if heard.run != r.run {
		r.run = heard.run
		r.estimate = peerclock.Estimate{}
	}
	r.estimate.Hear(heard.uptime, time.Now())
}

func (r *clockReader) stamp(request http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.run != "" {
		stamp{r.run, r.estimate.AtLeast(time.Now())}.writeTo(request)
	}
}

func (r *clockReader) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		r.stamp(request.Header())
		response, err := next(ctx, request)
		if err == nil {
			r.hear(response.Header())
		}
		return response, err
	}
}

func (r *clockReader) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		conn := next(ctx, spec)
		r.stamp(conn.RequestHeader())
		return conn
	}
}

func (r *clockReader) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}
