package ledger_test

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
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

// A clockMember's first record is the time. Its second is written as often, and makes a backup grow.
type clockMember struct {
	ledgerv1.UnimplementedLedgerHandler
	ballast []byte
}

func (m clockMember) now() *ledgerv1.ReadResponse {
	revision := time.Now().UnixMilli()
	return &ledgerv1.ReadResponse{Incarnation: "only", Revision: revision, Records: []*ledgerv1.Record{
		{Key: "a", Value: must.Get(time.Now().MarshalText()), Revision: revision}, {Key: "b", Value: m.ballast, Revision: revision},
	}}
}

func (m clockMember) List(_ context.Context, _ *connect.Request[ledgerv1.ListRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	return out.Send(m.now())
}

func (m clockMember) Watch(ctx context.Context, _ *connect.Request[ledgerv1.WatchRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) (err error) {
	for err == nil && wait.For(ctx, 400*time.Millisecond) {
		err = out.Send(m.now())
	}
	return err
}

// Bug 1060. The second member returns after five seconds, if ever, and the third never does.
func TestAContinuousBackupStaysFreshWhileItsFileIsBegunAgain(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // go.dev/issue/78156
	for name, test := range map[string]struct {
		ballast int
		returns bool
	}{"a member returns": {returns: true}, "the file has grown": {ballast: 512 << 10}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, began := must.Get(pki.NewAuthority()), time.Now()
				listener, late := bufconn.Listen(16<<20), bufconn.Listen(16<<20)
				id, member := must.Get(authority.Identity(pki.Store, "store")), clockMember{ballast: make([]byte, test.ballast)}
				rand.Read(member.ballast)
				_, handler := ledgerv1.NewLedgerHandler(member)
				go daemon.Serve(t.Context(), listener, id, handler)
				go daemon.Serve(t.Context(), late, must.Get(authority.Identity(pki.Store, "late")), handler)
				addrs := []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}
				client := ledger.OpenVia(func(ctx context.Context, _, address string) (net.Conn, error) {
					if addr := netip.MustParseAddrPort(address).Addr(); addr == addrs[0] {
						return listener.DialContext(ctx)
					} else if addr == addrs[1] && test.returns && time.Since(began) > 5*time.Second {
						return late.DialContext(ctx)
					}
					wait.For(t.Context(), 3*time.Second)
					return nil, os.ErrDeadlineExceeded
				}, must.Get(authority.Identity(pki.Controller, "c")), addrs)
				defer client.Close()
				path := filepath.Join(t.TempDir(), "only.backup")
				var keeping sync.WaitGroup
				t.Cleanup(keeping.Wait)
				keeping.Go(func() {
					client.KeepBackups(t.Context(), filepath.Dir(path), func(context.Context) bool { return true })
				})

				time.Sleep(8 * time.Second)
				first := must.Get(os.Open(path)) // which keeps its inode from being used again
				defer first.Close()
				for range 20 {
					time.Sleep(time.Second)
					synctest.Wait()
					var taken time.Time
					must.Do(t, taken.UnmarshalText(must.Get(ledger.ParseBackup(must.Get(os.ReadFile(path)), id))[0].Value))
					if age := time.Since(taken); age > 2*time.Second {
						t.Errorf("after %v the backup is %v old", time.Since(began), age)
					}
				}
				if os.SameFile(must.Get(first.Stat()), must.Get(os.Stat(path))) {
					t.Error("the file was never begun again")
				}
			})
		})
	}
}
