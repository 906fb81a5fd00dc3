package diskmove

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file guards against a drive that has been restored together with the store. The drive then
// has an old live label, and the ledger names the drive's host again. Only the host with the newer
// copy knows better, and that may be any host.
//
// So under each new incarnation of the store, the leader takes a census of all hosts' labels. A
// local disk whose VM's record is from an earlier incarnation is used only once every host has been
// counted, or an operator has given that host up. A restart that every controller has outlived needs no census.

const censusPrefix = "disk-census/"

// A census has an entry for each host. The ledger keeps them for the next leader.
type census struct {
	sync.Mutex
	entries map[string]entry // by host; nil until the ledger has been read
}

// An entry is one host's part of the census. It is valid only under one incarnation of the store,
// unless its host has been removed.
type entry struct {
	Incarnation string `json:"incarnation"`
	Counted     bool   `json:"counted,omitzero"`
	Removed     bool   `json:"removed,omitzero"` // while it could have the newest copy of a disk

	// Labels has the labels of the host's copies, by ID. It leaves out the VMs that the ledger
	// gives to this host.
	Labels map[string]handover.DiskLabel `json:"labels,omitempty"`

	// GivenUp lists the IDs whose copies an operator has given up, or has everyDisk.
	GivenUp []string `json:"given_up,omitempty"`
}

const everyDisk = "*"

// entryOf returns a host's entry, or an empty entry if that is out of date. The caller holds the
// census's lock.
func (m *Mover) entryOf(host string) entry {
	if e := m.census.entries[host]; e.Incarnation == m.Fleet.Incarnation() || m.isRemoved(host) {
		return e
	}
	return entry{Incarnation: m.Fleet.Incarnation()}
}

func (m *Mover) isRemoved(name string) bool {
	_, registered := m.Fleet.Host(name)
	return !registered && m.census.entries[name].Removed
}

func (m *Mover) removedHosts() (hosts []inventory.Host) {
	for name := range fleet.InOrder(m.census.entries) {
		if m.census.entries[name].Removed && m.isRemoved(name) {
			hosts = append(hosts, inventory.Host{Host: fleet.Host{Name: name}})
		}
	}
	return hosts
}

// NoteRemoval keeps a host in the census after its removal, if the host may have copies of local
// disks: removing a host does not give up its copies. Call it before the host's record is deleted.
func (m *Mover) NoteRemoval(ctx context.Context, host string) error {
	if record, _ := m.Fleet.Host(host); !record.HasAgent() || !m.Fleet.HasStaleDisks() {
		return nil
	}
	return m.withCensus(ctx, func([]inventory.Host) error {
		e := m.entryOf(host)
		e.Removed = !e.Counted || len(e.Labels) > 0
		return m.save(ctx, map[string]entry{host: e})
	})
}

// withCensus first counts every host that answers, and calls use under the census's lock.
func (m *Mover) withCensus(ctx context.Context, use func(hosts []inventory.Host) error) error {
	m.census.Lock()
	defer m.census.Unlock()
	if m.census.entries == nil {
		documents, err := m.Ledger.Documents(ctx, censusPrefix)
		if err != nil {
			return err
		}
		m.census.entries = map[string]entry{}
		for _, d := range documents {
			var e entry
			if json.Unmarshal(d.Value, &e) == nil {
				m.census.entries[d.Key[len(censusPrefix):]] = e
			}
		}
	}
	hosts := slices.DeleteFunc(m.Fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() })
	var uncounted []string
	for _, h := range hosts {
		if !h.Report.Silent() && !m.entryOf(h.Name).Counted {
			uncounted = append(uncounted, h.Name)
		}
	}
	for some := range slices.Chunk(uncounted, censusBatch) {
		if err := m.count(ctx, some); err != nil {
			return err
		}
	}
	return use(hosts)
}

func (m *Mover) count(ctx context.Context, hosts []string) error {
	var mu sync.Mutex
	counted, request := map[string]entry{}, &agentv1.ListDisksRequest{Dirs: m.Fleet.DirsOfDisks(censusDirs)}
	wait.Do(hosts, func(host string) {
		e := m.entryOf(host)
		listed, err := call(ctx, m, host, censusTimeout, agentv1.AgentServiceClient.ListDisks, request)
		if err != nil {
			return
		}
		e.Counted, e.Labels = true, map[string]handover.DiskLabel{}
		for _, found := range listed.GetDisks() {
			if vm, _ := m.Fleet.VM(found.Vm); vm.Host != host || vm.DisksID() != found.Id {
				e.Labels[found.Id] = found.Label.Handover()
			}
		}
		mu.Lock()
		defer mu.Unlock()
		counted[host] = e
	})
	return m.save(ctx, counted)
}

func (m *Mover) save(ctx context.Context, entries map[string]entry) error {
	var documents []ledger.Document
	for host, e := range fleet.InOrder(entries) {
		value, _ := json.Marshal(e) // of plain fields, so it cannot fail
		documents = append(documents, ledger.Document{Key: censusPrefix + host, Value: value})
	}
	if len(documents) == 0 {
		return nil
	}
	if err := m.Ledger.PutDocuments(ctx, documents); err != nil {
		return err
	}
	maps.Copy(m.census.entries, entries)
	return nil
}

