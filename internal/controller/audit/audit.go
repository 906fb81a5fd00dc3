// Package audit finds records that cannot all be true, and decides how far a
// route that is ahead of the ledger may be believed.
//
// Comparing routes with the ledger proves nothing if the ledger itself is wrong,
// as it can be after a host has been broken into. So this package compares the
// records with each other, and with the copies that hosts say they run. It does
// no I/O. Gathering the facts and making the repairs is left to the controller.
package audit

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A Problem is something wrong with one VM's record.
type Problem struct {
	VM          string
	Description string

	// Remedy says what an operator must do. If it is empty, the cure is to raise the
	// VM's sequence above Above, with a new permit.
	Remedy string
	Above  uint32

	Drifted bool // the VM's host may know a higher sequence than its record
}

// Records returns the problems that the ledger alone shows, by VM. deletedAt has each tombstone's sequence.
func Records(vms []fleet.VM, deletedAt map[location.Key]uint32) (problems []Problem) {
	var addresses Addresses
	for _, vm := range vms {
		var deleted uint32
		for _, nic := range vm.NICs() {
			deleted = max(deleted, deletedAt[location.KeyOf(nic)])
		}
		switch other, address := addresses.Add(vm); {
		case address != "":
			problems = append(problems, Problem{
				VM: vm.Name, Description: fmt.Sprintf("%s on %s and %s on %s both have the address %s", other.Name, other.Host, vm.Name, vm.Host, address),
				Remedy: "delete the one that should not exist with `ferry vm delete`, and audit again",
			})
		case vm.Sequence > highestOutbid:
			problems = append(problems, Problem{
				VM: vm.Name, Description: fmt.Sprintf("%s on %s is at sequence %d, which no honest history reaches", vm.Name, vm.Host, vm.Sequence),
				Remedy: RemedyForExhaustion(vm.Name),
			})
		case deleted > 0 && deleted >= vm.Sequence:
			problems = append(problems, Problem{
				VM: vm.Name, Description: fmt.Sprintf("%s has no route, because another VM with its MAC was deleted at sequence %d", vm.Name, deleted), Above: deleted,
			})
		case vm.Permit.Serial != 0 && vm.Sequence > vm.Permit.Sequence+handover.MaxDrift/2:
			problems = append(problems, Problem{
				VM: vm.Name, Description: fmt.Sprintf("the sequence of %s is so far above its permit's that its host might not be able to restore its record", vm.Name), Drifted: true,
			})
		}
	}
	slices.SortStableFunc(problems, func(a, b Problem) int { return cmp.Compare(a.VM, b.VM) })
	return problems
}

// Addresses finds VMs that share a MAC or an IP address within one tenant's
// network. The zero value is empty.
type Addresses struct {
	owners  map[address]Owner
	virtual map[address]Owner // one of the VMs that may hold each
}

// An Owner is the VM that has an address.
type Owner struct {
	Name, Host string
	Sequence   uint32
}

// An address has either a MAC or an IP.
type address struct {
	vni uint32
	mac fleet.MAC
	ip  netip.Addr
}

func addressesOf(nics []fleet.NIC) (addresses []address) {
	for _, nic := range nics {
		addresses = append(addresses, address{vni: nic.VNI, mac: nic.MAC})
		for _, ip := range []netip.Addr{nic.IP, nic.IP6} {
			if ip.IsValid() {
				addresses = append(addresses, address{vni: nic.VNI, ip: ip})
			}
		}
	}
	return addresses
}

func (a address) String() string {
	if a.ip.IsValid() {
		return a.ip.String()
	}
	return a.mac.String()
}

// Find returns a VM that has one of the NICs' addresses, and that address. The
// address is empty if there is no such VM.
func (a *Addresses) Find(nics ...fleet.NIC) (other Owner, shared string) {
	for _, address := range addressesOf(nics) {
		if other, taken := a.owners[address]; taken {
			return other, address.String()
		}
	}
	return Owner{}, ""
}

// FindRival is Find for a whole VM. It also finds an address that is one VM's own, and the other's virtual IP.
func (a *Addresses) FindRival(vm fleet.VM) (other Owner, shared string) {
	if other, shared := a.Find(vm.NICs()...); shared != "" {
		return other, shared
	}
	for _, address := range addressesOf(vm.NICs()) {
		if other, taken := a.virtual[address]; taken {
			return other, address.String()
		}
	}
	for _, ip := range vm.Virtual.All() {
		if other, taken := a.owners[address{vni: vm.VNI, ip: ip}]; taken {
			return other, ip.String()
		}
	}
	return Owner{}, ""
}

// Add notes a VM's addresses, and returns what FindRival would have returned before.
func (a *Addresses) Add(vm fleet.VM) (other Owner, shared string) {
	if a.owners == nil {
		a.owners, a.virtual = map[address]Owner{}, map[address]Owner{}
	}
	other, shared = a.FindRival(vm)
	for _, ip := range vm.Virtual.All() {
		a.virtual[address{vni: vm.VNI, ip: ip}] = Owner{vm.Name, vm.Host, vm.Sequence}
	}
	for _, address := range addressesOf(vm.NICs()) {
		a.owners[address] = Owner{vm.Name, vm.Host, vm.Sequence}
	}
	return other, shared
}

// Misplaced reports whether a copy that runs on host contradicts its VM's record.
// The zero record stands for none.
func Misplaced(record fleet.VM, host string) bool {
	return record.Host != host && (!record.Move.UnderWay() || record.Move.To != host)
}

const (
	// highestOutbid leaves a VM a million moves below the highest sequence.
	highestOutbid = fleet.MaxSequence - handover.MaxDrift

	// maxLoneLead is how far ahead of the ledger a route is believed to be on the
	// word of one endpoint. It allows for a few restores of the store. Without it,
	// one hostile host could use up any VM's sequences by lying to an audit.
	maxLoneLead = 1 << 12
)

// Outbid returns the sequence that puts a VM above the one given.
func Outbid(vm fleet.VM, above uint32) (uint32, error) {
	above = max(above, vm.Sequence)
	if above >= highestOutbid {
		return 0, fmt.Errorf("sequence %d is too high to be outbid; %s", above, RemedyForExhaustion(vm.Name))
	}
	return above + 2, nil // the next may have been set aside for a destination
}

// Credible reports whether to believe so many endpoints that they have a VM's
// route at that sequence.
func Credible(vm fleet.VM, sequence uint32, endpoints int) bool {
	return endpoints > 1 || int64(sequence)-int64(vm.Sequence) <= maxLoneLead
}

// RemedyForExhaustion is the cure for a MAC whose sequences are used up.
func RemedyForExhaustion(vm string) string {
	return fmt.Sprintf("this MAC cannot be used again: run `ferry vm delete %s`, and if the VM is wanted, create it again without --mac", vm)
}
