package store

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/ferry/internal/pki"
)

func TestRoutineCallsKeepNobodyElseWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(prometheus.NewCounter(prometheus.CounterOpts{Name: "shed"}))
		admitted := func(role pki.Role, routine bool, calls int) (n int) {
			for range calls {
				if _, err := a.enter(context.Background(), role, routine, 1); err == nil {
					n++
				} else if connect.CodeOf(err) != connect.CodeUnavailable {
					t.Fatalf("a caller would not try again after %v", err)
				}
			}
			return n
		}
		const calls = 1000 // none of which ever ends
		routine, urgent, controller := admitted(pki.Host, true, calls), admitted(pki.Host, false, calls), admitted(pki.Controller, false, calls)
		if routine != maxRoutineCalls || urgent != maxUrgentCalls || controller != calls {
			t.Errorf("the store admitted %d routine calls, %d urgent ones and %d of a controller's, want %d, %d and %d", routine, urgent, controller, maxRoutineCalls, maxUrgentCalls, calls)
		}
	})
}
