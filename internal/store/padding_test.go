package store_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The thief makes each record that his revocation would change as large as the store lets him.
func TestAThiefCannotStopHisRevocationByPaddingTheRecords(t *testing.T) {
	t.Parallel()
	awaitRoomFor(t, 1)
	s, thief := storetest.Start(t), pki.Peer{Role: pki.Operator, Name: "thief"}
	controller := s.Client(pki.Controller, "c0")
	incarnation := must.Get(controller.Incarnation(t.Context()))
	raw := ledgerv1.NewLedgerClient(daemon.Client(s.Identity(thief.Role, thief.Name), pki.Store, ""), daemon.URL(s.Addrs[0], fleet.StorePort))
	for _, key := range []string{ledgerv1.RevokedPrefix + thief.String(), ledgerv1.RevokedKey} {
		for _, size := range []int{ledgerv1.MaxWriteBytes * 3 / 4, ledgerv1.MaxRevokedBytes} {
			junk := pki.Revocations{}
			for i := range size / 76 { // the bytes of each
				junk[fmt.Sprintf("viewer %s%06d", strings.Repeat("x", 58), i)] = 1
			}
			change := &ledgerv1.Change{Old: &ledgerv1.Record{Key: key}, Value: must.Get(json.Marshal(junk))}
			_, _ = raw.Write(t.Context(), connect.NewRequest(&ledgerv1.WriteRequest{Incarnation: incarnation, Changes: []*ledgerv1.Change{change}})) // which may be refused
		}
	}
	must.Do(t, controller.Revoke(t.Context(), thief))

	// Only the store's disk knows it now.
	controller.Close()
	s.Stop()
	must.Do(t, os.RemoveAll(filepath.Join(s.CertsDir(), pki.RevokedFile)))
	s.Restart()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fresh := s.Client(pki.Controller, "c1")
	must.Do(t, wait.Until(ctx, func() error {
		if revoked, err := fresh.Revocations(ctx); err != nil || revoked.Generation(thief) == 0 {
			return errors.Join(err, errors.New("the thief is not revoked"))
		}
		return nil
	}))
}
