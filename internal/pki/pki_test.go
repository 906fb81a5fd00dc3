package pki

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestOldRevocationsUndoNothing(t *testing.T) {
	a, b := Peer{Host, "a"}, Peer{Operator, "a"}
	old, known := Revocations{}, Revocations{}
	old.Revoke(a)
	known.Merge(old)
	known.Revoke(a)
	known.Revoke(b)
	if news := known.Merge(old); news || !maps.Equal(known, Revocations{"host a": 2, "operator a": 1}) {
		t.Errorf("got %v, and news: %v", known, news)
	}
}

func TestKeysAreKeptFromOtherUsers(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "certs")
	authority, _ := NewAuthority()
	authority.Save(dir)
	authority.Issue(dir, Controller, "c0")
	for _, name := range []string{IdentityFile, AuthorityKeyFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
}

func FuzzParseIdentity(f *testing.F) {
	authority, _ := NewAuthority()
	request := NewRequest()
	cert, _ := authority.Sign(Grant{Peer: Peer{Host, "a"}}, request.PublicKey())
	f.Add(cert.Authorities, request.pair(cert.Holder))
	f.Add(cert.Authorities, authority.Marshal())
	f.Fuzz(func(t *testing.T, authority, pair []byte) {
		if id, err := parseIdentity(authority, pair); err == nil && !id.Role.Known() {
			t.Errorf("accepted %v", id.Peer)
		}
	})
}
