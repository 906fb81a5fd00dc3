package cli

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// These tests are of bug 228: the leader changes just after it has removed a VM's record.

// A muteStore removes the record of db, and does not tell the caller.
type muteStore struct {
	ledgerv1.LedgerClient
	removed chan struct{}
}

func (s *muteStore) Write(ctx context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	response, err := s.LedgerClient.Write(ctx, req)
	removes := func(c *ledgerv1.Change) bool {
		return c.Old.GetKey() == ledgerv1.VMPrefix+"db" && c.Value != nil && len(c.Value) == 0
	}
	if err != nil || !slices.ContainsFunc(req.Msg.Changes, removes) {
		return response, err
	}
	wait.Wake(s.removed)
	<-ctx.Done()
	return nil, ctx.Err()
}

func newMuteRig(t *testing.T) (*rig, *muteStore) {
	mute := &muteStore{removed: make(chan struct{}, 1)}
	return newRigWith(t, func(r *rig) *ledger.Client {
		id := r.store.Identity(pki.Controller, "controller")
		mute.LedgerClient = ledgerv1.NewLedgerClient(daemon.Client(id, pki.Store, ""), daemon.URL(r.store.Addrs[0], fleet.StorePort))
		return ledger.Over(id, mute)
	}), mute
}

// newRigWithMuteStore also returns what deletes db, and restarts the leader once the record is gone.
func newRigWithMuteStore(t *testing.T) (r *rig, deleteDB func()) {
	r, mute := newMuteRig(t)
	return r, func() {
		deleted := make(chan result, 1)
		go func() { deleted <- r.run("vm delete db") }()
		select {
		case <-mute.removed:
		case got := <-deleted:
			t.Fatalf("the deletion removed no record, and ended with %+v", got)
		}
		r.afterLeaderRestarts()
		if got := <-deleted; got.code != 0 {
			t.Fatalf("the deletion ended with %+v", got)
		}
	}
}

func TestANewLeaderFinishesADeletionWhileTheStoreRecovers(t *testing.T) {
	t.Parallel()
	r, deleteDB := newRigWithMuteStore(t)
	r.expect(0, "vm create db --at r0h0")
	restored := r.record("db")
	r.afterPowerCut(func() {
		r.store.Wipe()
		_, _, err := r.ledger.Swap(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")), restored)
		must.Do(t, err)
	})
	r.expect(0, "host down r0h0")
	r.await("the other hosts have reported", func() bool { return r.haveReported("r0h1", "r1h0") })
	deleteDB()
	if r.fenceAndComplete(); r.exists("db") {
		t.Error("the deleted VM has come back")
	}
	r.await("nothing is left of the deletion", func() bool { return len(must.Get(r.ledger.Documents(t.Context(), "deleting/"))) == 0 })
}

func (r *rig) haveReported(hosts ...string) bool {
	var vouched inventory.Vouched
	_ = json.Unmarshal(must.Get(r.ledger.Document(r.Context(), "vouched")), &vouched) // there may be none yet
	return slices.Equal(vouched.Hosts, hosts)
}

func TestADeletionThatANewLeaderFinishesOutlastsAWipe(t *testing.T) {
	t.Parallel()
	r, deleteDB := newRigWithMuteStore(t)
	r.expect(0, "vm create db --at r0h0")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	deleteDB()
	r.wantDBToStayDeletedAfterAWipe()
}

func (r *rig) wantDBToStayDeletedAfterAWipe() {
	r.afterPowerCut(r.store.Wipe)
	if !slices.ContainsFunc(must.Get(r.ledger.Tombstones(r.Context())), func(t ledger.Tombstone) bool { return t.Name == "db" }) {
		r.Error("no tombstone keeps r0h0 from putting the deleted VM back")
	}
}

func TestADeletionThatNobodyRepeatsOutlastsAWipe(t *testing.T) {
	t.Parallel()
	for name, storeRestarts := range map[string]bool{"the leader changes": false, "the store restarts too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, mute := newMuteRig(t)
			r.expect(0, "vm create db --at r0h0")
			r.setDead("r0h0", true)
			r.expect(0, "host down r0h0")
			ctx, giveUp := context.WithCancel(t.Context())
			go r.api(pki.Operator).DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{"db"}})
			<-mute.removed
			r.afterPowerCut(func() {
				if giveUp(); storeRestarts {
					r.store.Restart()
				}
			})
			r.await("nothing is left of the deletion", func() bool { return len(must.Get(r.ledger.Documents(t.Context(), "deleting/"))) == 0 })
			r.wantDBToStayDeletedAfterAWipe()
		})
	}
}
