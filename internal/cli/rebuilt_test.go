package cli

import (
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are about control machines that are rebuilt, and remember no revocation.

var thief = pki.Peer{Role: pki.Operator, Name: "thief"}

// revokeAndRebuild revokes the thief once the hosts have a list, and then replaces the store's machine and the controller's.
func revokeAndRebuild(t *testing.T, meanwhile func(r *rig)) *rig {
	var id *pki.Identity
	r := newRigWith(t, func(r *rig) *ledger.Client {
		id = r.store.Identity(pki.Controller, "controller")
		return ledger.Open(id, r.store.Addrs)
	})
	r.expect(0, "vm create db --at r1h0")
	id.Distrust(pki.Revocations{thief.String(): 1}) // not through the store, or the rig's own client would remember it
	r.await("every host has a list with the revocation", func() bool {
		return r.listedRevocations("r0h0") > 0 && r.listedRevocations("r0h1") > 0 && r.listedRevocations("r1h0") > 0
	})
	r.afterPowerCut(func() {
		r.controllersLedger.Close()
		r.store.Replace()
		must.Do(t, os.Remove(r.disk))
		r.controllersLedger = r.store.Client(pki.Controller, "controller")
		meanwhile(r)
	})
	return r
}

func (r *rig) listedRevocations(host string) int {
	list, _ := backup.OpenList(listAgent{rig: r, host: host}.hostList(), r.store.Authority) // it may have none yet
	return len(list.Revoked)
}

// isRevoked asks the store, as a node that has heard nothing else.
func (r *rig) isRevoked(holder pki.Peer) bool {
	return must.Get(r.store.Client(pki.Operator, "dana").Revocations(r.Context())).Generation(holder) > 0
}

func TestARevocationOutlastsEveryControlMachine(t *testing.T) {
	t.Parallel()
	r := revokeAndRebuild(t, func(*rig) {})
	r.await("the store has the revocation again", func() bool { return r.isRevoked(thief) })
}

func TestARevocationIsConfirmedOnlyOnceTheHostsKeepIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.expect(0, "revoke operator thief --force")
	for _, host := range []string{"r0h0", "r0h1", "r1h0"} {
		if r.listedRevocations(host) == 0 {
			t.Errorf("%s could not tell rebuilt control machines of the revocation", host)
		}
	}
}

func TestAHostCannotRevokeByItsList(t *testing.T) {
	t.Parallel()
	victim := pki.Peer{Role: pki.Operator, Name: "victim"}
	var forged *agentv1.HostList
	r := revokeAndRebuild(t, func(r *rig) {
		list := must.Get(backup.OpenList(listAgent{rig: r, host: "r0h1"}.hostList(), r.store.Authority))
		list.Edition.Number += 1 << 40
		list.Revoked.Revoke(victim)
		forged = must.Get(list.Sign(must.Get(pki.NewAuthority())))
		r.hostLists.Store("r0h1", forged)
	})
	r.await("the forged list is discarded", func() bool { return listAgent{rig: r, host: "r0h1"}.hostList() != forged })
	if r.isRevoked(victim) {
		t.Error("a host has revoked an operator")
	}
}

func TestARevocationHoldsBeforeAnyHostHasReportedToRebuiltMachines(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, 155, "is admitted")
	defer bug.End()
	r := revokeAndRebuild(t, func(r *rig) {
		r.setDead("r0h1", true)
		r.setDead("r1h0", true)
	})
	if _, err := r.store.Client(thief.Role, thief.Name).Incarnation(t.Context()); err == nil {
		bug.Error("the revoked operator is admitted")
	}
}
