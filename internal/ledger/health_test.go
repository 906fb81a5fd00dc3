package ledger_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A cutMember answers every read at once, unless it is cut off.
type cutMember struct {
	ledgerv1.LedgerClient
	cut atomic.Bool
}

func (m *cutMember) Read(context.Context, *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	if m.cut.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no route to host"))
	}
	return connect.NewResponse(&ledgerv1.ReadResponse{Incarnation: "first"}), nil
}

func TestADaemonIsUnhealthyForAsLongAsItHasNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := new(cutMember)
		check := ledger.Over(nil, member).Monitor(t.Context())
		for _, step := range []struct {
			name    string
			cut     bool
			lasts   time.Duration
			healthy bool
		}{
			{"a quiet store", false, time.Hour, true},
			{"an election", true, 5 * time.Second, true},
			{"after it", false, time.Second, true},
			{"a lasting cut", true, 15 * time.Second, false},
			{"the same cut, much later", true, time.Minute, false},
			{"its repair", false, time.Second, true},
		} {
			member.cut.Store(step.cut)
			time.Sleep(step.lasts)
			if err := check(); (err == nil) != step.healthy {
				t.Errorf("%s: the check says %v", step.name, err)
			}
		}
	})
}
