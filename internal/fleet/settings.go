package fleet

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
)

// Settings are the parts of a Spec that an operator can change while the VM runs.
type Settings struct {
	Policy    Policy
	Virtual   Addrs
	Signature SettingsSignature
}

// A SettingsSignature is a controller's signature on a VM's policy and virtual IPs. It lets a host
// restore settings that the store has forgotten, without letting the host choose them. It is zero
// in a record of release 0.1.0 that has not been migrated.
type SettingsSignature struct {
	// Serial orders one VM's settings. It is the time of signing in microseconds, raised if need be
	// above the last.
	Serial int64  `json:"serial"`
	Value  string `json:"value,omitzero"`
}

// MigratedSerial is the Serial of settings that were unsigned until a migration signed them.
const MigratedSerial = 1

// Settings returns the VM's policy and virtual IPs.
func (s Spec) Settings() Settings { return Settings{s.Policy, s.Virtual, s.Signed} }

// WithSettings returns the spec with other settings.
func (s Spec) WithSettings(next Settings) Spec {
	s.Policy, s.Virtual, s.Signed = next.Policy, next.Virtual, next.Signature
	return s
}

// WithNewerSettings returns the spec with other's settings, if other is the same VM and its
// settings are newer.
func (s Spec) WithNewerSettings(other Spec) Spec {
	if other.NIC == s.NIC && other.Signed.Serial > s.Signed.Serial {
		return s.WithSettings(other.Settings())
	}
	return s
}

// SettingsText returns the bytes that Signed covers. They must not change between versions of Ferry.
func (s Spec) SettingsText() []byte {
	text, err := json.Marshal([]any{"ferry settings 1", s.Signed.Serial, s.Name, s.VNI, s.MAC, s.Policy, s.Virtual})
	if err != nil {
		panic(err) // a NaN, which nothing that reads a share lets through
	}
	return text
}

// SettingsDigest stands for the settings and their signature. It is empty if they are not signed.
func (s Spec) SettingsDigest() string {
	if s.Signed.Serial == 0 {
		return ""
	}
	digest := sha256.Sum256(append(s.SettingsText(), s.Signed.Value...))
	return base64.RawStdEncoding.EncodeToString(digest[:18])
}
