package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
)

// hostListContext keeps a list's signature from passing for that of anything else.
const hostListContext = "ferry list of hosts 1\n"

// SignHostList signs a list of hosts, which the hosts themselves are to keep.
func (a *Authority) SignHostList(list []byte) ([]byte, error) {
	digest := sha256.Sum256(append([]byte(hostListContext), list...))
	return ecdsa.SignASN1(rand.Reader, a.key, digest[:])
}

// VerifyHostList fails unless a has signed the list.
func (a *Authority) VerifyHostList(list, signature []byte) error {
	if a.cert.CheckSignature(x509.ECDSAWithSHA256, append([]byte(hostListContext), list...), signature) != nil {
		return errors.New("the list of hosts is not signed by this cluster's authority")
	}
	return nil
}
