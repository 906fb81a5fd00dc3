// Package once keeps a call that arrives late, or twice, from undoing a later one.
//
// A client repeats a call that got no answer. The first request may still be in a kernel's or a
// proxy's buffer, or in a frozen controller, and may be carried out long after the command has ended.
// A Gate lets a request act only if:
//
//   - it was meant for this term;
//   - no later try of its call has arrived, and no earlier try has succeeded or is still at work;
//   - it was not held up while another call changed something.
//
// A request that is turned away has changed nothing, so a client that still waits just repeats it.
package once

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
)

// Both of these are guesses.
const (
	// lateAfter is how long a call's first try may be on its way while other calls overtake it. That is
	// less than anybody needs to give up a command and run another. Each further try gets as much more,
	// so that a slow link starves no caller.
	lateAfter = 250 * time.Millisecond

	// rememberFor is how long a call is remembered after its last try. That outlasts a client's patience.
	rememberFor = 2 * time.Minute
)

var errLate = errors.New("the request was held up on its way, and so was not carried out; repeat it")

// A Gate stands before the calls of one term. It is safe for concurrent use.
type Gate struct {
	term  string
	began time.Time

	mu         sync.Mutex
	lastChange time.Duration // the term's age when a request was last let in
	calls      map[callKey]*try
}

type callKey struct{ caller, procedure, id string }

// A try is the latest request of a call.
type try struct {
	number int
	cancel context.CancelFunc
	ended  chan struct{}       // as have all earlier tries, by then
	answer connect.AnyResponse // nil unless this try or an earlier one has succeeded
}

// New returns the Gate of a term that begins now.
func New() *Gate { return &Gate{term: rand.Text(), began: time.Now(), calls: map[callKey]*try{}} }

// Now is the moment that an answer tells its client.
func (g *Gate) Now() ferryv1.Moment { return ferryv1.Moment{Term: g.term, Age: time.Since(g.began)} }

// Pass has act answer a request that may change something, unless the request is late or has been answered.
func (g *Gate) Pass(ctx context.Context, request connect.AnyRequest, act connect.UnaryFunc) (connect.AnyResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	said, _ := ferryv1.TryIn(request.Header())
	key := callKey{daemon.Caller(ctx).Name, request.Spec().Procedure, said.Call}
	this := &try{number: said.Number, cancel: cancel, ended: make(chan struct{})}
	earlier, isLatest := g.enter(key, this)
	if !isLatest {
		return nil, connect.NewError(connect.CodeUnavailable, errLate)
	}
	defer g.leave(key, this)
	if earlier != nil {
		earlier.cancel() // as its connection's end soon would
		<-earlier.ended
		if this.answer = earlier.answer; this.answer != nil {
			return this.answer, nil
		}
	}
	if ctx.Err() != nil || !g.letIn(request, said.Number) {
		return nil, connect.NewError(connect.CodeUnavailable, errLate)
	}
	answer, err := act(ctx, request)
	if err == nil {
		this.answer = answer
	}
	return answer, err
}

// enter makes a try the latest of its call, unless a later one has come first.
func (g *Gate) enter(key callKey, this *try) (earlier *try, isLatest bool) {
	if key.id == "" {
		return nil, true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if earlier = g.calls[key]; earlier != nil && earlier.number >= this.number {
		return nil, false
	}
	g.calls[key] = this
	return earlier, true
}

func (g *Gate) leave(key callKey, this *try) {
	close(this.ended)
	time.AfterFunc(rememberFor, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.calls[key] == this {
			delete(g.calls, key)
		}
	})
}

// letIn reports whether a request is in time, and if so counts it as the last change. A request that
// does not say when it was sent, such as curl's, is taken to be new.
func (g *Gate) letIn(request connect.AnyRequest, try int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	sent, says := ferryv1.MomentIn(request.Header())
	if says && (sent.Term != g.term || g.lastChange-sent.Age > time.Duration(max(try, 1))*lateAfter) {
		return false
	}
	g.lastChange = time.Since(g.began)
	return true
}
