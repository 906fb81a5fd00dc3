package ledger_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const slowPages = 100

// A slowMember sends a record every five seconds, and then ends its list with an error, or with nil.
type slowMember struct {
	ledgerv1.UnimplementedLedgerHandler
	end error
}

func (m slowMember) List(ctx context.Context, _ *connect.Request[ledgerv1.ListRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	for range slowPages {
		if err := out.Send(&ledgerv1.ReadResponse{Records: []*ledgerv1.Record{{Key: "k", Value: []byte("v")}}}); err != nil || !wait.For(ctx, 5*time.Second) {
			return errors.Join(err, ctx.Err())
		}
	}
	return m.end
}

// Bugs 92 and 104.
func TestABackupGoesOnForAsLongAsItGetsFurther(t *testing.T) {
	for _, end := range []error{nil, connect.NewError(connect.CodeUnavailable, errors.New("the member has left"))} {
		synctest.Test(t, func(t *testing.T) {
			authority, listener := must.Get(pki.NewAuthority()), bufconn.Listen(1<<20)
			_, handler := ledgerv1.NewLedgerHandler(slowMember{end: end})
			go daemon.Serve(t.Context(), listener, must.Get(authority.Identity(pki.Store, "store")), handler)
			dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
			client := ledger.OpenVia(dial, must.Get(authority.Identity(pki.Controller, "c")), []netip.Addr{netip.MustParseAddr("127.0.0.1")})
			defer client.Close()
			records, err := client.Backup(t.Context(), io.Discard)
			if end == nil && (err != nil || records != slowPages) || end != nil && !errors.Is(err, ledger.ErrUnavailable) {
				t.Errorf("a list that ends with %v gave %d records, and %v", end, records, err)
			}
		})
	}
}
