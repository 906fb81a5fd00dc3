// Package client calls Ferry's API at whichever controller leads.
//
// A call that meets a dead, frozen or deposed controller is made again at the
// next leader. That is safe because the API promises that every call may be
// repeated; keeping the promise is the controller's job.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Client has every call of the API as a method. Of these only WatchJob does
// not follow the leader: use Run or Attach.
type Client struct {
	ferryv1.FerryServiceClient

	config Config
	http   *leaderTransport
	direct ferryv1.FerryServiceClient // calls the controller that the context names
	leader atomic.Pointer[netip.Addr] // the last one known, or nil
}

// New makes a client. It connects at the first call.
func New(config Config) (*Client, error) {
	if len(config.Controllers) == 0 {
		return nil, errors.New("the configuration names no controllers; list their addresses under `controllers` in operator.yaml")
	}
	id, err := pki.Load(config.Certs)
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, http: &leaderTransport{Client: daemon.ClientVia(config.dialer(), id, pki.Controller, "")}}
	base := daemon.URL(config.Controllers[0], fleet.ControllerPort)
	c.direct = ferryv1.NewFerryServiceClient(c.http, base)
	c.FerryServiceClient = ferryv1.NewFerryServiceClient(c.http, base,
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.intercept)))
	return c, nil
}

// Controllers returns the addresses of the cluster's controllers.
func (c *Client) Controllers() []netip.Addr { return c.config.Controllers }

// Close drops the client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		inDoubt, try := false, ferryv1.Try{Call: rand.Text()}
		err = c.atLeader(ctx, func(ctx context.Context, _ func(*ferryv1.Job)) (err error) {
			try.Number++
			try.AddTo(request.Header())
			if response, err = next(ctx, request); mayHaveActed(err) {
				request.Header().Set(ferryv1.RepeatedHeader, "true")
				inDoubt = request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects
			}
			return err
		})
		if inDoubt && !answered(err) {
			err = &UnansweredError{Err: err}
		}
		return response, err
	}
}

// An UnansweredError is that of a call which was given up, and which a controller may have acted on or may still.
type UnansweredError struct {
	Err error
	Job string // the id of the job that it may have begun, if it was an order
}

func (e *UnansweredError) Error() string { return e.Err.Error() }
func (e *UnansweredError) Unwrap() error { return e.Err }

// mayHaveActed reports whether a call got no answer, and a controller may have acted on it.
func mayHaveActed(err error) bool {
	if answered(err) {
		return false
	}
	if network := new(net.OpError); errors.As(err, &network) && network.Op == "dial" {
		return false
	}
	answer := new(connect.Error)
	return !errors.As(err, &answer) || answer.Meta().Get(ferryv1.UnchangedHeader) == ""
}

// atLeader repeats call until a controller has answered it, or none has for the client's
// LeaderTimeout. A call that follows a job passes each news of it to heard. The timeout then starts
// only at the job's deadline, since the job outlives any spell without a leader.
func (c *Client) atLeader(ctx context.Context, call func(ctx context.Context, heard func(*ferryv1.Job)) error) error {
	var failingSince, due time.Time
	window, _ := ctx.Value(windowKey{}).(time.Time)
	for {
		leader, err := c.leaderAfter(ctx, max(0, time.Until(due)))
		if errors.Is(err, errStandingBy) && ctx.Err() == nil && time.Now().Before(window) {
			continue
		} else if err != nil {
			return err
		}
		err = c.whileLeading(ctx, leader, func(ctx context.Context) error {
			return call(ctx, func(job *ferryv1.Job) {
				if failingSince = (time.Time{}); job.GetDue() != nil {
					due = job.Due.AsTime()
				}
			})
		})
		if answered(err) || ctx.Err() != nil {
			return err
		}
		c.leader.Store(nil)
		if failingSince.IsZero() || connect.IsWireError(err) && time.Until(window) > c.config.LeaderTimeout {
			failingSince = time.Now()
		} else if c.config.LeaderTimeout > 0 && min(time.Since(failingSince), time.Since(due)) > c.config.LeaderTimeout {
			return err
		}
		wait.For(ctx, leaderPollInterval)
	}
}

// answered reports whether err is the last word of a leading controller.
func answered(err error) bool {
	code := connect.CodeOf(err)
	return err == nil || errors.Is(err, ErrJobLost) || code == connect.CodeUnimplemented || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeCanceled
}

// whileLeading makes call at the leader, and gives it up if another controller
// takes over. A timeout would not do: a frozen leader and a slow call look alike.
func (c *Client) whileLeading(ctx context.Context, leader netip.Addr, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, other := range c.config.Controllers {
		if other != leader {
			go func() {
				if wait.For(ctx, leaderPollInterval) && c.awaitLead(ctx, other) == nil {
					cancel()
				}
			}()
		}
	}
	return call(context.WithValue(ctx, controllerKey{}, leader))
}

// Leader finds the leading controller, waiting out an election.
func (c *Client) Leader(ctx context.Context) (netip.Addr, error) { return c.leaderAfter(ctx, 0) }

// leaderAfter is Leader with a timeout that starts only after grace.
func (c *Client) leaderAfter(ctx context.Context, grace time.Duration) (netip.Addr, error) {
	if known := c.leader.Load(); known != nil {
		return *known, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.config.LeaderTimeout > 0 {
		defer time.AfterFunc(grace+c.config.LeaderTimeout, cancel).Stop()
	}
	type answer struct {
		from netip.Addr
		err  error
	}
	answers := make(chan answer, len(c.config.Controllers))
	for _, addr := range c.config.Controllers {
		go func() { answers <- answer{addr, c.awaitLead(ctx, addr)} }()
	}
	reasons, cure := errors.New("found no leading controller"), "check that a controller is running; none leads without the store, so run `ferry store status` on a member"
	for range c.config.Controllers {
		a := <-answers
		if a.err == nil {
			c.leader.Store(&a.from)
			return a.from, nil
		}
		if isRejected(a.err) {
			cure = "check that " + c.config.Certs + " holds a valid certificate of this cluster, for a viewer or an operator"
		}
		if !errors.Is(a.err, errStandingBy) {
			a.err = errors.New(a.err.Error()) // no caller is to take it for the leader's answer
		}
		reasons = fmt.Errorf("%w\n  %s: %w", reasons, a.from, a.err)
	}
	return netip.Addr{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w\n  try: %s", reasons, cure))
}

var errStandingBy = errors.New("running, but not the leader")

// awaitLead returns nil when the controller leads, or its last reason when ctx
// ends or there is no point in waiting.
func (c *Client) awaitLead(ctx context.Context, controller netip.Addr) error {
	reason := errors.New("no answer")
	for patience := leaderPollTimeout; ; {
		asking, cancel := context.WithTimeout(context.WithValue(ctx, controllerKey{}, controller), patience)
		answer, err := c.direct.GetLeader(asking, &ferryv1.GetLeaderRequest{})
		timedOut := asking.Err() != nil
		cancel()
		switch {
		case answer.GetLeading() || isRejected(err):
			return err
		case err == nil:
			reason = errStandingBy
		case !timedOut:
			reason = err
		default:
			patience = min(patience+leaderPollTimeout, longestLeaderPoll)
		}
		if !wait.For(ctx, leaderPollInterval) {
			return reason
		}
	}
}

// isRejected reports whether the two ends refuse each other's certificate, role
// or protocol, which no election will change.
func isRejected(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied, connect.CodeUnauthenticated, connect.CodeFailedPrecondition:
		return true
	}
	// The other end's TLS alert has no type that could be asked for.
	return err != nil && strings.Contains(err.Error(), "certificate")
}
