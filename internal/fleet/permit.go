package fleet

import "encoding/json"

// MaxSequence is the highest sequence that a VM can reach. It is half of what a
// route can carry, so that no sum of a sequence and a step can wrap around.
const MaxSequence = 1 << 31

// A Permit is a controller's signed statement of what a VM is, and of which
// hosts may hold it. A controller issues one when it creates a VM and one for
// each move. The store requires one before it lets a host open a move, or put
// back a record that the store has lost.
//
// The signature covers the VM's Spec apart from its Settings, which have a signature of their own.
type Permit struct {
	// Serial orders permits, and is zero if there is no permit. It is the time of
	// issue in microseconds, raised if need be above the VM's previous permit.
	Serial int64 `json:"serial"`

	// Sequence is the VM's sequence at the time of issue.
	Sequence uint32 `json:"sequence"`

	// Host had the VM at the time of issue.
	Host string `json:"host"`

	// MoveID and To are set if the permit is for a move away from Host.
	MoveID string `json:"move,omitzero"`
	To     string `json:"to,omitzero"`

	// Incarnation is the store's incarnation at the time of issue, and is set if the VM's record
	// was Reclaimed. A move can open in a reclaimed record only with such a permit. Any other
	// permit may have been used already, in a move that the store has forgotten.
	Incarnation string `json:"incarnation,omitzero"`

	// SettingsSerial is the serial of the VM's settings at the time of issue. The permit is not
	// valid with earlier settings.
	SettingsSerial int64 `json:"settings_serial,omitzero"`

	// SettingsDigest vouches for those settings, even if the authority that signed them has been retired.
	SettingsDigest string `json:"settings_digest,omitzero"`

	Signature string `json:"signature,omitzero"`
}

// Move returns the permitted move as an open one, or the zero Move if the permit
// is not for a move.
func (p Permit) Move() Move {
	if p.MoveID == "" {
		return Move{}
	}
	return Move{ID: p.MoveID, From: p.Host, To: p.To, State: Open}
}

// MayPredateSigning reports whether the VM may have run on its host since release 0.1.0, which signed no settings.
func (p Permit) MayPredateSigning() bool { return p.SettingsSerial <= MigratedSerial }

// SignedText returns the bytes that the signature covers. They must not change
// between versions of Ferry, so a new field of Spec must be omitted when zero.
func (p Permit) SignedText(spec Spec) []byte {
	p.Signature = ""
	spec = spec.WithSettings(Settings{})
	text, err := json.Marshal([]any{"ferry permit 1", p, spec})
	if err != nil {
		panic(err) // a NaN, which nothing that reads a rate or a share lets through
	}
	return text
}
