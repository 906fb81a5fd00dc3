package ledger

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A restoredMember has a live leader's heartbeat at the first read. From then on it has one from a backup.
type restoredMember struct {
	ledgerv1.LedgerClient
	backupAge time.Duration
	backup    []byte
}

func (m *restoredMember) Read(_ context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	incarnation, beat := "restored", m.backup
	if m.backup == nil {
		incarnation, beat = "live", newHeartbeat(offset{}, new(uptimes))
		m.backup = encode(heartbeat{ID: "old", Time: time.Now().Add(-m.backupAge)})
	}
	return connect.NewResponse(&ledgerv1.ReadResponse{Incarnation: incarnation, Records: []*ledgerv1.Record{
		{Key: ledgerv1.LeaderKey, Value: encode(Leader{Name: "other"})}, {Key: ledgerv1.HeartbeatKey, Value: beat},
	}}), nil
}

func (*restoredMember) Write(context.Context, *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	return connect.NewResponse(&ledgerv1.WriteResponse{}), nil
}

func TestARestoredHeartbeatPutsOffNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var learnt clock
		_, won := Over(nil, &restoredMember{backupAge: time.Hour}).campaign(t.Context(), Leader{Name: "self"}, nil, &learnt, new(uptimes))
		if !won || learnt.ahead != 0 {
			t.Errorf("won is %v, and the ledger's clock is taken to be %v ahead of one that was right", won, learnt.ahead)
		}
	})
}
