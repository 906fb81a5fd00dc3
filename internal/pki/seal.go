package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// FormerKeysFile holds the keys of the authorities that a controller has signed as before. They open older backups.
const FormerKeysFile = "former-authorities.pem"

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

// LoadAuthorityKeys returns the key of the authority in dir, and those of the former ones there.
func LoadAuthorityKeys(dir string) ([]crypto.PrivateKey, error) {
	present, err := LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, FormerKeysFile)
	former, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	keys := []crypto.PrivateKey{present.key}
	for block, rest := pem.Decode(former); block != nil; block, rest = pem.Decode(rest) {
		key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// keepAsFormer adds the key of the authority in dir, if there is one, to the FormerKeysFile.
func keepAsFormer(dir string) error {
	keys, err := LoadAuthorityKeys(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var text []byte
	for _, key := range keys {
		if encoded := encodeKey(key); !bytes.Contains(text, encoded) {
			text = append(text, encoded...)
		}
	}
	return writeFile(dir, FormerKeysFile, text)
}
