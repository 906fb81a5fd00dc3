package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// PermitToRun issues the permit of a VM that is to run on vm.Host.
func (a *Authority) PermitToRun(vm fleet.VM) fleet.Permit {
	return a.PermitToMove(vm, fleet.Move{From: vm.Host})
}

// PermitToMove issues the permit for one move of a VM.
//
// The authority signs, and not the controller, because a permit must stay valid
// for as long as its VM runs, and a controller's certificate expires.
func (a *Authority) PermitToMove(vm fleet.VM, move fleet.Move) fleet.Permit {
	permit := fleet.Permit{
		Serial:   max(time.Now().UnixMicro(), vm.Permit.Serial+1),
		Sequence: vm.Sequence, Host: move.From, MoveID: move.ID, To: move.To,
		SettingsSerial: vm.Signed.Serial, SettingsDigest: vm.SettingsDigest(),
	}
	if vm.Reclaimed {
		permit.Incarnation = vm.Incarnation
	}
	vm.Permit = permit
	return a.Countersign(vm)
}

// Countersign returns a record's permit with a's signature in place of the one that it has.
func (a *Authority) Countersign(vm fleet.VM) fleet.Permit {
	permit := vm.Permit
	permit.Signature = a.signText(permit.SignedText(vm.Spec))
	return permit
}

func (a *Authority) signText(text []byte) string {
	digest := sha256.Sum256(text)
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	if err != nil {
		panic(err) // the key was checked when it was loaded, and the random source does not fail
	}
	return base64.RawStdEncoding.EncodeToString(signature)
}

// VerifyPermit fails unless an authority that id trusts issued a record's permit for
// that record's Spec.
func (id *Identity) VerifyPermit(vm fleet.VM) (err error) {
	for _, authority := range slices.Backward(id.authorities) {
		if err = verifyPermit(authority, vm); err == nil {
			break
		}
	}
	return err
}

// HasOldPermit reports whether a record's permit or settings are signed by an authority that id trusts, other than the newest.
func (id *Identity) HasOldPermit(vm fleet.VM) bool {
	older := id.authorities[:len(id.authorities)-1]
	return slices.ContainsFunc(older, func(authority *x509.Certificate) bool {
		return verifyPermit(authority, vm) == nil || hasSignedSettings(authority, vm.Spec)
	})
}

// HasLaterSigner reports whether vm's permit is signed by a later authority than other's. One that id
// does not trust is earlier than any.
func (id *Identity) HasLaterSigner(vm, other fleet.VM) bool {
	signer := func(vm fleet.VM) int {
		return slices.IndexFunc(id.authorities, func(authority *x509.Certificate) bool { return verifyPermit(authority, vm) == nil })
	}
	return signer(vm) > signer(other)
}

// VerifyPermit fails unless a issued a record's permit for that record's Spec.
func (a *Authority) VerifyPermit(vm fleet.VM) error { return verifyPermit(a.cert, vm) }

func verifyPermit(authority *x509.Certificate, vm fleet.VM) error {
	if !hasSigned(authority, vm.Permit.SignedText(vm.Spec), vm.Permit.Signature) {
		return fmt.Errorf("the record of %s has no permit from a controller of this cluster", vm.Name)
	}
	return nil
}

func hasSigned(authority *x509.Certificate, text []byte, encoded string) bool {
	signature, _ := base64.RawStdEncoding.DecodeString(encoded)
	// The decoder skips line breaks, which would let a host pad a record with them.
	canonical := base64.RawStdEncoding.EncodeToString(signature) == encoded
	return canonical && authority.CheckSignature(x509.ECDSAWithSHA256, text, signature) == nil
}
