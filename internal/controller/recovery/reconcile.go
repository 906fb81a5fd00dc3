package recovery

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Evidence is the ledger, and what one controller can find out that the ledger may have forgotten.
// A part that is left empty leads to no verdict.
type Evidence struct {
	State      State
	Records    map[string]fleet.VM
	Tombstones map[location.Key]string // the name of each deleted VM
	Hosts      map[string]Report

	// Backup may be given only once every host has reported or is fenced.
	Backup Backup

	// Routes are those in the hosts' tables that the ledger lacks, or that beat the ledger's.
	Routes []location.Route
}

// A Report is a host's record, and what its agent last said.
type Report struct {
	fleet.Host
	Answered bool
	Copies   []string // the VMs of which it holds a copy, in any state
}

// A Backup is a controller's copy of the VMs' records, and the last deletion that it reflects.
type Backup struct {
	VMs          map[string]fleet.VM
	Speakers     map[string]fleet.Host // the third parties that have servers
	LastDeletion int64

	// Tombstones has, by name, the permit's serial of each external VM that was deleted under Incarnation
	// or before. No host's disk knows of such a VM, so nothing else may show its deletion.
	Tombstones  map[string]int64
	Incarnation string
}

// HasDeleted reports whether a restored record is that of an external VM which was deleted afterwards.
func (b Backup) HasDeleted(vm fleet.VM) bool {
	serial, wasDeleted := b.Tombstones[vm.Name]
	return wasDeleted && vm.Hypervisor == fleet.External && vm.Permit.Serial <= serial
}

// A Verdict is what follows from Evidence.
type Verdict struct {
	// PutBack has the writes that bring back the backup's VMs that no host has. A VM that Ferry boots
	// comes back stopped. An external VM comes back as it was, and after its speaker if that is a third party.
	PutBack  []handover.Swap
	Speakers []fleet.Host

	// Interrupted has those of the new records whose VMs were running on a host that is now down.
	Interrupted []fleet.VM

	// LaterSettings has the writes that give records the backup's settings, where those are later
	// than the ones that the hosts have put back.
	LaterSettings []handover.Swap

	// Servers are behind other EVPN speakers, and have routes but no records. Such a speaker has no
	// agent to put a record back, so only the routes show their addresses to be taken.
	Servers []fleet.Spec

	Quarantine Quarantine
}

// Reconcile compares the ledger with the rest of the evidence.
func Reconcile(e Evidence) Verdict {
	v := Verdict{Quarantine: Quarantine{CheckedUnder: e.State.Incarnation}}
	for _, kept := range fleet.InOrder(e.Backup.VMs) {
		swap, needed := e.putBack(kept)
		if !needed {
			if swap, needed := e.laterSettings(kept); needed {
				v.LaterSettings = append(v.LaterSettings, swap)
			}
			continue
		}
		v.PutBack = append(v.PutBack, swap)
		h, recorded := e.Hosts[kept.Host]
		if swap.New.Stopped && !kept.IsShutDown() && h.Down {
			v.Interrupted = append(v.Interrupted, swap.New)
		}
		speaker, isServer := e.speakerOf(kept)
		if isServer && !recorded && !slices.ContainsFunc(v.Speakers, func(h fleet.Host) bool { return h.Name == kept.Host }) {
			v.Speakers = append(v.Speakers, speaker)
		}
	}
	if len(e.Routes) > 0 {
		e.judgeRoutes(&v)
	}
	return v
}

func (e Evidence) putBack(kept fleet.VM) (swap handover.Swap, needed bool) {
	found, exists := e.Records[kept.Name]
	// The store would take a VM back over the tombstone of a restored record, whose sequence is lower.
	deleted := found.NIC != kept.NIC && e.Tombstones[location.KeyOf(kept.NIC)] == kept.Name
	_, hadNamesake := e.Backup.Tombstones[kept.Name]
	if hadNamesake && kept.Hypervisor == fleet.External {
		deleted = false // the tombstone is that namesake's, and the store refuses the VM if it is its own
	}
	if deleted || e.State.MayHaveDeleted(kept.Name, e.Backup.LastDeletion) || e.isConfirmed(found) || e.mayHaveCopy(kept) || e.mayHaveCopy(found) {
		return swap, false
	}
	if exists && e.hostDeniesStop(found, kept) {
		kept.Stopped = false
	}
	swap.Old = handover.Record{VM: found, Exists: exists, Incarnation: e.State.Incarnation}
	if kept.Hypervisor == fleet.External {
		swap.New = kept
		isLater := kept.Permit.Serial > found.Permit.Serial
		if speaker, isServer := e.speakerOf(kept); isServer {
			return swap, isLater && e.hasPlaceFor(speaker)
		}
		return swap, isLater && !e.Hosts[kept.Host].ThirdParty
	}
	swap.New, needed = handover.PutBack(swap.Old, handover.Record{VM: kept, Exists: true}, kept.Host)
	return swap, needed
}

