package enroll

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"strings"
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
	"github.com/tallowmere/ferry/internal/system/wait"
)

func TestWhatEndsAToken(t *testing.T) {
	eve, dana := pki.Peer{Role: pki.Operator, Name: "eve"}, pki.Peer{Role: pki.Viewer, Name: "dana"}
	newHosts, oldHost := pki.Peer{Role: pki.Host}, pki.Peer{Role: pki.Host, Name: "old"}
	revoke := func(holder pki.Peer) func(rig, Token) {
		return func(r rig, _ Token) { must.Do(r, r.operator.Revoke(r.Context(), holder, true)) }
	}
	restart := func(r rig, _ Token) { r.store.Restart() }
	promote := func(r rig, token Token) {
		must.Do(r, r.store.Client(eve.Role, eve.Name).UpdateDocument(r.Context(), invitationKey(token.Secret), func(value []byte) ([]byte, error) {
			return bytes.Replace(value, []byte(pki.Viewer), []byte(pki.Controller), 1), nil
		}))
	}
	tests := []struct {
		story   string
		admits  pki.Peer
		then    func(rig, Token)
		refusal string
	}{
		{"its maker is revoked", dana, revoke(eve), "who made the token has been revoked"},
		{"the maker of a token for hosts is revoked", newHosts, revoke(eve), "who made the token has been revoked"},
		{"its holder is revoked before using it", dana, revoke(dana), "viewer dana has been revoked"},
		{"a host that may know it is revoked", newHosts, revoke(oldHost), "may know it"},
		{"it is altered in the store", dana, promote, "get a new one"},
		{"the store may have forgotten its use", dana, restart, "cannot tell whether it has been used"},
		{"a token for hosts outlasts a restart", newHosts, restart, ""},
		{"a token for hosts outlasts a viewer", newHosts, revoke(dana), ""},
		{"a named token outlasts another holder", dana, revoke(oldHost), ""},
	}
	for _, test := range tests {
		t.Run(test.story, func(t *testing.T) {
			r := newRig(t)
			token := must.Get(NewClient(r.store.Identity(eve.Role, eve.Name), r.controllers).Invite(t.Context(), test.admits, time.Hour))
			test.then(r, token)
			_, err := r.join(token, dana.Name)
			if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
				t.Errorf("got %v, want %q", err, test.refusal)
			}
			if _, err := r.join(r.token(test.admits.Role, test.admits.Name, time.Hour), "dana"); err != nil && test.refusal != "" {
				t.Errorf("a new token does not work either: %v", err)
			}
		})
	}
}

// The backup has the token, and does not have the hosts that have joined with it.
func TestARestoreLetsNoTokenTakeTheNameOfAHostThatJoinedLater(t *testing.T) {
	r := newRig(t)
	token := r.token(pki.Host, "", time.Hour)
	var backup bytes.Buffer
	must.Get(r.store.Client(pki.Operator, "admin").Backup(t.Context(), &backup))
	must.Get(r.join(token, "r0h0"))
	r.store.Restore(backup.Bytes())
	if _, err := r.join(token, "r0h0"); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a second machine joined as r0h0, and got %v", err)
	}
	must.Get(r.join(r.token(pki.Host, "", time.Hour), "r0h1"))
}

// serve starts another controller, which knows only what its directory tells it.
func (r rig) serve(ctx context.Context, dir string) (operator Client, id *pki.Identity) {
	node := must.Get(daemon.Start(ctx, pki.Controller, daemon.Config{Addr: storetest.Loopback(), Store: r.store.Addrs, Certs: dir, Data: r.TempDir()}))
	server := Server{Authority: r.store.Authority, Identity: node.Identity, Ledger: ledger.Open(node.Identity, r.store.Addrs), Store: r.store.Addrs, Reflectors: r.store.Addrs, Certs: dir}
	r.Cleanup(node.Wait) // or it might write while its directory is being removed
	context.AfterFunc(ctx, server.Ledger.Close)
	go server.Serve(ctx, node)
	return NewClient(r.store.Identity(pki.Operator, "admin"), []netip.Addr{node.Addr}), node.Identity
}

// lonelyRig is a store whose controllers the test starts and stops.
func lonelyRig(t *testing.T) (r rig, controllerDir string) {
	t.Parallel()
	r, controllerDir = rig{T: t, store: storetest.Start(t)}, t.TempDir()
	must.Do(t, r.store.Authority.Issue(controllerDir, pki.Controller, "c0"))
	return r, controllerDir
}

// joinAndRevoke returns the directory of a revoked operator. No controller runs afterwards.
func (r rig) joinAndRevoke(controllerDir string) (stolen string) {
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	operator, _ := r.serve(ctx, controllerDir)
	dana := pki.Peer{Role: pki.Operator, Name: "dana"}
	stolen = must.Get(r.join(must.Get(operator.Invite(ctx, dana, time.Hour)), dana.Name))
	must.Do(r, operator.Revoke(ctx, dana, false))
	return stolen
}

func TestAMemberRemembersARevocationThroughAWipeWithNoController(t *testing.T) {
	r, dir := lonelyRig(t)
	stolen := r.joinAndRevoke(dir)
	r.await(func() error {
		member := must.Get(pki.Load(r.store.CertsDir()))
		if must.Do(t, member.RecallRevocations(r.store.CertsDir())); len(member.Revocations()) == 0 {
			return errors.New("the member has not written the revocation to its disk")
		}
		return nil
	})
	r.store.Wipe()
	if r.isAdmitted(stolen) {
		t.Error("the wiped store admits a revoked operator")
	}
}

