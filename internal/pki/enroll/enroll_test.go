package enroll

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A rig is a store, a controller's enrollment service, and an operator.
type rig struct {
	*testing.T
	store       *storetest.Store
	controllers []netip.Addr
	operator    Client
}

func newRig(t *testing.T, former ...*pki.Authority) rig {
	t.Parallel()
	store := storetest.Start(t)
	r := rig{T: t, store: store, controllers: []netip.Addr{storetest.Loopback()}}
	id := store.Identity(pki.Controller, "c0")
	server := Server{Authority: store.Authority, Former: former, Identity: id, Ledger: ledger.Open(id, store.Addrs), Store: store.Addrs, Reflectors: store.Addrs}
	t.Cleanup(server.Ledger.Close)
	go server.Serve(t.Context(), &daemon.Node{Config: daemon.Config{Addr: r.controllers[0]}, Identity: id})
	r.operator = NewClient(store.Identity(pki.Operator, "admin"), r.controllers)
	return r
}

func (r rig) token(role pki.Role, name string, lifetime time.Duration) Token {
	return must.Get(ParseToken(must.Get(r.operator.Invite(r.Context(), pki.Peer{Role: role, Name: name}, lifetime)).String()))
}

func (r rig) join(token Token, name string) (dir string, err error) {
	dir = r.TempDir()
	_, err = Join(r.Context(), token, name, netip.Addr{}, dir)
	return dir, err
}

func TestJoining(t *testing.T) {
	r := newRig(t)
	hosts, dana := r.token(pki.Host, "", time.Hour), r.token(pki.Viewer, "dana", time.Hour)
	guessed, boastful := hosts, hosts
	guessed.Secret, boastful.Role = "guess", pki.Operator
	if err := r.store.Client(pki.Host, "old").RegisterHost(t.Context(), fleet.Host{Name: "old", Rack: "r0", Addr: storetest.Loopback()}); err != nil {
		t.Fatal(err)
	}
	tests := []struct {
		story      string
		token      Token
		name, want string
	}{
		{"a host joins", hosts, "r0h0", "host r0h0"},
		{"and another, with the same token", hosts, "r0h1", "host r0h1"},
		{"but none can take the first one's name", hosts, "r0h0", "has joined before"},
		{"or that of a host that has only registered", hosts, "old", "has joined before"},
		{"unless the operator says so", r.token(pki.Host, "r0h0", time.Hour), "r0h0", "host r0h0"},
		{"a host cannot have a rack's name", hosts, "r0", "is the name of a rack"},
		{"a name is not a path", hosts, "../x", "will not do"},
		{"the role is the controller's to say", boastful, "eve", "host eve"},
		{"a guessed secret", guessed, "r0h2", "was never made"},
		{"a named token is for that name", dana, "eve", "is for dana"},
		{"it works", dana, "dana", "viewer dana"},
		{"once", dana, "dana", "has been used"},
		{"an expired token", r.token(pki.Host, "", time.Nanosecond), "r0h2", "has expired"},
	}
	for _, test := range tests {
		dir, err := r.join(test.token, test.name)
		if err == nil && must.Get(pki.Load(dir)).String() != test.want || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.story, err, test.want)
		}
		if _, err := pki.LoadAuthority(dir); err == nil {
			t.Errorf("%s: it was given the authority's key", test.story)
		}
	}
	if _, err := pki.LoadAuthority(must.Get(r.join(r.token(pki.Controller, "c1", time.Hour), "c1"))); err != nil {
		t.Errorf("a new controller cannot issue certificates: %v", err)
	}
}

func TestANewMemberOfTheStoreKnowsWhoHoldsTheRecords(t *testing.T) {
	r := newRig(t)
	dir := must.Get(r.join(r.token(pki.Store, "s3", time.Hour), "s3"))
	if known := must.Get(pki.Load(dir)).RecallMembers(dir); !slices.Equal(known, r.store.Addrs) {
		t.Errorf("the member knows of %v, and the store is %v", known, r.store.Addrs)
	}
}

