package agentv1

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
)

// A clone has a host's certificate and address, so any call to that host may reach it. Once the controller
// knows the clone's boot, it names that in each request, and the agent of that boot answers none.
const cloneHeader = "Ferry-Clone"

// ErrClone is a clone's answer.
var ErrClone = errors.New("a second machine answers with this host's certificate and address; power that machine off, or reboot it if it is to replace the first")

// RefuseAsClone wraps the handler of an agent whose machine has that boot.
func RefuseAsClone(boot string, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if boot == "" || r.Header.Get(cloneHeader) != boot {
			handler.ServeHTTP(w, r)
			return
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, ErrClone)) // the caller may have gone
	})
}

// NameClone is the controller's side. clone returns the boot of the host's clone, or nothing.
func NameClone(clone func() string) connect.ClientOption {
	return connect.WithInterceptors(cloneNamer(clone))
}

type cloneNamer func() string

func (clone cloneNamer) writeTo(request http.Header) {
	if boot := clone(); boot != "" {
		request.Set(cloneHeader, boot)
	}
}

func (clone cloneNamer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		clone.writeTo(request.Header())
		return next(ctx, request)
	}
}

func (clone cloneNamer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		conn := next(ctx, spec)
		clone.writeTo(conn.RequestHeader())
		return conn
	}
}

func (cloneNamer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}
