package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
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
	caller := request.Context()
	served, hangUp := context.WithCancel(r.annotate(caller))
	body, err := r.carry(served, request)
	if err := errors.Join(err, r.cross(caller)); err != nil {
		hangUp()
		return nil, err
	}
	server := r.server()
	if !server.alive() {
		hangUp()
		return nil, errRefused
	}
	received := request.WithContext(served)
	received.Body, received.ProtoMajor = io.NopCloser(body), 2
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

// carry returns the request's body as its handler will read it.
func (r route) carry(served context.Context, request *http.Request) (io.Reader, error) {
	if request.URL.Path != agentv1.AgentServiceMovesProcedure {
		body, err := io.ReadAll(request.Body)
		return bytes.NewReader(body), err
	}
	u := &upload{route: r, served: served, pieces: make(chan piece, 1024)}
	context.AfterFunc(served, func() { request.Body.Close() })
	go func() {
		defer close(u.pieces)
		for buffer := make([]byte, 4096); ; {
			n, err := request.Body.Read(buffer)
			if err != nil {
				return
			}
			select {
			case u.pieces <- piece{bytes.Clone(buffer[:n]), time.Now()}:
			case <-served.Done():
			}
		}
	}()
	return u, nil
}

// An upload is the body of a request that its caller goes on writing.
type upload struct {
	route  route
	served context.Context
	pieces chan piece
	unread []byte
}

type piece struct {
	data []byte
	sent time.Time // with the caller's wall clock
}

func (u *upload) Read(into []byte) (int, error) {
	if len(u.unread) == 0 {
		next, open := <-u.pieces
		if !open || u.route.cross(u.served) != nil {
			return 0, io.EOF
		}
		u.unread, u.served.Value(dispatchKey{}).(*dispatch).at = next.data, next.sent
	}
	n := copy(into, u.unread)
	u.unread = u.unread[n:]
	return n, nil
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
