package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// SignSettings returns the spec with its settings signed, as later than those that it was signed with.
func (a *Authority) SignSettings(spec fleet.Spec) fleet.Spec {
	spec.Signed.Serial = max(time.Now().UnixMicro(), spec.Signed.Serial+1)
	return a.CountersignSettings(spec)
}

// SignUnsignedSettings signs settings that have never been signed, and leaves any others as they are.
// It uses the lowest serial, because the spec may be from a backup, and a later change must outrank it.
func (a *Authority) SignUnsignedSettings(spec fleet.Spec) fleet.Spec {
	if spec.Signed.Serial != 0 {
		return spec
	}
	spec.Signed.Serial = fleet.MigratedSerial
	return a.CountersignSettings(spec)
}

// CountersignSettings is SignSettings, but keeps the serial.
func (a *Authority) CountersignSettings(spec fleet.Spec) fleet.Spec {
	spec.Signed.Value = a.signText(spec.SettingsText())
	return spec
}

// VerifySettings fails unless an authority that id trusts has signed a VM's settings.
func (id *Identity) VerifySettings(spec fleet.Spec) error {
	if !slices.ContainsFunc(id.authorities, func(authority *x509.Certificate) bool { return hasSignedSettings(authority, spec) }) {
		return fmt.Errorf("no controller of this cluster has signed that policy and those virtual IPs for %s", spec.Name)
	}
	return nil
}

func hasSignedSettings(authority *x509.Certificate, spec fleet.Spec) bool {
	return spec.Signed.Value != "" && hasSigned(authority, spec.SettingsText(), spec.Signed.Value)
}
