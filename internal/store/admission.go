package store

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

var errBusy = errors.New("the store is busy with other hosts' calls")

// An admission keeps thousands of hosts from starving Raft, which shares their
// process and loses its leader if it is kept waiting for an election timeout.
//
// Hosts' handshakes are paced, and their calls are served a few at a time. Routine calls
// have a queue of their own, so that no move waits behind them. Controllers, reflectors,
// operators and other members are few, and never wait.
type admission struct {
	handshakes      *rate.Limiter
	urgent, routine *semaphore.Weighted
	shed            prometheus.Counter
}

func newAdmission(shed prometheus.Counter) *admission {
	return &admission{
		handshakes: rate.NewLimiter(hostHandshakesPerSecond, hostHandshakeBurst),
		urgent:     semaphore.NewWeighted(maxUrgentCalls),
		routine:    semaphore.NewWeighted(maxRoutineCalls),
		shed:       shed,
	}
}

// paceHandshake is a tls.Config's GetConfigForClient, so it runs before any cryptography.
func (a *admission) paceHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, daemon.HostHint) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeWait)
	defer cancel()
	if a.handshakes.Wait(ctx) != nil { // at once, if the turn would come too late
		a.shed.Inc()
		return nil, errBusy
	}
	return nil, nil
}

// enter waits for a call's turn, which lasts until leave is called. A call is turned away
// while its caller is still waiting, so that no work is done for one that has given up.
func (a *admission) enter(ctx context.Context, caller pki.Role, routine bool, records int) (leave func(), err error) {
	if caller != pki.Host {
		return func() {}, nil
	}
	queue := a.urgent
	if routine {
		queue = a.routine
	}
	places := int64(1 + records/recordsPerPlace)
	waiting, cancel := context.WithTimeout(ctx, maxCallWait)
	defer cancel()
	if queue.Acquire(waiting, places) != nil {
		if ctx.Err() == nil {
			a.shed.Inc()
		}
		return nil, connect.NewError(connect.CodeUnavailable, errBusy)
	}
	return func() { queue.Release(places) }, nil
}

// limit is an interceptor that gives each read and write its turn.
func (a *admission) limit(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		leave, err := a.enter(ctx, daemon.Caller(ctx).Role, isRoutine(req.Header()), countRecords(req))
		if err != nil {
			return nil, err
		}
		defer leave()
		return next(ctx, req)
	}
}
