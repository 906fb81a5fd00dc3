package boundary

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Quota is how much one caller may ask of a handler. Each certificate holder has its
// own, so that none can use up what the others need.
type Quota struct {
	AtOnce    int        // calls being served
	PerSecond rate.Limit // calls begun, after the first Burst
	Burst     int
}

// An allowance is what one caller has left of its quota.
type allowance struct {
	pace     *rate.Limiter
	serving  chan struct{} // a slot for each call
	admitted chan struct{} // the same, with those that wait for their turn
}

// Limit holds each caller to the quota. A call waits briefly for its turn, and is then
// turned away as Unavailable, before its request is read.
func (q Quota) Limit(handler http.Handler) http.Handler {
	var (
		mu         sync.Mutex
		allowances = map[pki.Peer]*allowance{} // bounded by the certificates that were issued
	)
	allowanceOf := func(caller pki.Peer) *allowance {
		mu.Lock()
		defer mu.Unlock()
		if allowances[caller] == nil {
			allowances[caller] = &allowance{rate.NewLimiter(q.PerSecond, q.Burst), make(chan struct{}, q.AtOnce), make(chan struct{}, q.AtOnce+maxWaitingCalls)}
		}
		return allowances[caller]
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := daemon.Caller(r.Context())
		left := allowanceOf(caller)
		r = r.WithContext(context.WithValue(r.Context(), allowanceKey{}, left))
		if left.inTurn(r.Context(), func() { handler.ServeHTTP(w, r) }) || r.Context().Err() != nil {
			return
		}
		err := fmt.Errorf("%s is over its quota of %d calls at once and %v a second", caller, q.AtOnce, q.PerSecond)
		LogRefusal(caller, r.URL.Path, err)
		connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, err))
	})
}

type allowanceKey struct{}

// CountAs makes a call that is being served count against its caller's quota as that many
// calls. It fails as Unavailable if the quota has no room for them.
func CountAs(ctx context.Context, calls int) error {
	left, limited := ctx.Value(allowanceKey{}).(*allowance)
	if !limited || calls <= 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWaitForTurn)
	defer cancel()
	if left.pace.WaitN(ctx, calls-1) != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s is over its quota of %v a second", daemon.Caller(ctx), left.pace.Limit()))
	}
	return nil
}

// inTurn serves a call, and reports false if its turn did not come in time.
func (a *allowance) inTurn(ctx context.Context, serve func()) bool {
	select {
	case a.admitted <- struct{}{}:
		defer func() { <-a.admitted }()
	default:
		return false
	}
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(maxWaitForTurn))
	defer cancel()
	if a.pace.Wait(ctx) != nil {
		return false
	}
	select {
	case a.serving <- struct{}{}:
		defer func() { <-a.serving }()
		serve()
		return true
	case <-ctx.Done():
		return false
	}
}
