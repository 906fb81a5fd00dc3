package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// A route carries HTTP from one node to another, in memory.
type route struct {
	w *world

	// open reports whether packets pass. While they do not, they wait, as TCP's do.
	open func() bool

	// server returns the process that listens, or nil.
	server func() *process

	// annotate tells the handler who calls. It runs on the caller's machine.
	annotate func(context.Context) context.Context
}

// A process is one run of a daemon.
type process struct {
	ctx     context.Context // ends when it is killed
	kill    context.CancelFunc
	machine int
	handler http.Handler
}

func (w *world) newProcess(machine int) *process {
	ctx, kill := context.WithCancel(w.ctx)
	return &process{ctx: ctx, kill: kill, machine: machine}
}

func (p *process) alive() bool { return p != nil && p.ctx.Err() == nil }

var errRefused = errors.New("connection refused")

// cross takes a message from one end to the other.
func (r route) cross(ctx context.Context) error {
	time.Sleep(r.w.dice.between(50*time.Microsecond, 500*time.Microsecond))
	return r.awaitOpen(ctx)
}

func (r route) awaitOpen(ctx context.Context) error {
	for !r.open() && ctx.Err() == nil {
		select {
		case <-r.w.healed.Next():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (r route) client() *http.Client { return &http.Client{Transport: r} }

func (r route) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	caller := request.Context()
	served, hangUp := context.WithCancel(r.annotate(caller))
	if err := r.cross(caller); err != nil {
		hangUp()
		return nil, err
	}
	server := r.server()
	if !server.alive() {
		hangUp()
		return nil, errRefused
	}
	received := request.WithContext(served)
	received.Body = io.NopCloser(bytes.NewReader(body))
	received.Header.Del("Accept-Encoding") // compressing would only take time
	received.Header.Del("Connect-Accept-Encoding")
	answer := &answer{route: r, caller: caller, server: server, hangUp: hangUp, header: http.Header{}, status: http.StatusOK, more: make(chan struct{}, 1)}
	go func() {
		enterMachine(server.machine)
		defer context.AfterFunc(server.ctx, hangUp)()
		server.handler.ServeHTTP(answer, received)
		answer.finish()
	}()

	if err := errors.Join(answer.await(), r.cross(caller)); err != nil {
		hangUp()
		return nil, err
	}
	return &http.Response{StatusCode: answer.status, Header: answer.header, Body: answer, ProtoMajor: 2, ContentLength: -1, Request: request}, nil
}

// An answer is what a handler writes, and its caller reads.
type answer struct {
	route  route
	caller context.Context
	server *process
	hangUp context.CancelFunc

	header   http.Header
	status   int
	unread   bytes.Buffer
	finished bool
	more     chan struct{}
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { a.status = status }
func (a *answer) Flush()                 { wait.Wake(a.more) }

func (a *answer) Write(data []byte) (int, error) {
	if !a.server.alive() {
		return 0, io.ErrClosedPipe
	}
	return a.unread.Write(data)
}

func (a *answer) finish() {
	a.finished = a.server.alive()
	a.Flush()
}

// await returns when there is something to read.
func (a *answer) await() error {
	for a.unread.Len() == 0 && !a.finished {
		select {
		case <-a.more:
		case <-a.caller.Done():
			return a.caller.Err()
		case <-a.server.ctx.Done():
			return errors.Join(a.route.awaitOpen(a.caller), errors.New("connection reset"))
		}
	}
	return a.route.awaitOpen(a.caller)
}

func (a *answer) Read(into []byte) (int, error) {
	if err := a.await(); err != nil {
		return 0, err
	}
	return a.unread.Read(into)
}

func (a *answer) Close() error {
	a.hangUp()
	return nil
}
