// Package ledgerv1 is the protocol between the store and its clients, generated
// from ledger.proto, and the keys that both sides give a meaning to.
package ledgerv1

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The ledger's keys. All values but documents are JSON.
const (
	VMPrefix        = "vm/"
	HostPrefix      = "host/"
	TombstonePrefix = "tombstone/"
	DocumentPrefix  = "document/"
	RevokedPrefix   = "revoked/" // like RevokedKey, but a record for each holder

	RevokedKey   = "revoked"
	FloorKey     = "floor"
	LeaderKey    = "leader/term"
	HeartbeatKey = "leader/heartbeat"
)

// RoutineHeader marks a call that no move waits for, which may queue behind all others.
const RoutineHeader = "Ferry-Routine"

// WasDeleted is in each refusal of a record that a tombstone or the floor rules out, and in no other.
const WasDeleted = "was deleted"

// MaxChanges is the most that one Write may change, or one Read may ask for.
const MaxChanges = 512

// DefinitionPrefix begins the name of a document that has a domain's definition. That may hold passwords
// and a TPM's keys, so the store shows it to no viewer, reflector or host.
const DefinitionPrefix = "definition/"

// DomainIndexPrefix begins the names of the documents that have the claim.Index. Every host may read them.
const DomainIndexPrefix = "domain-index/"

// IntentsPrefix and a host's name are that of the one document that the host may read and write.
// MaxIntentsBytes leaves room for about 1,000 domains.
const (
	IntentsPrefix   = "intents/"
	MaxIntentsBytes = 128 << 10
)

// IntentsKey is the key of that document.
func IntentsKey(host string) string { return DocumentPrefix + IntentsPrefix + host }

// MaxWriteBytes bounds one Write: a full batch of large VM records.
const MaxWriteBytes = 4 << 20

// The record at RevokedKey, and one under RevokedPrefix, are no larger than these. So a write
// that replaces one always has room for the old value too.
const (
	MaxRevokedBytes    = 1 << 20
	MaxRevocationBytes = 256
)

// TombstoneKey is the key of the tombstone of a route.
func TombstoneKey(nic fleet.NIC) string {
	return fmt.Sprintf("%s%d/%s", TombstonePrefix, nic.VNI, nic.MAC)
}

// RestoreMark is a document that `ferry store restore` adds to the backup's records. It tells
// the next leader, which deletes it, that the jobs in the ledger may be long out of date.
const RestoreMark = "restored"

// MachinePrefix begins the document in which a daemon of the control plane describes its machine.
const MachinePrefix = "machine/"

// MaxMachineBytes bounds such a document. It has room for 200 network cards.
const MaxMachineBytes = 4 << 10

// MachineKey names that document for a daemon, which may write it whatever its role.
func MachineKey(role, name string) string { return MachinePrefix + role + "/" + name }

// InvitationPrefix begins the document of each token. A restore leaves those out, because
// the backup does not say who has joined since.
const InvitationPrefix = "invitation/"

// MaxHostRecords is the most records that a host may name in a routine call, and twice the VMs
// of a usual host. In any other call it may name one.
const MaxHostRecords = 64