func TestARestartedControllerGivesItsRevocationsToAStoreOnNewMachines(t *testing.T) {
	r, dir := lonelyRig(t)
	stolen := r.joinAndRevoke(dir)
	r.store.Replace()
	r.serve(t.Context(), dir)
	r.awaitRefusal(stolen)
}

func TestANewDaemonKnowsTheRevocationsBeforeItReachesTheStore(t *testing.T) {
	r := newRig(t)
	must.Do(t, r.operator.Revoke(t.Context(), pki.Peer{Role: pki.Operator, Name: "dana"}, true))
	dir := must.Get(r.join(r.token(pki.Host, "", time.Hour), "r0h0"))
	id := must.Get(pki.Load(dir))
	if must.Do(t, id.RecallRevocations(dir)); len(id.Revocations()) != 1 {
		t.Errorf("the new host knows of %v", id.Revocations())
	}

	must.Do(t, must.Get(pki.NewAuthority()).Issue(dir, pki.Host, "r0h0"))
	id = must.Get(pki.Load(dir))
	if must.Do(t, id.RecallRevocations(dir)); len(id.Revocations()) != 0 {
		t.Errorf("the host took %v to another cluster", id.Revocations())
	}
}

// The certificate is of a later generation, and no machine is left that knows why.
func TestRevokeHoldsThoughEverybodyHasForgottenAnEarlierOne(t *testing.T) {
	r := newRig(t)
	host := pki.Peer{Role: pki.Host, Name: "r0h0"}
	for _, generation := range []int{1, 7, int(time.Now().UnixMilli()) - 1} {
		host.Name = fmt.Sprint("h", generation)
		stolen, key := t.TempDir(), pki.NewRequest()
		must.Do(t, key.Save(stolen, must.Get(r.store.Authority.Sign(pki.Grant{Peer: host, Generation: generation}, key.PublicKey()))))
		must.Do(t, r.operator.Revoke(t.Context(), host, true))
		r.awaitRefusal(stolen)
	}
}

func TestNoCertificateIsIssuedThatCouldNotBeRevoked(t *testing.T) {
	r := newRig(t)
	forger := r.store.Identity(pki.Operator, "eve")
	forger.Distrust(pki.Revocations{"operator mallory": math.MaxInt})
	direct := ledger.Open(forger, r.store.Addrs)
	defer direct.Close()
	must.Do(t, direct.Revoke(t.Context(), pki.Peer{Role: pki.Viewer, Name: "anybody"})) // which writes all that she distrusts

	if _, err := r.join(r.token(pki.Operator, "mallory", time.Hour), "mallory"); err == nil {
		t.Error("an operator got a certificate of the last generation, which no revocation can end")
	}
}

func TestADaemonThatIsStoppedKeepsWhatItHasJustHeard(t *testing.T) {
	dir, authority := t.TempDir(), must.Get(pki.NewAuthority())
	must.Do(t, authority.Issue(dir, pki.Host, "r0h0"))
	addr := storetest.Loopback()
	ctx, stop := context.WithCancel(t.Context())
	node := must.Get(daemon.Start(ctx, pki.Host, daemon.Config{Addr: addr, Store: []netip.Addr{addr}, Certs: dir, Data: t.TempDir()}))
	node.Identity.Distrust(pki.Revocations{"operator dana": 1})
	stop()
	node.Wait()
	id := must.Get(pki.Load(dir))
	if must.Do(t, id.RecallRevocations(dir)); len(id.Revocations()) != 1 {
		t.Errorf("after a restart it knows of %v", id.Revocations())
	}
}

// An operator may write any record, and so this one.
func TestAThiefCannotStopHisRevocationByDamagingTheRecord(t *testing.T) {
	r := newRig(t)
	eve := pki.Peer{Role: pki.Operator, Name: "eve"}
	stolen := must.Get(r.join(r.token(eve.Role, eve.Name, time.Hour), eve.Name))
	store := ledgerv1.NewLedgerClient(daemon.Client(must.Get(pki.Load(stolen)), pki.Store, ""), daemon.URL(r.store.Addrs[0], fleet.StorePort))
	found := must.Get(store.Read(t.Context(), connect.NewRequest(&ledgerv1.ReadRequest{Keys: []string{ledgerv1.RevokedKey}}))).Msg
	damage := &ledgerv1.Change{Old: &ledgerv1.Record{Key: ledgerv1.RevokedKey, Revision: found.Revision}, Value: []byte("not a list")}
	must.Get(store.Write(t.Context(), connect.NewRequest(&ledgerv1.WriteRequest{Incarnation: found.Incarnation, Changes: []*ledgerv1.Change{damage}})))

	must.Do(t, r.operator.Revoke(t.Context(), eve, false))
	r.awaitRefusal(stolen)
}

func (r rig) await(check func() error) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	must.Do(r, wait.Until(ctx, check))
}

func (r rig) awaitRefusal(dir string) {
	r.Helper()
	r.await(func() error {
		if r.isAdmitted(dir) {
			return fmt.Errorf("the store still admits %s", must.Get(pki.Load(dir)).Peer)
		}
		return nil
	})
}
