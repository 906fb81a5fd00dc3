package agentv1

import "github.com/tallowmere/ferry/internal/fleet"

// PermitOf converts a permit to its message.
func PermitOf(p fleet.Permit) *Permit {
	return &Permit{
		Serial: p.Serial, Sequence: p.Sequence, Host: p.Host, Move: p.MoveID, To: p.To, Incarnation: p.Incarnation,
		SettingsSerial: p.SettingsSerial, SettingsDigest: p.SettingsDigest, Signature: p.Signature,
	}
}

// Fleet is the inverse of PermitOf. A nil message gives the zero permit.
func (p *Permit) Fleet() fleet.Permit {
	return fleet.Permit{
		Serial: p.GetSerial(), Sequence: p.GetSequence(), Host: p.GetHost(), MoveID: p.GetMove(), To: p.GetTo(),
		Incarnation: p.GetIncarnation(), SettingsSerial: p.GetSettingsSerial(), SettingsDigest: p.GetSettingsDigest(), Signature: p.GetSignature(),
	}
}
