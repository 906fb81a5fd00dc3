package localvm

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const keptRecordSuffix = ".record"

// stoppedVMs are the records of the VMs that are shut down on this host, or could die here. Such a VM has no
// copy that could put its record back, so the host keeps that on its disk, beside the keepers' stop notes.
type stoppedVMs struct {
	dir string // if it is empty, nothing outlasts the agent

	writing sync.Mutex // held from reading kept until the disk has the same

	mu      sync.Mutex
	kept    map[string]handover.Record // by VM, as last read
	doubted map[string]bool            // these are to be read again

	// All have been compared with the ledger under checkedUnder, and must be under incarnation.
	incarnation, checkedUnder string
}

func loadStoppedVMs(dir string) *stoppedVMs {
	s := &stoppedVMs{dir: dir, kept: map[string]handover.Record{}, doubted: map[string]bool{}}
	files, _ := os.ReadDir(dir) // which does not exist until the first stop
	for _, file := range files {
		name, isRecord := strings.CutSuffix(file.Name(), keptRecordSuffix)
		if !isRecord {
			continue
		}
		var record handover.Record
		if text, err := os.ReadFile(s.path(name)); err == nil && json.Unmarshal(text, &record) == nil {
			s.kept[name] = record
		}
		s.doubted[name] = true
	}
	return s
}

func (s *stoppedVMs) path(vm string) string { return filepath.Join(s.dir, vm+keptRecordSuffix) }

func (s *stoppedVMs) get(vm string) (record handover.Record, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record, found = s.kept[vm]
	return record, found
}

// edit replaces a VM's record, and reports whether that is a change. The zero record stands for none.
func (s *stoppedVMs) edit(vm string, replace func(old handover.Record) handover.Record) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.kept[vm]
	next := replace(old)
	if s.kept[vm] = next; !next.Exists {
		delete(s.kept, vm)
	}
	return next != old
}

// save makes the disk agree with what is kept of a VM.
func (s *stoppedVMs) save(vm string) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	record, found := s.get(vm)
	if !found {
		return durable.Remove(s.path(vm))
	}
	text, err := json.Marshal(record)
	if err := errors.Join(err, durable.MkdirAll(s.dir, 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(s.path(vm), text)
}

func (s *stoppedVMs) doubt(vm string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubted[vm] = true
}

// takeDoubted also returns the incarnation under which the others have been checked.
func (s *stoppedVMs) takeDoubted() (names []string, incarnation string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, record := range s.kept {
		if record.Incarnation != s.incarnation {
			s.doubted[name] = true
		}
	}
	names = slices.Sorted(maps.Keys(s.doubted))
	clear(s.doubted)
	return names, s.incarnation
}

func (s *stoppedVMs) noteChecked(incarnation string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkedUnder = incarnation
}

// RecheckStops has the host put back the stopped VMs that a new incarnation of the store lacks.
func (h *Host) RecheckStops(incarnation string) {
	h.stopped.mu.Lock()
	defer h.stopped.mu.Unlock()
	h.stopped.incarnation = incarnation
	wait.Wake(h.stopsChanged)
}

// StopsAreRecordedUnder reports whether the ledger has been given the host's stopped VMs, under that incarnation.
func (h *Host) StopsAreRecordedUnder(incarnation string) bool {
	h.stopped.mu.Lock()
	defer h.stopped.mu.Unlock()
	return h.stopped.checkedUnder == incarnation
}

// KeptVMs lists the VMs that run or are shut down here, by the records that the host keeps.
func (h *Host) KeptVMs() (vms []fleet.VM) {
	h.stopped.mu.Lock()
	defer h.stopped.mu.Unlock()
	for _, record := range fleet.InOrder(h.stopped.kept) {
		vms = append(vms, record.VM)
	}
	return vms
}

// ExpectStopped takes the Digest of each record that has a VM shut down here, by a controller's reading.
// The host reads those for itself that differ from its own.
func (h *Host) ExpectStopped(digests map[string]uint64) {
	s := h.stopped
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(digests)), maps.Keys(s.kept)) {
		kept := s.kept[name].VM
		if _, listed := digests[name]; (listed || kept.Stopped || kept.Move.UnderWay()) && kept.Digest() != digests[name] {
			s.doubted[name] = true
			wait.Wake(h.stopsChanged)
		}
	}
}

// editKept changes what is kept of a VM at once, and saves that in the background. The function
// that it returns waits for the disk, unless that is too slow.
func (h *Host) editKept(vm string, replace func(old handover.Record) handover.Record) (awaitDisk func()) {
	if !h.stopped.edit(vm, replace) || h.stopped.dir == "" || h.ctx.Err() != nil {
		return func() {}
	}
	saving, saved := context.WithCancel(context.Background())
	go func() {
		defer saved()
		if err := h.stopped.save(vm); err != nil {
			h.config.Log.Warn("cannot save a VM's record, so a wipe of the store could lose the VM or undo its deletion", "vm", vm, "error", err)
		}
	}()
	return func() { wait.For(saving, keepRecordTimeout) }
}

