package pki

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Request is a new key that awaits its certificate. The key itself never
// leaves the machine.
type Request struct{ key *ecdsa.PrivateKey }

// NewRequest makes a key.
func NewRequest() Request { return Request{newKey()} }

// PublicKey is what an Authority signs.
func (r Request) PublicKey() []byte {
	der, err := x509.MarshalPKIXPublicKey(r.key.Public())
	if err != nil {
		panic(err) // the key was made by the same library
	}
	return der
}

// Save writes a new holder's identity into dir, given what the Authority answered.
func (r Request) Save(dir string, c Certificate) error {
	pair := r.pair(c.Holder)
	if _, err := parseIdentity(c.Authorities, pair); err != nil {
		return fmt.Errorf("the new certificate is unusable: %w", err)
	}
	return errors.Join(writeFile(dir, AuthorityFile, c.Authorities), writeFile(dir, IdentityFile, pair))
}

// Replace writes a renewed identity into dir, given its certificate in DER. It leaves
// alone which authorities the holder trusts.
func (r Request) Replace(dir string, der []byte) error {
	trusted, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return err
	}
	id, err := parseIdentity(trusted, r.pair(der))
	if err != nil {
		return fmt.Errorf("the new certificate is unusable: %w", err)
	}
	if !id.authorities.haveIssued(id.cert.Load().Leaf) {
		return fmt.Errorf("the new certificate is from %s, which %s does not trust; run `ferry authority trust` first", id.Issuer(), id.Peer)
	}
	return writeFile(dir, IdentityFile, r.pair(der))
}

func (r Request) pair(der []byte) []byte { return append(encodeCert(der), encodeKey(r.key)...) }

// A Certificate is a holder's, in DER, with those of the authorities that it is to trust, in PEM.
type Certificate struct{ Holder, Authorities []byte }

// A Grant is what a certificate is to say.
type Grant struct {
	Peer
	Generation int

	// Addrs are for curl and browsers, which check a server by its address.
	Addrs []netip.Addr

	// Enrolled means that a running controller has issued the certificate, and not `ferry init`.
	Enrolled bool

	// Issuer names the authority of the certificate from which the grant was read, and Issued is
	// when it signed. Sign ignores both.
	Issuer string
	Issued time.Time
}

// GrantOf is what the certificate at the other end of a connection says.
func GrantOf(state tls.ConnectionState) Grant {
	if PeerOf(state) == (Peer{}) {
		return Grant{}
	}
	return grantIn(state.PeerCertificates[0])
}

func grantIn(cert *x509.Certificate) Grant {
	grant := Grant{Peer: holder(cert), Generation: generationOf(cert), Issuer: cert.Issuer.CommonName, Issued: cert.NotBefore.Add(backdate)}
	grant.Enrolled = slices.Contains(cert.Subject.Organization, enrolledMark)
	for _, ip := range cert.IPAddresses {
		addr, _ := netip.AddrFromSlice(ip)
		grant.Addrs = append(grant.Addrs, addr.Unmap())
	}
	return grant
}

// Expiry is when the identity's certificate runs out.
func (id *Identity) Expiry() time.Time { return id.cert.Load().Leaf.NotAfter }

// Reload takes up a renewed certificate from dir, for all new connections.
func (id *Identity) Reload(dir string) error {
	renewed, err := Load(dir)
	if err != nil {
		return err
	}
	if renewed.Peer != id.Peer {
		return fmt.Errorf("the certificate in %s is now for %s, not for %s; restart the daemon", dir, renewed.Peer, id.Peer)
	}
	id.cert.Store(renewed.cert.Load())
	return nil
}

// A Fingerprint names an authority to a machine that does not know it yet.
type Fingerprint [sha256.Size]byte

// Certificate is the authority's own, in DER.
func (a *Authority) Certificate() []byte { return a.cert.Raw }

// Fingerprint is that of the authority's certificate.
func (a *Authority) Fingerprint() Fingerprint { return sha256.Sum256(a.cert.Raw) }

// WelcomeTLS is ServerTLS for a server that also talks to callers with no
// certificate. It shows them the authority's, to check by its Fingerprint.
func (id *Identity) WelcomeTLS(a *Authority) *tls.Config {
	config := id.ServerTLS()
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		cert := *id.cert.Load()
		cert.Certificate = [][]byte{cert.Leaf.Raw, a.cert.Raw}
		return &cert, nil
	}
	return config
}

// StrangerTLS accepts only a controller of the authority with that fingerprint.
func StrangerTLS(authority Fingerprint) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // there is no root yet: VerifyConnection finds it
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != authority {
				return errors.New("the controller does not belong to the cluster that made the token")
			}
			roots := x509.NewCertPool()
			roots.AddCert(chain[1])
			_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: Controller.DNSName()})
			return err
		},
	}
}
