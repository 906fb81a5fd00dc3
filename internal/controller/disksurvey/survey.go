// Package disksurvey guards against a drive that has been restored together with the store. The drive then
// has an old live label, and the ledger names the drive's host again. Only the host with the newer
// copy knows better, and that may be any host.
//
// So under each new incarnation of the store, the leader takes a survey of all hosts' labels. A
// local disk whose VM's record is from an earlier incarnation is used only once every host has been
// counted, or an operator has given that host up. A restart that every controller has outlived needs no survey.
package disksurvey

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
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const surveyPrefix = "disk-census/"

// A Survey has an entry for each host. The ledger keeps them for the next leader. It is safe for concurrent use.
type Survey struct {
	preflight.Checker
	ledger *ledger.Client

	mu      sync.Mutex
	entries map[string]entry // by host; nil until the ledger has been read

	heldBack sync.Map // by domain: the last refusal of CheckMayConfirm, as it was logged
}

// New returns a Survey for one term.
func New(hosts *inventory.Inventory, store *ledger.Client) *Survey {
	return &Survey{Checker: preflight.Checker{Fleet: hosts}, ledger: store}
}

// Update counts the hosts that answer, so that one which fails later holds nothing up.
func (s *Survey) Update(ctx context.Context) {
	if s.Fleet.Reports.HasStaleDisks() {
		_ = s.withEntries(ctx, func([]inventory.Host) error { return nil }) // the next call tries again
	}
}

// An entry is one host's part of the survey. It is valid only under one incarnation of the store,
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
// survey's lock.
func (s *Survey) entryOf(host string) entry {
	if e := s.entries[host]; e.Incarnation == s.Fleet.Incarnation() || s.isRemoved(host) {
		return e
	}
	return entry{Incarnation: s.Fleet.Incarnation()}
}

func (s *Survey) isRemoved(name string) bool {
	_, registered := s.Fleet.Host(name)
	return !registered && s.entries[name].Removed
}

func (s *Survey) removedHosts() (hosts []inventory.Host) {
	for name := range fleet.InOrder(s.entries) {
		if s.entries[name].Removed && s.isRemoved(name) {
			hosts = append(hosts, inventory.Host{Host: fleet.Host{Name: name}})
		}
	}
	return hosts
}

// NoteRemoval keeps a host in the survey after its removal, if the host may have copies of local
// disks: removing a host does not give up its copies. Call it before the host's record is deleted.
func (s *Survey) NoteRemoval(ctx context.Context, host string) error {
	if record, _ := s.Fleet.Host(host); !record.HasAgent() || !s.Fleet.Reports.HasStaleDisks() {
		return nil
	}
	return s.withEntries(ctx, func([]inventory.Host) error {
		e := s.entryOf(host)
		e.Removed = !e.Counted || len(e.Labels) > 0
		return s.save(ctx, map[string]entry{host: e})
	})
}

// withEntries first counts every host that answers, and calls use under the survey's lock.
func (s *Survey) withEntries(ctx context.Context, use func(hosts []inventory.Host) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries == nil {
		documents, err := s.ledger.Documents(ctx, surveyPrefix)
		if err != nil {
			return err
		}
		s.entries = map[string]entry{}
		for _, d := range documents {
			var e entry
			if json.Unmarshal(d.Value, &e) == nil {
				s.entries[d.Key[len(surveyPrefix):]] = e
			}
		}
	}
	hosts := slices.DeleteFunc(s.Fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() })
	var uncounted []string
	for _, h := range hosts {
		if !h.Report.Silent() && !s.entryOf(h.Name).Counted {
			uncounted = append(uncounted, h.Name)
		}
	}
	for some := range slices.Chunk(uncounted, surveyBatch) {
		if err := s.count(ctx, some); err != nil {
			return err
		}
	}
	return use(hosts)
}

func (s *Survey) count(ctx context.Context, hosts []string) error {
	var mu sync.Mutex
	counted, request := map[string]entry{}, &agentv1.ListDisksRequest{Dirs: s.Fleet.Reports.DirsOfDisks(surveyDirs)}
	wait.Do(hosts, func(host string) {
		e := s.entryOf(host)
		listed, err := preflight.Call(ctx, s.Fleet, host, surveyTimeout, agentv1.AgentServiceClient.ListDisks, request)
		if err != nil {
			return
		}
		e.Counted, e.Labels = true, map[string]handover.DiskLabel{}
		for _, found := range listed.GetDisks() {
			if vm, _ := s.Fleet.VM(found.Vm); vm.Host != host || vm.DisksID() != found.Id {
				e.Labels[found.Id] = found.Label.Handover()
			}
		}
		mu.Lock()
		defer mu.Unlock()
		counted[host] = e
	})
	return s.save(ctx, counted)
}

func (s *Survey) save(ctx context.Context, entries map[string]entry) error {
	var documents []ledger.Document
	for host, e := range fleet.InOrder(entries) {
		value, _ := json.Marshal(e) // of plain fields, so it cannot fail
		documents = append(documents, ledger.Document{Key: surveyPrefix + host, Value: value})
	}
	if len(documents) == 0 {
		return nil
	}
	if err := s.ledger.PutDocuments(ctx, documents); err != nil {
		return err
	}
	maps.Copy(s.entries, entries)
	return nil
}

