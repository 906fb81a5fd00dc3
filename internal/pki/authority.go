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
	"strconv"
	"time"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// AuthorityKeyFile holds the authority's own certificate and key.
const AuthorityKeyFile = "authority.pem"

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour

	// Lifetime is how long a certificate lasts.
	Lifetime = 365 * 24 * time.Hour

	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour

	enrolledMark = "enrolled" // see Grant.Enrolled
)

// An Authority issues a cluster's certificates.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) { return newAuthority(nil) }

// newAuthority makes the successor of an authority, or if that is nil, a new cluster's first.
func newAuthority(predecessor *x509.Certificate) (*Authority, error) {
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
	if predecessor != nil {
		template.Subject.SerialNumber = fmt.Sprintf("%x", clusterOf(predecessor))
		// NotBefore orders a cluster's authorities, whatever this machine's clock says.
		if earliest := predecessor.NotBefore.Add(time.Second); template.NotBefore.Before(earliest) {
			template.NotBefore = earliest
		}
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
	file, err := os.ReadFile(filepath.Join(dir, AuthorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the cluster's authority: %w", err)
	}
	return ParseAuthority(file)
}

// ParseAuthority reads what Marshal wrote.
func ParseAuthority(text []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the cluster's authority does not have an ECDSA key; use the one that `ferry init` made")
	}
	return &Authority{pair.Leaf, key}, nil
}

// Marshal writes the authority with its key, which is the key to the cluster.
func (a *Authority) Marshal() []byte { return append(encodeCert(a.cert.Raw), encodeKey(a.key)...) }

// Save writes the authority, with its key, into dir.
func (a *Authority) Save(dir string) error { return writeFile(dir, AuthorityKeyFile, a.Marshal()) }

// Issue writes a new identity into dir, for Load.
func (a *Authority) Issue(dir string, role Role, name string, addrs ...netip.Addr) error {
	request := NewRequest()
	cert, err := a.Sign(Grant{Peer: Peer{role, name}, Addrs: addrs}, request.PublicKey())
	if err != nil {
		return err
	}
	return request.Save(dir, cert)
}

// Reissue replaces the key and certificate in dir, which may have expired, and returns
// the new identity. The new certificate grants just what the old one did. It is of the
// same generation, so a holder that has been revoked stays revoked.
func (a *Authority) Reissue(dir string) (*Identity, error) {
	old, err := Load(dir)
	if err != nil {
		return nil, err
	}
	oldCert := old.cert.Load().Leaf
	if err := oldCert.CheckSignatureFrom(a.cert); err != nil {
		return nil, fmt.Errorf("the certificate of %s in %s was not issued by this cluster's authority: %w", old.Peer, dir, err)
	}
	if err := a.replace(dir, oldCert); err != nil {
		return nil, err
	}
	return Load(dir)
}

// replace writes a new key into dir, with a certificate that grants what old did.
func (a *Authority) replace(dir string, old *x509.Certificate) error {
	request := NewRequest()
	cert, err := a.Sign(grantIn(old), request.PublicKey())
	if err != nil {
		return err
	}
	return request.Replace(dir, cert.Holder)
}

// Identity issues an identity that is kept only in memory.
func (a *Authority) Identity(role Role, name string, addrs ...netip.Addr) (*Identity, error) {
	request := NewRequest()
	cert, err := a.Sign(Grant{Peer: Peer{role, name}, Addrs: addrs}, request.PublicKey())
	if err != nil {
		return nil, err
	}
	return parseIdentity(cert.Authorities, request.pair(cert.Holder))
}

// Sign certifies that the holder of a Request's key has what is granted.
func (a *Authority) Sign(grant Grant, publicKey []byte) (Certificate, error) {
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err := errors.Join(err, grant.Check()); err != nil {
		return Certificate{}, fmt.Errorf("issue a certificate: %w", err)
	}
	if grant.Generation > maxGeneration {
		return Certificate{}, fmt.Errorf("%s can have no more certificates, because none could be revoked; choose another name", grant.Peer)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: grant.Name, OrganizationalUnit: []string{string(grant.Role)}, SerialNumber: strconv.Itoa(grant.Generation)},
		DNSNames:    []string{grant.Role.DNSName()},
		NotBefore:   time.Now().Add(-backdate),
		NotAfter:    time.Now().Add(Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if grant.Enrolled {
		template.Subject.Organization = []string{enrolledMark}
	}
	for _, addr := range grant.Addrs {
		template.IPAddresses = append(template.IPAddresses, addr.AsSlice())
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return Certificate{}, fmt.Errorf("issue a certificate to %s: %w", grant.Peer, err)
	}
	return Certificate{Holder: der, Authorities: encodeCert(a.cert.Raw)}, nil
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

func writeFile(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, name), data)
}