// CheckIsNewest fails if host has the VM's local disks, and another host may have a newer copy.
// Call it before renewing a record from an earlier incarnation of the store.
func (m *Mover) CheckIsNewest(ctx context.Context, vm fleet.VM, host string) error {
	if vm.DisksID() == "" || vm.Incarnation == m.Fleet.Incarnation() || m.Fleet.IsRemembered(vm) {
		return nil
	}
	here, err := m.inspect(ctx, vm, host)
	if err != nil {
		return refusal("%s could not show the disks of %s: %v", host, vm.Name, err)
	}
	label := here.GetLabel().Handover()
	if !here.GetLocal() && !label.AwaitsPeer() || label.State == "" && here.UsedByOthers {
		return nil
	}
	var unheard, givenUp []string
	err = m.withCensus(ctx, func(hosts []inventory.Host) error {
		for _, h := range append(hosts, m.removedHosts()...) {
			e := m.entryOf(h.Name)
			isNewer := e.Labels[vm.DisksID()].Outdates(label)
			switch {
			case h.Name == host, e.Counted && !isNewer:
			case slices.Contains(e.GivenUp, vm.DisksID()) || !isNewer && slices.Contains(e.GivenUp, everyDisk):
				givenUp = append(givenUp, h.Name)
			case isNewer:
				return refusal("%s has a newer copy of the local disks of %s than %s, whose drive may have been restored\n"+
					"  try: delete the old copy on %[3]s, and run ferry vm start %[2]s --at %[1]s --new-disk; or if %[1]s is lost for good, ferry recover %[2]s --lose-writes %[1]s", h.Name, vm.Name, host)
			default:
				unheard = append(unheard, h.Name)
			}
		}
		return nil
	})
	switch {
	case err != nil, len(unheard)+len(givenUp) == 0, m.isShared(ctx, vm, host, here):
		return err
	case len(unheard) > 0:
		others := ""
		if len(unheard) > 1 {
			others = fmt.Sprintf(", like %d more", len(unheard)-1)
		}
		return refusal("the store has restarted or been restored, and may have forgotten that the local disks of %s moved to %s, which has not answered since%s; a host that is powered off may still hold the newest copy\n"+
			"  try: power %[2]s on; or give up whatever copy it may have with ferry recover %[1]s --lose-writes %[2]s, and leave out the VM's name to do that for every VM", vm.Name, unheard[0], others)
	}
	return m.Outrank(ctx, vm, host) // so that if a host that was given up comes back, its copy is the older
}

// CheckMayConfirm is CheckIsNewest for a domain that its host holds back. No command waits for the
// answer, so each new refusal is logged.
func (m *Mover) CheckMayConfirm(ctx context.Context, vm fleet.VM) error {
	err := m.CheckIsNewest(ctx, vm, vm.Host)
	if err == nil {
		m.heldBack.Delete(vm.Name)
	} else if last, _ := m.heldBack.Swap(vm.Name, err.Error()); last != err.Error() {
		slog.Warn("libvirt may not start a domain whose local disks could be old", "vm", vm.Name, "host", vm.Host, "reason", err)
	}
	return err
}

// Outrank raises the epoch of a host's copy of the VM's disks above any other's. A first epoch is a
// permit's serial, which counts microseconds.
func (m *Mover) Outrank(ctx context.Context, vm fleet.VM, host string) error {
	_, err := call(ctx, m, host, callTimeout, agentv1.AgentServiceClient.SettleDisks, &agentv1.SettleDisksRequest{Vm: vm.Name, Id: vm.DisksID(), LeastEpoch: uint64(time.Now().UnixMicro())})
	return err
}

// isShared asks one other host whether it sees the very same file, as agents on one machine do.
func (m *Mover) isShared(ctx context.Context, vm fleet.VM, host string, here *agentv1.ShowDisksResponse) bool {
	for _, other := range m.Fleet.Hosts("") {
		if other.Name != host && other.HasAgent() && other.Report.Answered() {
			there, err := m.inspect(ctx, vm, other.Name)
			return err == nil && sharesDisk(here, there)
		}
	}
	return false
}

// GiveUpHost gives up every copy that an uncounted host may have, so that no VM waits for that
// host.
func (m *Mover) GiveUpHost(ctx context.Context, lost string) error {
	return m.giveUp(ctx, everyDisk, lost, refusal("%s has answered since the store began again, or is no host, so only a VM that names it can be waiting for it\n  try: ferry recover VM --lose-writes %[1]s", lost))
}

// giveUp records that an operator has given up the lost host's copy of the disks with that id. It
// returns needless if the census does not keep those disks waiting for the host.
func (m *Mover) giveUp(ctx context.Context, id, lost string, needless error) error {
	return m.withCensus(ctx, func([]inventory.Host) error {
		e := m.entryOf(lost)
		if host, _ := m.Fleet.Host(lost); !host.HasAgent() && !m.isRemoved(lost) || e.Counted && e.Labels[id].State == "" {
			return needless
		}
		if !m.isOff(lost) {
			return notDeclaredDown(lost, "a VM")
		}
		slog.Warn("an operator has given up the copies of local disks that a host may have", "host", lost, "disks", id)
		e.GivenUp = append(slices.Clone(e.GivenUp), id)
		return m.save(ctx, map[string]entry{lost: e})
	})
}

func notDeclaredDown(host, vm string) error {
	return refusal("%s may have the true disks of %s, and is not declared down\n  try: power %[1]s on, and the move ends by itself; or confirm that it is off for good, run ferry host down %[1]s, and repeat this command", host, vm)
}
