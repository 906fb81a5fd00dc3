package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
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
	}
	if vm.Reclaimed {
		permit.Incarnation = vm.Incarnation
	}
	digest := sha256.Sum256(permit.SignedText(vm.Spec))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	if err != nil {
		panic(err) // the key was checked when it was loaded, and the random source does not fail
	}
	permit.Signature = base64.RawStdEncoding.EncodeToString(signature)
	return permit
}

// VerifyPermit fails unless the cluster's authority issued a record's permit for
// that record's Spec.
func (id *Identity) VerifyPermit(vm fleet.VM) error { return verifyPermit(id.authority, vm) }

// VerifyPermit fails unless a issued a record's permit for that record's Spec.
func (a *Authority) VerifyPermit(vm fleet.VM) error { return verifyPermit(a.cert, vm) }

func verifyPermit(authority *x509.Certificate, vm fleet.VM) error {
	signature, _ := base64.RawStdEncoding.DecodeString(vm.Permit.Signature)
	// The decoder skips line breaks, which would let a host pad a record with them.
	canonical := base64.RawStdEncoding.EncodeToString(signature) == vm.Permit.Signature
	if !canonical || authority.CheckSignature(x509.ECDSAWithSHA256, vm.Permit.SignedText(vm.Spec), signature) != nil {
		return fmt.Errorf("the record of %s has no permit from a controller of this cluster", vm.Name)
	}
	return nil
}
