package cli

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// saveAuthority returns a directory that holds the authority's key, as a controller's does.
func (r *rig) saveAuthority() string {
	dir := r.TempDir()
	must.Do(r, r.store.Authority.Save(dir))
	return dir
}

// expire signs the certificate in dir again, with an end that has passed.
func expire(authorityDir, dir string) {
	authorityFile, path := filepath.Join(authorityDir, pki.AuthorityKeyFile), filepath.Join(dir, pki.IdentityFile)
	authority, holder := must.Get(tls.LoadX509KeyPair(authorityFile, authorityFile)), must.Get(tls.LoadX509KeyPair(path, path))
	holder.Leaf.NotAfter = time.Now().Add(-time.Hour)
	der := must.Get(x509.CreateCertificate(rand.Reader, holder.Leaf, authority.Leaf, holder.Leaf.PublicKey, authority.PrivateKey))
	_, key := pem.Decode(must.Get(os.ReadFile(path)))
	must.Work(os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), key...), 0o600))
}

func TestTheOnlyOperatorGetsBackInAfterExpiry(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	authority, certs := r.saveAuthority(), filepath.Join(filepath.Dir(r.config), "certs")
	expire(authority, certs)
	r.expect(2, "token", "expired", "ferry reissue")
	expect(t, 0, "reissue "+certs+" --authority "+authority, "reissued: operator ann")
	r.expect(0, "token")
}

func TestReissuingNeverAdmitsARevokedHolderOrAStranger(t *testing.T) {
	t.Parallel()
	r, other, dir := newRig(t), newRig(t), t.TempDir()
	authority, certs := r.saveAuthority(), filepath.Join(dir, "viewer")
	generation := func() string {
		path := filepath.Join(certs, pki.IdentityFile)
		return must.Get(tls.LoadX509KeyPair(path, path)).Leaf.Subject.SerialNumber
	}
	for _, first := range []bool{true, false} {
		expect(t, 0, "join "+r.token("--role viewer --name dana")+" --dir "+dir)
		want := generation()
		if first != (want == "0") {
			t.Errorf("dana has joined in generation %s, and only her first is 0", want)
		}
		r.expect(0, "revoke viewer dana")
		expire(authority, certs)
		expect(t, 0, "reissue "+certs+" --authority "+authority, "stays revoked")
		if got := generation(); got != want {
			t.Errorf("the reissued certificate is of generation %s, want the revoked generation %s", got, want)
		}
	}

	// A stranger can put this cluster's ca.pem beside a certificate that names any role.
	forged := t.TempDir()
	must.Do(t, other.store.Authority.Issue(forged, pki.Operator, "eve"))
	must.Do(t, os.WriteFile(filepath.Join(forged, pki.AuthorityFile), must.Get(os.ReadFile(filepath.Join(certs, pki.AuthorityFile))), 0o600))
	expect(t, 2, "reissue "+forged+" --authority "+authority, "not issued by this cluster")
	expect(t, 2, "reissue "+certs+" --authority "+forged, "controller's machine")
}

func TestTokenGivesUpWhenTheStoreIsAway(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.store.Stop()
	r.expect(1, "token", "ferry doctor")
}