// speakerOf returns the third party that a backup's VM is behind, if it is such a server.
func (e Evidence) speakerOf(kept fleet.VM) (speaker fleet.Host, isServer bool) {
	speaker, isServer = e.Backup.Speakers[kept.Host]
	return speaker, isServer && kept.Hypervisor == fleet.External
}

// laterSettings returns the write that gives a record the backup's settings, if those are newer. It
// skips a moving VM, whose hosts must find the record as they left it.
func (e Evidence) laterSettings(kept fleet.VM) (swap handover.Swap, needed bool) {
	found, exists := e.Records[kept.Name]
	swap = handover.Swap{Old: handover.Record{VM: found, Exists: exists, Incarnation: e.State.Incarnation}, New: found}
	swap.New.Spec = found.WithNewerSettings(kept.Spec)
	return swap, exists && swap.New != found && !found.Move.UnderWay()
}

// hasPlaceFor reports whether a backup's third-party speaker is in the ledger or may be restored to
// it. That is not so if another host has the speaker's name or address, or an operator has
// overruled it.
func (e Evidence) hasPlaceFor(speaker fleet.Host) bool {
	for _, h := range e.Hosts { // any order
		if (h.Name == speaker.Name) != (h.Addr == speaker.Addr) || h.Name == speaker.Name && !h.ThirdParty {
			return false
		}
	}
	return speaker.ThirdParty && !slices.Contains(e.State.Overruled, speaker.Name)
}

// isConfirmed reports whether a host or a controller has written the record under this incarnation.
func (e Evidence) isConfirmed(vm fleet.VM) bool { return vm.Incarnation == e.State.Incarnation }

// hostDeniesStop reports whether the VM's host has reported, and has left the record saying that
// the VM runs. A host restores any stop that still holds. So if the backup says that the VM is
// stopped, the backup has missed a start, unless it has a later disk generation than the host knew
// of.
func (e Evidence) hostDeniesStop(found, kept fleet.VM) bool {
	h, known := e.Hosts[kept.Host]
	leftRunning := found.Host == kept.Host && !found.Stopped && !found.Move.UnderWay()
	return known && !h.Down && leftRunning && found.DiskGeneration >= kept.DiskGeneration
}

// mayHaveCopy reports whether the VM's host, or either host of its move, may hold a copy of the VM.
// A host without an answer, as every host is to a standby, is assumed to hold a copy of a moving
// VM: even a host that has vouched may still hold a paused copy.
func (e Evidence) mayHaveCopy(vm fleet.VM) bool {
	return slices.ContainsFunc([]string{vm.Host, vm.Move.From, vm.Move.To}, func(name string) bool {
		h, known := e.Hosts[name]
		if h.Answered {
			return slices.Contains(h.Copies, vm.Name)
		}
		return known && !h.Down && vm.Move.UnderWay()
	})
}

// judgeRoutes finds the forgotten servers, and the unconfirmed records that the routes contradict.
func (e Evidence) judgeRoutes(v *Verdict) {
	speakers := map[netip.Addr]string{}
	for _, h := range fleet.InOrder(e.Hosts) {
		if h.ThirdParty && !h.Down {
			speakers[h.Addr] = h.Name
		}
	}
	owners := map[location.Key]string{}
	for _, vm := range fleet.InOrder(e.Records) {
		for _, nic := range vm.NICs() {
			owners[location.KeyOf(nic)] = vm.Name
		}
	}
	var taken audit.Addresses
	for _, route := range e.Routes {
		switch vm, recorded := e.Records[owners[route.Key]]; {
		// A VM that Ferry boots is never behind another speaker, so a server has taken over its MAC.
		case speakers[route.Host] != "" && (!recorded || vm.Hypervisor.Abilities().Boots):
			server := fleet.Spec{NIC: fleet.NIC{VNI: route.VNI, MAC: route.MAC, IP: route.IP, IP6: route.IP6}}
			server.Name = fmt.Sprintf("a server behind %s that the store has forgotten (%s)", speakers[route.Host], route.MAC)
			v.Servers = append(v.Servers, server)
			taken.Add(fleet.VM{Spec: server})
		case !e.Hosts[vm.Host].ThirdParty || e.isConfirmed(vm) || route.Sequence <= vm.Sequence:
		case route.Deleted():
			v.Quarantine.add(vm, "the hosts' routes say that it was deleted")
		case route.Host != e.Hosts[vm.Host].Addr:
			v.Quarantine.add(vm, fmt.Sprintf("the hosts' routes say that it was registered again at %s", route.Host))
		}
	}
	for _, vm := range fleet.InOrder(e.Records) {
		if server, address := taken.FindRival(vm); address != "" && !e.isConfirmed(vm) {
			v.Quarantine.add(vm, fmt.Sprintf("%s has its address %s", server.Name, address))
		}
	}
}