// keepRecord is editKept for the record of a running copy, or with the zero record for a VM that has gone.
func (h *Host) keepRecord(vm string, record handover.Record) (awaitDisk func()) {
	if record.VM.Hypervisor == fleet.External {
		record = handover.Record{}
	}
	return h.editKept(vm, func(handover.Record) handover.Record { return record })
}

// Forget is for a VM that is being deleted.
func (h *Host) Forget(vm string) { h.keepRecord(vm, handover.Record{})() }

// forgetStop is for a VM that has a copy here.
func (h *Host) forgetStop(vm string) {
	h.editKept(vm, func(old handover.Record) handover.Record {
		if old.VM.Stopped {
			return handover.Record{}
		}
		return old
	})
}

// doubtKept has the host read a VM's record again soon, if it keeps one. The polls see to those of stopped VMs.
func (h *Host) doubtKept(vm string) {
	if kept, found := h.stopped.get(vm); found && !kept.VM.Stopped {
		h.stopped.doubt(vm)
		wait.Wake(h.stopsChanged)
	}
}

// CheckKept puts back the record of a VM that has no copy here, if the store has lost it, and then
// keeps what the ledger says.
func (h *Host) CheckKept(ctx context.Context, vm string) error {
	c, unadopted := h.Find(vm)
	kept, found := h.stopped.get(vm)
	if _, noted := h.config.Keepers.Stops().Read(vm); c != nil || unadopted != nil || noted && !kept.VM.Stopped {
		return nil // the copy, or its note, knows better
	}
	record, err := h.config.Records.Read(ctx, vm)
	if err == nil && found {
		record, err = offerSignatures(ctx, h.config.Records, h.config.Self.Name, record, kept.VM.Spec, handover.Label{}.Agree(kept))
	}
	for err == nil && found {
		next, needed := handover.PutBack(record, kept, h.config.Self.Name)
		if !needed {
			break
		}
		record, err = h.config.Records.Swap(ctx, record, next)
	}
	if ledger.Denied(err) {
		h.config.Log.Warn("the store does not take back a VM that was stopped here, which may have been deleted", "vm", vm, "error", err)
	} else if err != nil {
		return err
	}
	h.followKept(vm, kept, record)
	return nil
}

// readDomain returns the record of a domain's name, and whether the domain is no longer Ferry's. The
// store may only have forgotten it, so the host first tries to put back the record that it keeps.
func (h *Host) readDomain(ctx context.Context, name, uuid string) (record handover.Record, released bool, err error) {
	kept, _ := h.stopped.get(name) // first, since it is dropped only after a reading that proves a release
	if record, err = h.config.Records.Read(ctx, name); err != nil || record.VM.Domain.UUID == uuid {
		return record, false, err
	}
	if kept.VM.Domain.UUID != uuid {
		return record, true, nil
	}
	if err := h.CheckKept(ctx, name); err != nil {
		return record, false, err
	}
	kept, _ = h.stopped.get(name)
	record, err = h.config.Records.Read(ctx, name)
	return record, err == nil && record.VM.Domain.UUID != uuid && kept.VM.Domain.UUID != uuid, err
}

// recordUnadopted puts back the record of a VM whose keeper does not answer, if the store has lost
// it. It returns the store's incarnation if the ledger then accounts for the copy, and otherwise "".
func (h *Host) recordUnadopted(ctx context.Context, spec fleet.Spec) (incarnation string) {
	self := h.config.Self.Name
	record, err := h.config.Records.Read(ctx, spec.Name)
	if kept, found := h.stopped.get(spec.Name); found && err == nil {
		if next, needed := handover.PutBackUnknown(record, kept, self); needed {
			record, err = h.config.Records.Swap(ctx, record, next)
		}
	}
	vm := record.VM
	mayRunHere := vm.Host == self && !vm.Stopped || vm.Move.UnderWay() && vm.Move.To == self
	if err != nil || !record.Exists || vm.NIC != spec.NIC || vm.Incarnation != record.Incarnation && !mayRunHere {
		return ""
	}
	return record.Incarnation
}

// followKept replaces kept by a later reading, unless a boot or a deletion has come between.
func (h *Host) followKept(vm string, kept, record handover.Record) {
	if record.VM.Host != h.config.Self.Name || !kept.Exists && !record.VM.IsShutDown() {
		record = handover.Record{}
	}
	h.editKept(vm, func(now handover.Record) handover.Record {
		if now != kept {
			return now
		}
		return record
	})()
}

// checkDoubtedStops leaves in doubt those that it cannot check.
func (h *Host) checkDoubtedStops(ctx context.Context, names []string) (err error) {
	for _, vm := range names {
		if errCheck := h.CheckKept(ctx, vm); errCheck != nil {
			h.stopped.doubt(vm)
			err = errors.Join(err, errCheck)
		}
	}
	return err
}
