package controller

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ListEvents lists who changed what and when, and each move's notice and outcome.
func (t *term) ListEvents(ctx context.Context, req *ferryv1.ListEventsRequest) (*ferryv1.ListEventsResponse, error) {
	return t.Events.List(ctx, req)
}

// recordEvent gives an event to every call that is not declared to only read, so that a
// new call cannot forget to. Nor can one be answered with a refusal after it has changed something.
func (t *term) recordEvent(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		// A session on a console is recorded once, and without what is typed: that may be a password.
		console, _ := request.Any().(*ferryv1.UseConsoleRequest)
		if onlyReads(request) || pollsConsole(request) {
			return next(ctx, request)
		}
		// The caller's word that it continues a session is not enough.
		session := consoleSession{daemon.Caller(ctx).Name, console.GetName()}
		if _, recorded := t.consoles.Load(session); recorded && console.GetAfter() != nil {
			return next(ctx, request)
		}
		command := events.Command{Author: daemon.Caller(ctx).Name, Method: path.Base(request.Spec().Procedure), Request: request.Any().(proto.Message)}
		command.VMs = func(yield func(fleet.VM) bool) {
			t.Fleet.All()(func(vm fleet.VM, _ string) bool { return yield(vm) })
		}
		received := time.Now()
		err = t.Events.Record(ctx, command, func() (any, error) {
			if submit, isOrder := request.Any().(*ferryv1.SubmitJobRequest); isOrder {
				// A slow store must not put off the order's deadline.
				submit.Waited = durationpb.New(submit.Waited.AsDuration() + time.Since(received))
			}
			response, err = next(ctx, request)
			if err != nil {
				return nil, outcome.ChangesOf(ctx).Qualify(err)
			}
			if console != nil {
				t.consoles.Store(session, true)
			}
			return response.Any(), nil
		})
		return response, err
	}
}

// A consoleSession is one operator's use of one VM's console.
type consoleSession struct{ operator, vm string }
