package enroll

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A slowStore is empty, and counts the reads that it serves at once.
type slowStore struct {
	ledgerv1.LedgerClient
	serving, most atomic.Int64
}

func (s *slowStore) Read(_ context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	defer s.serving.Add(-1)
	for now := s.serving.Add(1); now > s.most.Load(); {
		s.most.Store(now)
	}
	time.Sleep(20 * time.Millisecond)
	return connect.NewResponse(&ledgerv1.ReadResponse{Records: []*ledgerv1.Record{{Key: req.Msg.Keys[0]}}}), nil
}

func TestAStrangerCannotFloodTheStoreThroughAController(t *testing.T) {
	t.Parallel()
	authority, store, addr := must.Get(pki.NewAuthority()), new(slowStore), storetest.Loopback()
	id := must.Get(authority.Identity(pki.Controller, "c0"))
	server := Server{Authority: authority, Identity: id, Ledger: ledger.Over(id, store)}
	go server.Serve(t.Context(), &daemon.Node{Config: daemon.Config{Addr: addr}, Identity: id})

	stranger := Client{controllers: []netip.Addr{addr}, http: daemon.ClientTLS(nil, pki.StrangerTLS(authority.Fingerprint()))}
	var tries sync.WaitGroup
	for i := range 200 {
		tries.Go(func() {
			guess := &enrollv1.JoinRequest{Secret: fmt.Sprint("guess", i), Name: "eve", PublicKey: pki.NewRequest().PublicKey()}
			if _, err := ask(t.Context(), stranger, enrollv1.EnrollClient.Join, guess); err == nil {
				t.Error("a guessed secret was taken")
			}
		})
	}
	tries.Wait()
	// A client that is slow to take its answer asks again, so a turn can have more than one read.
	if most := store.most.Load(); most == 0 || most > 8*joinsAtOnce {
		t.Errorf("the controller made %d reads at once", most)
	}
}
