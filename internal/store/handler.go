package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// newHandler serves the ledger, and bounds what a host or a viewer can make the store do.
// The other roles are trusted.
func newHandler(s service, a *admission) http.Handler {
	serve := func(maxBytes int) http.Handler {
		_, handler := ledgerv1.NewLedgerHandler(s, boundary.Requests(maxBytes), connect.WithCompression("gzip", nil, nil),
			connect.WithInterceptors(connect.UnaryInterceptorFunc(oneRecordForHosts), connect.UnaryInterceptorFunc(a.limit)))
		return handler
	}
	trusted := serve(ledgerv1.MaxWriteBytes)
	bounded := serve(maxUntrustedRequestBytes)
	viewers := viewerQuota.Limit(bounded)

	// A host has a quota for each kind of call, so that its own routine calls never hold up its moves.
	urgent := hostQuota.Limit(bounded)
	routine := hostQuota.Limit(bounded)
	streams := hostQuota.Limit(bounded)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch caller := daemon.Caller(r.Context()); {
		case caller.Role == pki.Viewer:
			viewers.ServeHTTP(w, r)
		case caller.Role != pki.Host:
			trusted.ServeHTTP(w, r)
		case r.URL.Path == ledgerv1.LedgerStatusProcedure:
			streams.ServeHTTP(w, r)
		case r.URL.Path != ledgerv1.LedgerReadProcedure && r.URL.Path != ledgerv1.LedgerWriteProcedure:
			connect.NewErrorWriter().Write(w, r, refuse(caller, r.URL.Path, errors.New("a host may not list or watch records")))
		case r.Header.Get(ledgerv1.RoutineHeader) != "":
			routine.ServeHTTP(w, r)
		default:
			urgent.ServeHTTP(w, r)
		}
	})
}

// oneRecordForHosts is an interceptor that keeps a host's calls as small as an agent's are.
func oneRecordForHosts(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		caller := daemon.Caller(ctx)
		read, _ := req.Any().(*ledgerv1.ReadRequest)
		write, _ := req.Any().(*ledgerv1.WriteRequest)
		isDocument := func(key string) bool { return strings.HasPrefix(key, ledgerv1.DocumentPrefix) }
		switch records := len(read.GetKeys()) + len(write.GetChanges()); {
		case caller.Role != pki.Host:
		case records > 1:
			return nil, refuse(caller, req.Spec().Procedure, fmt.Errorf("a host may name one record in a call, not %d", records))
		case slices.ContainsFunc(read.GetKeys(), isDocument):
			return nil, refuse(caller, req.Spec().Procedure, errors.New("a host may not read the controllers' documents"))
		}
		return next(ctx, req)
	}
}

func refuse(caller pki.Peer, call string, why error) error {
	boundary.LogRefusal(caller, call, why)
	return connect.NewError(connect.CodePermissionDenied, why)
}
