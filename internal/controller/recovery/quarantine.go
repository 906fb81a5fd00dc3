package recovery

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// QuarantineKey names the ledger's document that holds the Quarantine.
const QuarantineKey = "quarantine"

// A Quarantine lists the records that no host has confirmed since the store went back, and that the
// routes contradict. Each is probably that of a deleted VM. The store gives such a record no new
// permit, so its VM neither boots, nor changes hosts, nor gets a new route.
//
// A record leaves the quarantine when it is deleted, when a running copy claims it, or when the
// routes no longer contradict it.
type Quarantine struct {
	CheckedUnder string                 `json:"checked_under"` // an incarnation
	VMs          map[string]Quarantined `json:"vms,omitempty"`
}

// A Quarantined is one record in quarantine. Its incarnation and serial distinguish the record from
// any later record of the same name.
type Quarantined struct {
	Incarnation  string `json:"incarnation"`
	PermitSerial int64  `json:"permit_serial"`
	Reason       string `json:"reason"`
}

func (q *Quarantine) add(vm fleet.VM, reason string) {
	if q.VMs == nil {
		q.VMs = map[string]Quarantined{}
	}
	q.VMs[vm.Name] = Quarantined{vm.Incarnation, vm.Permit.Serial, reason}
}

// Check fails if the record is quarantined.
func (q Quarantine) Check(vm fleet.VM) error {
	held, listed := q.VMs[vm.Name]
	if !listed || held.Incarnation != vm.Incarnation || held.PermitSerial != vm.Permit.Serial {
		return nil
	}
	return fmt.Errorf("%s is quarantined, because %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s; then register again any server that `ferry audit` names", vm.Name, held.Reason)
}
