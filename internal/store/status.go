package store

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/store/replica"
)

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
	m.bulletin.Store(&bulletin{status, make(chan struct{})})
	if old != nil {
		close(old.superseded)
	}
}

func (m *member) distrust(revoked []byte) {
	if err := ledger.Distrust(m.Identity, revoked); err != nil {
		m.Log.Error("cannot read the revocations", "error", err)
	}
}

// readRevocations has the member refuse all that the replica says is revoked. The list of them all may be full.
func (m *member) readRevocations(ctx context.Context, r *replica.Replica) {
	m.distrust(r.Peek(ctx, ledgerv1.RevokedKey))
	_ = r.Scan(ctx, ledgerv1.RevokedPrefix, 0, func(records []*ledgerv1.Record) error { // the member soon reads them again
		for _, record := range records {
			m.distrust(record.Value)
		}
		return nil
	})
}

// announce keeps the bulletin current until ctx ends. Thousands of clients
// follow it, so they must not each poll.
func (m *member) announce(ctx context.Context) {
	var readAll time.Time
	for tick := time.Tick(busyRound); ctx.Err() == nil; <-tick {
		status := new(ledgerv1.StatusResponse)
		if self, r := m.state(); self.Serving() {
			status.Leader, status.Incarnation = self.Leads, self.Cluster.Incarnation
			if time.Since(readAll) > idleRound {
				m.readRevocations(ctx, r)
				readAll = time.Now()
			} else {
				m.distrust(r.Peek(ctx, ledgerv1.RevokedKey))
			}
		}
		// The member may remember more than a restored replica does.
		status.Revoked = ledger.Distrusted(m.Identity)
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