// CheckIsNewest fails if host has the VM's local disks, and another host may have a newer copy.
// Call it before renewing a record from an earlier incarnation of the store.
func (s *Survey) CheckIsNewest(ctx context.Context, vm fleet.VM, host string) error {
	if vm.DisksID() == "" || vm.Incarnation == s.Fleet.Incarnation() || s.Fleet.History.IsRemembered(vm) {
		return nil
	}
	here, err := s.Inspect(ctx, vm, host)
	if err != nil {
		return outcome.Refusef("%s could not show the disks of %s: %v", host, vm.Name, err)
	}
	label := here.GetLabel().Handover()
	if !here.GetLocal() && !label.AwaitsPeer() || label.State == "" && here.UsedByOthers {
		return nil
	}
	var unheard, givenUp []string
	err = s.withEntries(ctx, func(hosts []inventory.Host) error {
		for _, h := range append(hosts, s.removedHosts()...) {
			e := s.entryOf(h.Name)
			isNewer := e.Labels[vm.DisksID()].Outdates(label)
			switch {
			case h.Name == host, e.Counted && !isNewer:
			case slices.Contains(e.GivenUp, vm.DisksID()) || !isNewer && slices.Contains(e.GivenUp, everyDisk):
				givenUp = append(givenUp, h.Name)
			case isNewer:
				return outcome.Refusef("%s has a newer copy of the local disks of %s than %s, whose drive may have been restored\n"+
					"  try: delete the old copy on %[3]s, and run ferry vm start %[2]s --at %[1]s --new-disk; or if %[1]s is lost for good, ferry recover %[2]s --lose-writes %[1]s", h.Name, vm.Name, host)
			default:
				unheard = append(unheard, h.Name)
			}
		}
		return nil
	})
	switch {
	case err != nil, len(unheard)+len(givenUp) == 0, s.IsShared(ctx, vm, host, here):
		return err
	case len(unheard) > 0:
		others := ""
		if len(unheard) > 1 {
			others = fmt.Sprintf(", like %d more", len(unheard)-1)
		}
		return outcome.Refusef("the store has restarted or been restored, and may have forgotten that the local disks of %s moved to %s, which has not answered since%s; a host that is powered off may still hold the newest copy\n"+
			"  try: power %[2]s on; or give up whatever copy it may have with ferry recover %[1]s --lose-writes %[2]s, and leave out the VM's name to do that for every VM", vm.Name, unheard[0], others)
	}
	return s.Outrank(ctx, vm, host) // so that if a host that was given up comes back, its copy is the older
}

// CheckMayConfirm is CheckIsNewest for a domain that its host holds back. No command waits for the
// answer, so each new refusal is logged.
func (s *Survey) CheckMayConfirm(ctx context.Context, vm fleet.VM) error {
	err := s.CheckIsNewest(ctx, vm, vm.Host)
	if err == nil {
		s.heldBack.Delete(vm.Name)
	} else if last, _ := s.heldBack.Swap(vm.Name, err.Error()); last != err.Error() {
		slog.Warn("libvirt may not start a domain whose local disks could be old", "vm", vm.Name, "host", vm.Host, "reason", err)
	}
	return err
}

// Outrank raises the epoch of a host's copy of the VM's disks above any other's. A first epoch is a
// permit's serial, which counts microseconds.
func (s *Survey) Outrank(ctx context.Context, vm fleet.VM, host string) error {
	_, err := preflight.Call(ctx, s.Fleet, host, preflight.CallTimeout, agentv1.AgentServiceClient.SettleDisks, &agentv1.SettleDisksRequest{Vm: vm.Name, Id: vm.DisksID(), LeastEpoch: uint64(time.Now().UnixMicro())})
	return err
}

// GiveUpHost gives up every copy that an uncounted host may have, so that no VM waits for that
// host.
func (s *Survey) GiveUpHost(ctx context.Context, lost string) error {
	return s.GiveUp(ctx, everyDisk, lost, outcome.Refusef("%s has answered since the store began again, or is no host, so only a VM that names it can be waiting for it\n  try: ferry recover VM --lose-writes %[1]s", lost))
}

// GiveUp records that an operator has given up the lost host's copy of the disks with that id. It
// returns needless if the survey does not keep those disks waiting for the host.
func (s *Survey) GiveUp(ctx context.Context, id, lost string, needless error) error {
	return s.withEntries(ctx, func([]inventory.Host) error {
		e := s.entryOf(lost)
		if host, _ := s.Fleet.Host(lost); !host.HasAgent() && !s.isRemoved(lost) || e.Counted && e.Labels[id].State == "" {
			return needless
		}
		if !s.IsGone(lost) {
			return NotDeclaredDown(lost, "a VM")
		}
		slog.Warn("an operator has given up the copies of local disks that a host may have", "host", lost, "disks", id)
		e.GivenUp = append(slices.Clone(e.GivenUp), id)
		return s.save(ctx, map[string]entry{lost: e})
	})
}

// NotDeclaredDown refuses to give up the copy of a host that may still answer.
func NotDeclaredDown(host, vm string) error {
	return outcome.Refusef("%s may have the true disks of %s, and is not declared down\n  try: power %[1]s on, and the move ends by itself; or confirm that it is off for good, run ferry host down %[1]s, and repeat this command", host, vm)
}
