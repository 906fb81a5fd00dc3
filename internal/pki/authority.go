package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// AuthorityKeyFile holds the authority's own certificate and key.
const AuthorityKeyFile = "authority.pem"

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour

	// Lifetime is how long a certificate lasts.
	Lifetime = 365 * 24 * time.Hour

	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// An Authority issues a cluster's certificates.
type Authority struct {
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key := newKey()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Ferry cluster " + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-backdate),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make an authority: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Authority{cert, key}, err
}

// LoadAuthority reads what Save wrote.
func LoadAuthority(dir string) (*Authority, error) {
	path := filepath.Join(dir, AuthorityKeyFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the cluster's authority: %w", err)
	}
	return &Authority{pair.Leaf, pair.PrivateKey}, nil
}

// Save writes the authority, with its key, into dir.
func (a *Authority) Save(dir string) error {
	return writeFile(dir, AuthorityKeyFile, append(encodeCert(a.cert.Raw), encodeKey(a.key)...))
}

// Issue writes a new identity into dir, for Load. Ferry itself ignores addrs:
// they are for curl and browsers, which check a server by its address.
func (a *Authority) Issue(dir string, role Role, name string, addrs ...netip.Addr) error {
	pair, err := a.newPair(Peer{role, name}, addrs)
	if err != nil {
		return err
	}
	return errors.Join(writeFile(dir, AuthorityFile, encodeCert(a.cert.Raw)), writeFile(dir, IdentityFile, pair))
}

// Identity issues an identity that is kept only in memory.
func (a *Authority) Identity(role Role, name string, addrs ...netip.Addr) (*Identity, error) {
	pair, err := a.newPair(Peer{role, name}, addrs)
	if err != nil {
		return nil, err
	}
	return parseIdentity(encodeCert(a.cert.Raw), pair)
}

func (a *Authority) newPair(peer Peer, addrs []netip.Addr) ([]byte, error) {
	key := newKey()
	cert, err := a.sign(peer, addrs, key.Public())
	return append(cert, encodeKey(key)...), err
}

func (a *Authority) sign(peer Peer, addrs []netip.Addr, key crypto.PublicKey) ([]byte, error) {
	if !slices.Contains(Roles, peer.Role) || peer.Name == "" {
		return nil, fmt.Errorf("issue a certificate to %q: it needs a name, and one of the roles %v", peer, Roles)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}},
		DNSNames:    []string{peer.Role.DNSName()},
		NotBefore:   time.Now().Add(-backdate),
		NotAfter:    time.Now().Add(Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, addr := range addrs {
		template.IPAddresses = append(template.IPAddresses, addr.AsSlice())
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate to %s: %w", peer, err)
	}
	return encodeCert(der), nil
}

// newKey uses P-256, the one curve that browsers accept too.
func newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(err) // the system's random source does not fail
	}
	return key
}

func encodeCert(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodeKey(key crypto.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // every key here was made or parsed by the same library
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// writeFile replaces a file whole or not at all. Only its owner can read it.
func writeFile(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, name+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), filepath.Join(dir, name))
}
