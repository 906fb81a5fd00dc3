package install

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1061. The copy is from the middle of a rotation.
func TestACopyOfAControllersDirectoryRebuildsTheControlMachines(t *testing.T) {
	one, dir := []netip.Addr{netip.MustParseAddr("192.0.2.1")}, t.TempDir()
	cluster := Cluster{Store: one, Controllers: one, Reflectors: one}
	certs := func(set string, role pki.Role) string {
		return CertsDir(filepath.Join(dir, set, one[0].String()), role)
	}
	must.Get(cluster.Init(filepath.Join(dir, "lost"), "admin"))
	kept, next := certs("lost", pki.Controller), filepath.Join(dir, "next")
	successor := must.Get(must.Get(pki.Load(kept)).NewSuccessor(next))
	must.Do(t, pki.Trust(kept, filepath.Join(next, pki.AuthorityFile)))
	must.Do(t, successor.TakeOver(kept))

	must.Get(cluster.Rebuild(filepath.Join(dir, "new"), "admin", kept))
	for _, role := range []pki.Role{pki.Store, pki.Controller, pki.Reflector} {
		lost, id := must.Get(pki.Load(certs("lost", role))), must.Get(pki.Load(certs("new", role)))
		if id.Cluster() != lost.Cluster() || id.Name == lost.Name || id.Issuer() != successor.Name() || !slices.Contains(id.Authorities(), lost.Issuer()) {
			t.Errorf("%s is replaced by %s, of %s, which trusts %v", lost.Peer, id.Peer, id.Issuer(), id.Authorities())
		}
		if keys, _ := pki.LoadAuthorityKeys(certs("new", role)); len(keys) != map[pki.Role]int{pki.Controller: 2}[role] {
			t.Errorf("%s has the keys of %d authorities", id.Peer, len(keys))
		}
	}
}
