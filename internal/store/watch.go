package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/store/replica"
)

type pages = connect.ServerStream[ledgerv1.ReadResponse]

// current returns the replica once it has every write made before the call, and
// the revision that it has then.
func (s service) current(ctx context.Context) (r *replica.Replica, revision int64, err error) {
	now, err := s.attempt(ctx, func(ctx context.Context, serving *replica.Replica) (*ledgerv1.ReadResponse, error) {
		r = serving
		return r.Read(ctx, nil)
	})
	return r, now.GetRevision(), err
}

func (s service) List(ctx context.Context, req *connect.Request[ledgerv1.ListRequest], stream *pages) error {
	r, revision, err := s.current(ctx)
	if err != nil {
		return err
	}
	send := func(records []*ledgerv1.Record) error {
		return stream.Send(withoutSecrets(ctx, &ledgerv1.ReadResponse{Incarnation: r.Cluster.Incarnation, Revision: revision, Records: records}))
	}
	err = send(nil) // at once, so that the caller knows to be patient
	for _, prefix := range req.Msg.Prefixes {
		if err == nil {
			err = r.Scan(ctx, prefix, revision, send)
		}
	}
	return err
}

// progressEvery keeps a quiet watch's revision within the history that is kept.
const progressEvery = time.Minute

func (s service) Watch(ctx context.Context, req *connect.Request[ledgerv1.WatchRequest], stream *pages) error {
	r, _, err := s.current(ctx)
	if err != nil {
		return err
	}
	if req.Msg.Incarnation != r.Cluster.Incarnation || req.Msg.Revision < r.KV().FirstRev() {
		return connect.NewError(connect.CodeOutOfRange, errors.New("the store no longer has the history since then"))
	}
	changes := r.Watchable().NewWatchStream()
	defer changes.Close()
	under := ""
	if len(req.Msg.Prefixes) == 1 {
		under = req.Msg.Prefixes[0]
	}
	id, err := changes.Watch(ctx, 0, []byte(cmp.Or(under, "\x00")), []byte(under+replica.AfterAll), req.Msg.Revision+1)
	progress := time.Tick(progressEvery)
	for err == nil {
		select {
		case batch := <-changes.Chan():
			err = errors.New("the caller has fallen too far behind")
			if batch.CompactRevision == 0 {
				err = stream.Send(withoutSecrets(ctx, pageOf(batch, r.Cluster.Incarnation, req.Msg.Prefixes)))
			}
		case <-progress:
			changes.RequestProgress(id)
		case <-r.StoppingNotify():
			err = errors.New("this member has left its cluster")
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

func pageOf(batch mvcc.WatchResponse, incarnation string, prefixes []string) *ledgerv1.ReadResponse {
	page := &ledgerv1.ReadResponse{Incarnation: incarnation, Revision: batch.Revision}
	for _, event := range batch.Events {
		record := replica.RecordOf(event.Kv)
		page.Revision = record.Revision // a batch that is catching up ends before its own
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) }) {
			page.Records = append(page.Records, record)
		}
	}
	return page
}
