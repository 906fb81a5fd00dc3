package store_test

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAMemberThatHasRestartedTellsALeaderTheAgeOfTheLastHeartbeat(t *testing.T) {
	t.Parallel()
	awaitRoomFor(t, 1)
	s := storetest.Start(t)
	id := s.Identity(pki.Controller, "c0")
	read := func() (ledgerv1.LedgerClient, *ledgerv1.ReadResponse) {
		member := ledgerv1.NewLedgerClient(daemon.Client(id, pki.Store, ""), daemon.URL(s.Addrs[0], fleet.StorePort))
		return member, must.Get(member.Read(t.Context(), connect.NewRequest(&ledgerv1.ReadRequest{Keys: []string{ledgerv1.HeartbeatKey}}))).Msg
	}

	// The last leader's clock was an hour behind the next one's.
	member, found := read()
	beat := must.Get(json.Marshal(map[string]any{"id": "last", "time": time.Now().Add(-time.Hour), "uptimes": map[string]int64{found.Boot: found.UptimeNs}}))
	must.Get(member.Write(t.Context(), connect.NewRequest(&ledgerv1.WriteRequest{
		Incarnation: found.Incarnation, Changes: []*ledgerv1.Change{{Old: found.Records[0], Value: beat}},
	})))
	s.Restart()

	ctx, end := context.WithTimeout(t.Context(), time.Minute)
	defer end()
	var ahead time.Duration
	s.Client(pki.Controller, "c0").Lead(ctx, ledger.Leader{Name: "c0"}, func(term context.Context) {
		ahead = ledger.Ahead(term)
		end()
	})
	if (ahead + time.Hour).Abs() > 10*time.Minute {
		t.Errorf("the leader takes the ledger's clock to be %v ahead of its own; want an hour behind", ahead)
	}
}
