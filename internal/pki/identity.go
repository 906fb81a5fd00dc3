// Package pki says who is at the other end of a connection.
//
// A cluster has one authority, or two while that is rotated. Each node and each person
// holds a certificate that states a role and a name, and both ends of every connection
// prove theirs. An address proves nothing. What a role may do is left to the
// server that is asked, and who gets a certificate to package enroll.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// The files of an identity's directory. The certificate shares a file with its
// key, so that one rename replaces both.
const (
	AuthorityFile = "ca.pem"
	IdentityFile  = "identity.pem"
)

// A Role is a kind of node or of person.
type Role string

const (
	Viewer     Role = "viewer"
	Operator   Role = "operator"
	Host       Role = "host"
	Controller Role = "controller"
	Reflector  Role = "reflector"
	Store      Role = "store"
)

// Roles lists every role.
var Roles = []Role{Viewer, Operator, Host, Controller, Reflector, Store}

// Known reports whether r is one of Roles.
func (r Role) Known() bool { return slices.Contains(Roles, r) }

// DNSName is a name in every certificate of the role, for programs that can
// check nothing else.
func (r Role) DNSName() string { return string(r) + ".ferry" }

// A Peer is what a certificate says of its holder.
type Peer struct {
	Role Role
	Name string
}

func (p Peer) String() string { return string(p.Role) + " " + p.Name }

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// Check fails unless a certificate can be issued to p.
func (p Peer) Check() error {
	if !p.Role.Known() {
		return fmt.Errorf("%q is not a role; the roles are %v", p.Role, Roles)
	}
	if !validName.MatchString(p.Name) {
		return fmt.Errorf("%q will not do as the name of a %s; give up to 64 letters, digits and . _ @ -", p.Name, p.Role)
	}
	return nil
}

// PeerOf names the other end of a connection that was made with ServerTLS or
// ClientTLS. It is the zero Peer if that end showed no certificate.
func PeerOf(state tls.ConnectionState) Peer {
	if len(state.PeerCertificates) == 0 {
		return Peer{}
	}
	return holder(state.PeerCertificates[0])
}

func holder(cert *x509.Certificate) Peer {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return Peer{}
	}
	return Peer{Role(cert.Subject.OrganizationalUnit[0]), cert.Subject.CommonName}
}

// An Identity is one holder's certificate and key, and the authorities that it trusts.
type Identity struct {
	Peer
	authorities authorities
	roots       *x509.CertPool // of the authorities
	cert        atomic.Pointer[tls.Certificate]

	trust struct {
		sync.Mutex
		revoked Revocations
		changed wait.News // when revoked grows
	}
	saving sync.Mutex // held while the RevokedFile is written
}

// Load reads the identity in dir.
func Load(dir string) (*Identity, error) {
	authority, errAuthority := os.ReadFile(filepath.Join(dir, AuthorityFile))
	pair, errPair := os.ReadFile(filepath.Join(dir, IdentityFile))
	if err := errors.Join(errAuthority, errPair); err != nil {
		return nil, fmt.Errorf("load certificates: %w (--certs names the directory that `ferry init` or `ferry join` made)", err)
	}
	id, err := parseIdentity(authority, pair)
	if err != nil {
		return nil, fmt.Errorf("load certificates from %s: %w", dir, err)
	}
	return id, nil
}

func parseIdentity(authority, pair []byte) (*Identity, error) {
	id := &Identity{roots: x509.NewCertPool()}
	id.trust.revoked = Revocations{}
	var err error
	if id.authorities, err = parseAuthorities(authority); err != nil {
		return nil, fmt.Errorf("read %s: %w", AuthorityFile, err)
	}
	for _, cert := range id.authorities {
		id.roots.AddCert(cert)
	}
	cert, err := tls.X509KeyPair(pair, pair)
	if err != nil {
		return nil, err
	}
	id.Peer = holder(cert.Leaf)
	if !id.Role.Known() {
		return nil, fmt.Errorf("the certificate of %q states no role", cert.Leaf.Subject)
	}
	id.cert.Store(&cert)
	return id, nil
}

// ServerTLS accepts any holder of a certificate from the cluster's authority.
// PeerOf then says which.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.cert.Load(), nil },
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              id.roots,
		VerifyConnection:       id.Trusts,
		SessionTicketsDisabled: true,
	}
}

// ClientTLS accepts only a server of that role and, unless it is empty, name.
func (id *Identity) ClientTLS(role Role, name string) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.cert.Load(), nil },
		RootCAs:              id.roots,
		ServerName:           role.DNSName(),
		VerifyConnection: func(state tls.ConnectionState) error {
			if got := PeerOf(state); got.Role != role || name != "" && got.Name != name {
				return fmt.Errorf("wanted %s, but %s answered", Peer{role, name}, got)
			}
			return id.Trusts(state)
		},
	}
}
