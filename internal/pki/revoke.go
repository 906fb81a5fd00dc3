package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
)

// Revocations give, for each holder that has ever been revoked, the lowest
// generation of its certificates that is still good.
//
// A renewed certificate keeps its generation, so a thief cannot renew his way
// out. Generations only rise, so lists can be merged in any order, and an old
// one undoes nothing.
type Revocations map[string]int

// Generation is the one in which to issue a holder's next certificate.
func (r Revocations) Generation(holder Peer) int { return r[holder.String()] }

// NamesAHolder reports whether a key of Revocations is one to whom a certificate could be issued.
func NamesAHolder(key string) bool {
	role, name, _ := strings.Cut(key, " ")
	return Peer{Role(role), name}.Check() == nil
}

// maxGeneration is the highest in which a certificate is issued, so that there is always
// a higher one by which to revoke it.
const maxGeneration = math.MaxInt / 2

// Revoke ends every certificate that the holder has so far.
func (r Revocations) Revoke(holder Peer) {
	if r.Generation(holder) <= maxGeneration {
		r[holder.String()]++
	}
}

// Count rises whenever a holder of the role is revoked.
func (r Revocations) Count(role Role) (n int) {
	for holder, generation := range r {
		if strings.HasPrefix(holder, Peer{Role: role}.String()) {
			n += generation
		}
	}
	return n
}

// Merge adds what other knows, and reports whether any of it was news.
func (r Revocations) Merge(other Revocations) (news bool) {
	for holder, generation := range other {
		if generation > r[holder] {
			r[holder], news = generation, true
		}
	}
	return news
}

func generationOf(cert *x509.Certificate) int {
	generation, _ := strconv.Atoi(cert.Subject.SerialNumber)
	return generation
}

// Distrust makes id refuse revoked certificates from now on.
func (id *Identity) Distrust(revoked Revocations) {
	id.trust.Lock()
	defer id.trust.Unlock()
	if id.trust.revoked.Merge(revoked) {
		id.trust.changed.Tell()
	}
}

// Revocations returns all that id has been told to distrust.
func (id *Identity) Revocations() Revocations {
	id.trust.Lock()
	defer id.trust.Unlock()
	return maps.Clone(id.trust.revoked)
}

// NextRevocation is closed once id distrusts more than it does now.
func (id *Identity) NextRevocation() <-chan struct{} {
	id.trust.Lock()
	defer id.trust.Unlock()
	return id.trust.changed.Next()
}

// Trusts fails if the other end's certificate has been revoked.
func (id *Identity) Trusts(state tls.ConnectionState) error {
	_, err := id.trusts(state)
	return err
}

func (id *Identity) trusts(state tls.ConnectionState) (changed <-chan struct{}, err error) {
	id.trust.Lock()
	defer id.trust.Unlock()
	if peer := PeerOf(state); peer != (Peer{}) && generationOf(state.PeerCertificates[0]) < id.trust.revoked.Generation(peer) {
		err = fmt.Errorf("the certificate of %s has been revoked; it must join again, with a token from `ferry token --role %s --name %s`", peer, peer.Role, peer.Name)
	}
	return id.trust.changed.Next(), err
}

// AwaitRevocation returns an error once the other end's certificate is revoked,
// or nil when ctx ends. It is for connections that last.
func (id *Identity) AwaitRevocation(ctx context.Context, state tls.ConnectionState) error {
	for {
		changed, err := id.trusts(state)
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// CheckNotRevoked fails if the identity has heard that its own certificate is revoked.
func (id *Identity) CheckNotRevoked() error {
	return id.Trusts(tls.ConnectionState{PeerCertificates: []*x509.Certificate{id.cert.Load().Leaf}})
}
