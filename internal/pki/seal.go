package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// SecretBytes is the size of what Seal takes.
const SecretBytes = 32

const (
	sealPurpose = "ferry backup key"
	sealBytes   = 65 + SecretBytes + 16 // a point of P-256, the secret, and GCM's tag
)

// Seal encrypts a secret, with HPKE, for each authority that the identity trusts and for the holders of these certificates.
func (id *Identity) Seal(secret []byte, holders []*x509.Certificate) (seals []byte, err error) {
	for _, cert := range slices.Concat(id.authorities, holders) {
		seal, err := sealFor(cert.PublicKey, secret)
		if err != nil {
			return nil, fmt.Errorf("encrypt for %s: %w", cert.Subject.CommonName, err)
		}
		seals = append(seals, seal...)
	}
	return seals, nil
}

func sealFor(key crypto.PublicKey, secret []byte) ([]byte, error) {
	signing, ok := key.(*ecdsa.PublicKey)
	if !ok || signing.Params().Name != "P-256" {
		return nil, errors.New("the key is not of P-256")
	}
	exchange, err := signing.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(exchange)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealPurpose), secret)
}

// Unseal returns the secret that Seal encrypted, or nil if neither the identity's key nor any of the others opens it.
func (id *Identity) Unseal(seals []byte, others []crypto.PrivateKey) []byte {
	for _, key := range append(slices.Clone(others), id.cert.Load().PrivateKey) {
		for seal := range slices.Chunk(seals, sealBytes) {
			if secret, err := unsealWith(key, seal); err == nil {
				return secret
			}
		}
	}
	return nil
}

func unsealWith(key crypto.PrivateKey, seal []byte) ([]byte, error) {
	signing, ok := key.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the key is not of ECDSA")
	}
	exchange, err := signing.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPrivateKey(exchange)
	if err != nil {
		return nil, err
	}
	return hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealPurpose), seal)
}
