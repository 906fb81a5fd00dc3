package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// authorities are those that a holder trusts, the oldest first. There is one, except during
// a rotation. Nothing that arrives over the network adds to them once the holder has joined.
type authorities []*x509.Certificate

func parseAuthorities(text []byte) (all authorities, err error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			return nil, fmt.Errorf("the file holds a %s, and must hold only certificates", strings.ToLower(block.Type))
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		all = all.with(cert)
	}
	if len(all) == 0 {
		return nil, errors.New("the file holds no certificate")
	}
	return all, nil
}

func readAuthorities(path string) (authorities, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all, err := parseAuthorities(text)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return all, nil
}

func (all authorities) with(cert *x509.Certificate) authorities {
	if slices.ContainsFunc(all, cert.Equal) {
		return all
	}
	return slices.SortedStableFunc(slices.Values(append(slices.Clone(all), cert)), func(a, b *x509.Certificate) int {
		return a.NotBefore.Compare(b.NotBefore)
	})
}

func (all authorities) newest() *x509.Certificate { return all[len(all)-1] }

func (all authorities) haveIssued(cert *x509.Certificate) bool {
	return slices.ContainsFunc(all, func(authority *x509.Certificate) bool { return cert.CheckSignatureFrom(authority) == nil })
}

func (all authorities) encode() (text []byte) {
	for _, cert := range all {
		text = append(text, encodeCert(cert.Raw)...)
	}
	return text
}

// clusterOf names an authority's cluster. The name is the fingerprint of the cluster's first
// authority, and each later one carries it in its subject.
func clusterOf(authority *x509.Certificate) Fingerprint {
	if first, err := hex.DecodeString(authority.Subject.SerialNumber); err == nil && len(first) == sha256.Size {
		return Fingerprint(first)
	}
	return sha256.Sum256(authority.Raw)
}

// Cluster names the identity's cluster. A rotation does not change it.
func (id *Identity) Cluster() Fingerprint { return clusterOf(id.authorities.newest()) }

// ReadCluster is Cluster for the identity in dir.
func ReadCluster(dir string) (Fingerprint, error) {
	all, err := readAuthorities(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return Fingerprint{}, err
	}
	return clusterOf(all.newest()), nil
}

// Name is the authority's name, for people.
func (a *Authority) Name() string { return a.cert.Subject.CommonName }

// Issuer names the authority that issued the identity's certificate.
func (id *Identity) Issuer() string { return id.cert.Load().Leaf.Issuer.CommonName }

// Authorities names the authorities that the identity trusts, the oldest first.
func (id *Identity) Authorities() (names []string) {
	for _, cert := range id.authorities {
		names = append(names, cert.Subject.CommonName)
	}
	return names
}

// NewestAuthority is the last of Authorities.
func (id *Identity) NewestAuthority() string { return id.authorities.newest().Subject.CommonName }

// MarshalAuthorities returns what a machine that joins must write to its AuthorityFile.
func (id *Identity) MarshalAuthorities() []byte { return id.authorities.encode() }

// NewSuccessor makes the next authority of the identity's cluster. It writes the authority's
// certificate, its key and its passes into dir, which must not exist yet.
func (id *Identity) NewSuccessor(dir string) (*Authority, error) {
	successor, err := newAuthority(id.authorities.newest())
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w; name a new directory, so that no key is overwritten", err)
	}
	return successor, errors.Join(successor.Save(dir), successor.savePasses(dir), writeFile(dir, AuthorityFile, encodeCert(successor.cert.Raw)))
}

// Trust adds the authorities in the file at path to those of the holder in dir.
func Trust(dir, path string) error {
	id, err := Load(dir)
	if err != nil {
		return err
	}
	added, err := readAuthorities(path)
	if err != nil {
		return fmt.Errorf("%w; name the %s that `ferry authority new` wrote", err, AuthorityFile)
	}
	all := id.authorities
	for _, cert := range added {
		if !cert.IsCA || clusterOf(cert) != id.Cluster() {
			return fmt.Errorf("%s is no authority of the cluster of %s; make one with `ferry authority new`", path, id.Peer)
		}
		all = all.with(cert)
	}
	return writeFile(dir, AuthorityFile, all.encode())
}

// TakeOver makes a the authority with which the controller in dir signs. It also reissues
// that controller's certificate, because a machine that joins checks the one by the other.
func (a *Authority) TakeOver(dir string) error {
	id, err := Load(dir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(id.authorities, a.cert.Equal) {
		return fmt.Errorf("%s does not trust %s; run `ferry authority trust` on every machine first", id.Peer, a.Name())
	}
	if err := keepAsFormer(dir); err != nil {
		return err
	}
	if err := a.replace(dir, id.cert.Load().Leaf); err != nil {
		return err
	}
	return a.Save(dir)
}

// CheckRetirement fails if the holder in dir still depends on an authority other than its newest.
func CheckRetirement(dir string) error {
	id, err := Load(dir)
	if err != nil {
		return err
	}
	signer, err := LoadAuthority(dir)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && !signer.cert.Equal(id.authorities.newest()):
		return fmt.Errorf("%s still signs as %s; run `ferry authority switch` on this machine first", id.Peer, signer.Name())
	case id.Issuer() != id.NewestAuthority():
		return fmt.Errorf("the certificate of %s is still from %s; wait until `ferry authority check renewed` passes, and if you are that holder, run `ferry renew`", id.Peer, id.Issuer())
	}
	return nil
}

// Retire makes the holder in dir trust only its newest authority.
func Retire(dir string) error {
	if err := CheckRetirement(dir); err != nil {
		return err
	}
	all, err := readAuthorities(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return err
	}
	return errors.Join(writeFile(dir, AuthorityFile, encodeCert(all.newest().Raw)), removePass(dir))
}
