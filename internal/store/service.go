package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/store/rules"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// service is a member's side of ledgerv1.
type service struct{ *member }

func (s service) Read(ctx context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	found, err := s.attempt(ctx, func(ctx context.Context, r *replica.Replica) (*ledgerv1.ReadResponse, error) {
		return r.Read(ctx, req.Msg.Keys)
	})
	if boot := uptime.Boot(); err == nil && boot != "" && daemon.Caller(ctx).Role == pki.Controller {
		found.Boot, found.UptimeNs = s.Addr.String()+" "+boot, int64(uptime.Now())
	}
	return connect.NewResponse(withoutSecrets(ctx, found)), err
}

// withoutSecrets empties the records that the caller may not read.
func withoutSecrets(ctx context.Context, page *ledgerv1.ReadResponse) *ledgerv1.ReadResponse {
	if role := daemon.Caller(ctx).Role; role == pki.Viewer || role == pki.Reflector {
		for i, record := range page.GetRecords() {
			if mayHoldSecrets(record.Key) {
				page.Records[i] = &ledgerv1.Record{Key: record.Key}
			}
		}
	}
	return page
}

// mayHoldSecrets is true of a domain's definition, and of the documents that have a rollout's command.
func mayHoldSecrets(key string) bool {
	name, isDocument := strings.CutPrefix(key, ledgerv1.DocumentPrefix)
	return isDocument && (strings.HasPrefix(name, ledgerv1.DefinitionPrefix) || strings.HasPrefix(name, "rollouts/") || strings.HasPrefix(name, "events/"))
}

func (s service) Write(ctx context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	began := time.Now()
	caller := daemon.Caller(ctx)
	write, err := rules.Check(s.Identity, caller, req.Msg)
	if err != nil {
		s.noteRefusal(caller, err)
		return nil, err
	}
	found, err := s.attempt(ctx, func(ctx context.Context, r *replica.Replica) (*ledgerv1.ReadResponse, error) {
		return write.Apply(ctx, r, r.Cluster.Incarnation)
	})
	s.noteRefusal(caller, err)
	if err == nil {
		s.metrics.writes.Observe(time.Since(began).Seconds())
	}
	return connect.NewResponse(&ledgerv1.WriteResponse{Found: found}), err
}

func (s service) noteRefusal(caller pki.Peer, err error) {
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied:
		s.metrics.denied.Inc()
		boundary.LogRefusal(caller, ledgerv1.LedgerWriteProcedure, err)
	case connect.CodeInvalidArgument:
		boundary.LogRefusal(caller, ledgerv1.LedgerWriteProcedure, err)
	}
}

// serving returns the replica, if it may answer for the store.
func (s service) serving() (*replica.Replica, error) {
	self, r := s.state()
	if !self.Serving() {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s is %s, and not serving: %s", s.Name, self.Stage, cmp.Or(self.Trouble, "it has no leader with a majority")))
	}
	return r, nil
}

// attempt runs one operation on the replica. It gives up when the leader
// changes, because what was sent to the old one is never answered.
func (s service) attempt(ctx context.Context, op func(context.Context, *replica.Replica) (*ledgerv1.ReadResponse, error)) (*ledgerv1.ReadResponse, error) {
	r, err := s.serving()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changed := r.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()

	found, err := op(ctx, r)
	if err == nil && !roster.Quorate(r.Seats(), len(s.members)) {
		err = errors.New("the cluster shrank below a majority meanwhile")
	}
	switch {
	case err == nil, errors.As(err, new(*connect.Error)):
		return found, err
	case errors.Is(err, replica.ErrFull):
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: %w", s.Name, err))
}