func TestOnlyAnOperatorInvitesAndRevokes(t *testing.T) {
	r := newRig(t)
	callers := map[string]Client{"a stranger": {controllers: r.controllers, http: daemon.ClientTLS(nil, pki.StrangerTLS(r.store.Authority.Fingerprint()))}}
	for _, role := range []pki.Role{pki.Viewer, pki.Host, pki.Reflector} {
		callers[string(role)] = NewClient(r.store.Identity(role, "eve"), r.controllers)
	}
	for name, caller := range callers {
		_, invited := caller.Invite(t.Context(), pki.Peer{Role: pki.Operator, Name: "eve"}, time.Hour)
		revoked := caller.Revoke(t.Context(), pki.Peer{Role: pki.Operator, Name: "admin"}, true)
		if connect.CodeOf(invited) != connect.CodePermissionDenied || connect.CodeOf(revoked) != connect.CodePermissionDenied {
			t.Errorf("%s: %v; %v", name, invited, revoked)
		}
	}
	if err := callers["a stranger"].Renew(t.Context(), t.TempDir()); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger renews: %v", err)
	}
}

func TestSecretIsNotShownToAnImpostor(t *testing.T) {
	r := newRig(t)
	token := r.token(pki.Host, "", time.Hour)
	token.Authority[0]++
	client := enrollv1.NewEnrollClient(daemon.ClientTLS(nil, pki.StrangerTLS(token.Authority)), daemon.URL(r.controllers[0], fleet.EnrollPort))
	if _, err := client.Join(t.Context(), new(enrollv1.JoinRequest)); err == nil || !strings.Contains(err.Error(), "does not belong to the cluster") {
		t.Errorf("got %v", err)
	}
}

func TestThiefCannotRenewHisWayOut(t *testing.T) {
	r := newRig(t)
	host := pki.Peer{Role: pki.Host, Name: "r0h0"}
	register := func(dir string) error {
		client := ledger.Open(must.Get(pki.Load(dir)), r.store.Addrs)
		defer client.Close()
		return client.RegisterHost(t.Context(), fleet.Host{Name: host.Name, Addr: netip.MustParseAddr("10.0.0.1")})
	}
	stolen := must.Get(r.join(r.token(pki.Host, "", time.Hour), host.Name))
	if err := NewClient(must.Get(pki.Load(stolen)), r.controllers).Renew(t.Context(), stolen); err != nil || register(stolen) != nil {
		t.Fatalf("a renewed certificate does not work: %v", err)
	}

	if err := r.operator.Revoke(t.Context(), host, false); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); register(stolen) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the store still accepts it")
		}
	}
	if err := register(must.Get(r.join(r.token(pki.Host, host.Name, time.Hour), host.Name))); err != nil {
		t.Errorf("the rebuilt host is refused: %v", err)
	}
	r.store.Restart()
	if err := register(stolen); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("the thief, after the store has restarted: %v", err)
	}
}

func TestDaemonTakesUpItsRenewedCertificate(t *testing.T) {
	r := newRig(t)
	leads := make(chan bool)
	go r.store.Client(pki.Controller, "c0").Lead(t.Context(), ledger.Leader{Name: "c0", Addr: r.controllers[0]}, func(ctx context.Context) {
		close(leads)
		<-t.Context().Done()
	})
	<-leads
	dir := must.Get(r.join(r.token(pki.Host, "", time.Hour), "r0h0"))
	node := &daemon.Node{Config: daemon.Config{Certs: dir, Store: r.store.Addrs}, Identity: must.Get(pki.Load(dir)), Log: slog.Default()}
	shown := func() *x509.Certificate { return must.Get(node.Identity.ServerTLS().GetCertificate(nil)).Leaf }
	before := shown()
	if err := renew(t.Context(), node); err != nil || shown().Equal(before) {
		t.Errorf("it shows the same certificate: %v", err)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(Token{Role: pki.Host, Controllers: []netip.Addr{netip.MustParseAddr("10.0.0.1")}, Secret: "S"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		token, err := ParseToken(text)
		if err != nil {
			return
		}
		if again, err := ParseToken(token.String()); err != nil || again.String() != token.String() {
			t.Errorf("%q does not read back: %v", token, err)
		}
	})
}
