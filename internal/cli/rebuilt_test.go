package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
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
	for name, c := range map[string]struct{ enrolled, restored bool }{
		"one who joined, and no backup":     {enrolled: true},
		"the first operator, and a backup":  {restored: true},
		"the first operator, and no backup": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var early testing.TB = t
			if !c.enrolled && !c.restored {
				bug := knownbug.Expect(t, 155, "the revoked operator is admitted")
				defer bug.End()
				early = bug
			}
			var thiefs, danas *pki.Identity
			r := revokeAndRebuild(t, func(r *rig) {
				thiefs, danas = r.certify(thief.Name, c.enrolled), r.certify("dana", c.enrolled)
				var saved bytes.Buffer
				must.Get(r.ledger.Backup(t.Context(), &saved))
				time.Sleep(time.Second) // a certificate's times are in seconds
				if r.store.Replace(); c.restored {
					r.store.Restore(saved.Bytes())
				}
				r.setDead("r0h1", true)
				r.setDead("r1h0", true)
			})
			admits := func(id *pki.Identity) bool {
				client := ledger.Open(id, r.store.Addrs)
				defer client.Close()
				_, err := client.Incarnation(t.Context())
				return err == nil
			}
			if admits(thiefs) {
				early.Error("the revoked operator is admitted")
			}
			if !admits(r.certify("dana", c.enrolled)) {
				t.Error("an operator whose certificate has been reissued is refused")
			}
			r.setDead("r1h0", false)
			if early != t { // who is admitted all along
				r.await("the host's list has been read", func() bool { return !admits(thiefs) })
			}
			r.await("the other operator's old certificate is admitted", func() bool { return admits(danas) })
			if admits(thiefs) {
				t.Error("the revoked operator is admitted once a host has reported")
			}
		})
	}
}

func TestMachinesThatAreRebuiltLongAfterInitDoNotTakeItsOperatorOnTrust(t *testing.T) {
	t.Parallel()
	for days, admitted := range map[int]bool{6: true, 8: false} {
		store := storetest.Start(t)
		first := store.Client(pki.Operator, "admin")
		store.Stop()
		firstStart := time.Now().AddDate(0, 0, days).Format(time.RFC3339)
		must.Do(t, os.WriteFile(filepath.Join(store.CertsDir(), "uninformed-since"), []byte(firstStart), 0o600))
		store.Wipe()
		if _, err := first.Incarnation(t.Context()); (err == nil) != admitted {
			t.Errorf("%d days after ferry init, its operator gets: %v", days, err)
		}
	}
}

func (r *rig) certify(operator string, enrolled bool) *pki.Identity {
	dir, request := r.TempDir(), pki.NewRequest()
	grant := pki.Grant{Peer: pki.Peer{Role: pki.Operator, Name: operator}, Enrolled: enrolled}
	must.Do(r, request.Save(dir, must.Get(r.store.Authority.Sign(grant, request.PublicKey()))))
	return must.Get(pki.Load(dir))
}

func TestARevocationThatNoHostHasStoredIsNotConfirmed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, host := range []string{"r0h0", "r0h1", "r1h0"} {
		r.setDead(host, true)
	}
	r.expect(exitFailed, "revoke operator thief --force", "is revoked, but", "no host has stored")
	r.setDead("r1h0", false)
	r.await("the host gets the revocation by itself", func() bool { return r.listedRevocations("r1h0") > 0 })
}

func TestTheHostsKeepARevocationForEachHostOfTheLargestFleet(t *testing.T) {
	t.Parallel()
	revoked := pki.Revocations{}
	for i := range 16000 {
		revoked[fmt.Sprint("host r", i/40, "h", i%40)] = int(time.Now().UnixMilli()) + 977*i
	}
	r := newRigWith(t, func(r *rig) *ledger.Client {
		id := r.store.Identity(pki.Controller, "controller")
		id.Distrust(revoked)
		client := ledger.Open(id, r.store.Addrs)
		t.Cleanup(client.Close)
		return client
	})
	r.await("a host keeps them all", func() bool { return r.listedRevocations("r1h0") == len(revoked) })
	if size := len(listAgent{rig: r, host: "r1h0"}.hostList().Body); size > 512<<10 {
		t.Errorf("the list takes %d bytes", size)
	}
}
