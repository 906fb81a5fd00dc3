// Package boundary validates every message from a host to a controller or to the store, because any
// host may be compromised.
//
// The rule for each field is declared in its .proto file, for protovalidate. This package enforces
// those rules, applies a quota to each caller, and logs each refusal with the host's name. A
// message that passes is plausible, but may still be false. Package store decides which records a
// host may write, and package reflector decides which routes it may advertise.
package boundary

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"buf.build/go/protovalidate"
	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// validate says which of its declared rules a message breaks. Each type's rules are
// compiled at their first use, so a process that checks nothing pays nothing.
func validate(message any) error {
	if err := protovalidate.Validate(message.(proto.Message), protovalidate.WithFailFast()); err != nil {
		return errors.New(printable(err.Error()))
	}
	return nil
}

var refusalLogs sync.Map // of pki.Peer to *rate.Sometimes

// LogRefusal logs why something that a peer said was refused. It drops most of the lines
// of a peer that keeps on, which could otherwise fill the disk.
func LogRefusal(from pki.Peer, call string, why error) {
	pace, _ := refusalLogs.LoadOrStore(from, &rate.Sometimes{First: refusalsLoggedAtOnce, Interval: refusalLogInterval})
	pace.(*rate.Sometimes).Do(func() {
		slog.Warn("refused what a peer said", string(from.Role), from.Name, "call", printable(call), "error", printable(why.Error()))
	})
}

// Requests makes a handler refuse each request that is larger than maxBytes, or breaks a rule.
func Requests(maxBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxBytes), connect.WithInterceptors(requestCheck{}))
}

type requestCheck struct{}

func checkRequest(ctx context.Context, spec connect.Spec, request any) error {
	err := validate(request)
	if err == nil {
		return nil
	}
	LogRefusal(daemon.Caller(ctx), spec.Procedure, err)
	return connect.NewError(connect.CodeInvalidArgument, err)
}

func (requestCheck) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkRequest(ctx, request.Spec(), request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (requestCheck) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, checkedRequests{stream, ctx})
	}
}

func (requestCheck) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedRequests struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s checkedRequests) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return checkRequest(s.ctx, s.Spec(), request)
}
