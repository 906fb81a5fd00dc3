package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/store/replica"
)

const watchHeartbeat = 100 * time.Millisecond

// A watcher is one caller's stream, and how far it has come.
type watcher struct {
	stream   *connect.ServerStream[ledgerv1.WatchResponse]
	replica  *replica.Replica
	prefixes []string
	revision int64
}

func (s service) Watch(ctx context.Context, req *connect.Request[ledgerv1.WatchRequest], stream *connect.ServerStream[ledgerv1.WatchResponse]) error {
	w := watcher{stream: stream, prefixes: req.Msg.Prefixes, revision: req.Msg.Revision}
	// A member that has been left behind must not lead a caller back to its
	// incarnation, so even a watch that carries on starts with a read.
	now, err := s.attempt(ctx, func(ctx context.Context, r *replica.Replica) (*ledgerv1.ReadResponse, error) {
		w.replica = r
		return r.Read(ctx, nil)
	})
	if err != nil {
		return err
	}
	if req.Msg.Incarnation != now.Incarnation || w.revision < w.replica.KV().FirstRev() {
		w.revision = now.Revision
		err = w.snapshot(ctx)
	}
	if err == nil {
		err = w.follow(ctx)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

func (w *watcher) send(resp *ledgerv1.WatchResponse) error {
	resp.Incarnation, resp.Revision = w.replica.Cluster.Incarnation, w.revision
	return w.stream.Send(resp)
}

func (w *watcher) snapshot(ctx context.Context) error {
	page := func(records []*ledgerv1.Record) error {
		return w.send(&ledgerv1.WatchResponse{Records: records, Snapshot: true, More: true})
	}
	if err := page(nil); err != nil { // tells the caller to be patient
		return err
	}
	for _, prefix := range w.prefixes {
		if err := w.replica.Scan(ctx, prefix, w.revision, page); err != nil {
			return err
		}
	}
	return w.send(&ledgerv1.WatchResponse{Snapshot: true})
}

// follow watches every key, so that the caller learns of each revision even
// when it has no interest in the change.
func (w *watcher) follow(ctx context.Context) error {
	changes := w.replica.Watchable().NewWatchStream()
	defer changes.Close()
	if _, err := changes.Watch(ctx, 0, []byte{0}, []byte{0xff}, w.revision+1); err != nil {
		return err
	}
	heartbeat := time.NewTicker(watchHeartbeat)
	defer heartbeat.Stop()
	for {
		var err error
		select {
		case batch := <-changes.Chan():
			err = w.pass(batch)
		case <-heartbeat.C:
			if w.replica.HasLeader() {
				err = w.send(new(ledgerv1.WatchResponse))
			}
		case <-w.replica.StoppingNotify():
			err = errors.New("this member has left its cluster")
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

func (w *watcher) pass(batch mvcc.WatchResponse) error {
	if batch.CompactRevision != 0 {
		return errors.New("the caller has fallen behind the history that is kept")
	}
	resp := new(ledgerv1.WatchResponse)
	for _, event := range batch.Events {
		record := replica.RecordOf(event.Kv)
		w.revision = record.Revision
		if slices.ContainsFunc(w.prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) }) {
			resp.Records = append(resp.Records, record)
		}
	}
	return w.send(resp)
}

// A bulletin is the member's status, and word of when there is a newer one.
type bulletin struct {
	status     *ledgerv1.StatusResponse
	superseded chan struct{}
}

// publish tells every client of a change in the member's status.
func (m *member) publish(status *ledgerv1.StatusResponse) {
	old := m.bulletin.Load()
	if old != nil && proto.Equal(old.status, status) {
		return
	}
	if err := ledger.Distrust(m.Identity, status.Revoked); err != nil {
		m.Log.Error("cannot read the revocations", "error", err)
	}
	m.bulletin.Store(&bulletin{status, make(chan struct{})})
	if old != nil {
		close(old.superseded)
	}
}

// announce keeps the bulletin current until ctx ends. Thousands of clients
// follow it, so they must not each poll.
func (m *member) announce(ctx context.Context) {
	for tick := time.Tick(busyRound); ctx.Err() == nil; <-tick {
		status := new(ledgerv1.StatusResponse)
		if self, r := m.state(); self.Serving() {
			status.Leader, status.Incarnation = self.Leads, self.Cluster.Incarnation
			status.Revoked = r.Peek(ctx, ledgerv1.RevokedKey)
		}
		m.publish(status)
	}
}

func (s service) Status(ctx context.Context, _ *connect.Request[ledgerv1.StatusRequest], stream *connect.ServerStream[ledgerv1.StatusResponse]) error {
	for {
		latest := s.bulletin.Load()
		if err := stream.Send(latest.status); err != nil {
			return err
		}
		select {
		case <-latest.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
