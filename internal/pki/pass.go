package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The old authority's key may have been stolen, so its certificates prove nothing to the new one.
// A holder crosses over with the pass of its role: a secret that follows from the new key, and
// that the operator carries to each machine. A controller needs none, since it gets the key itself.

const (
	// passFile holds the holder's pass, beside its certificate, until the old authority is retired.
	passFile  = "renewal.pass"
	passBlock = "FERRY RENEWAL PASS"
)

var rolesWithPasses = []Role{Viewer, Operator, Host, Reflector, Store}

// PassFile is the name under which NewSuccessor writes the role's pass.
func (r Role) PassFile() string { return string(r) + ".pass" }

func (a *Authority) pass(role Role) []byte { return keyedHash(a.Marshal(), []byte("pass "+role)) }

func keyedHash(key, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)
}

func (a *Authority) savePasses(dir string) (err error) {
	for _, role := range rolesWithPasses {
		block := &pem.Block{Type: passBlock, Headers: map[string]string{"Role": string(role), "Authority": a.Name()}, Bytes: a.pass(role)}
		err = errors.Join(err, writeFile(dir, role.PassFile(), pem.EncodeToMemory(block)))
	}
	return err
}

func readPass(path string) (*pem.Block, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != passBlock {
		return nil, fmt.Errorf("%s is not a pass; name a .pass file that `ferry authority new` wrote", path)
	}
	return block, nil
}

// TakePass gives the pass at path to the holder in dir, if it is for that holder's role.
func TakePass(dir, path string) error {
	id, err := Load(dir)
	if err != nil {
		return err
	}
	block, err := readPass(path)
	switch {
	case err != nil || block.Headers["Role"] != string(id.Role):
		return err
	case block.Headers["Authority"] != id.NewestAuthority():
		return fmt.Errorf("%s is not a pass to %s, the newest authority that %s trusts", path, id.NewestAuthority(), id.Peer)
	}
	return writeFile(dir, passFile, pem.EncodeToMemory(block))
}

// LacksPass reports whether the holder in dir needs a pass to its newest authority, and has none.
func LacksPass(dir string) bool {
	id, err := Load(dir)
	if err != nil || id.Issuer() == id.NewestAuthority() || !slices.Contains(rolesWithPasses, id.Role) {
		return false
	}
	block, err := readPass(filepath.Join(dir, passFile))
	return err != nil || block.Headers["Authority"] != id.NewestAuthority()
}

// Proof shows that the request comes from a holder of the pass in dir, and is nil if there is none.
// It fits only the request's key, so it is of no use to a false controller.
func (r Request) Proof(dir string) []byte {
	block, err := readPass(filepath.Join(dir, passFile))
	if err != nil {
		return nil
	}
	return keyedHash(block.Bytes, r.PublicKey())
}

// Accepts reports whether proof is the Proof of a request for that key, with the role's pass.
func (a *Authority) Accepts(proof []byte, role Role, publicKey []byte) bool {
	return hmac.Equal(proof, keyedHash(a.pass(role), publicKey))
}

func removePass(dir string) error {
	if err := os.Remove(filepath.Join(dir, passFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
