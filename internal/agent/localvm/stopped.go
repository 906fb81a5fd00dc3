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

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const keptRecordSuffix = ".record"

// stoppedVMs are the records of the VMs that are shut down on this host. Such a VM has no copy that
// could put its record back, so the host keeps that on its disk, beside the keepers' stop notes.
type stoppedVMs struct {
	dir string // if it is empty, nothing outlasts the agent

	writing sync.Mutex // held from a change of kept until the disk has it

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

func (s *stoppedVMs) keep(record handover.Record) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	s.kept[record.VM.Name] = record
	s.mu.Unlock()
	text, err := json.Marshal(record)
	if err != nil || s.dir == "" {
		return err
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(s.path(record.VM.Name), text)
}

func (s *stoppedVMs) forget(vm string) error {
	if _, found := s.get(vm); !found {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	delete(s.kept, vm)
	s.mu.Unlock()
	if _, err := os.Lstat(s.path(vm)); err != nil || s.dir == "" {
		return nil
	}
	return os.Remove(s.path(vm))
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

// ExpectStopped takes the Digest of each record that has a VM shut down here, by a controller's reading.
// The host reads those for itself that differ from its own.
func (h *Host) ExpectStopped(digests map[string]uint64) {
	s := h.stopped
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(digests)), maps.Keys(s.kept)) {
		if s.kept[name].VM.Digest() != digests[name] {
			s.doubted[name] = true
			wait.Wake(h.stopsChanged)
		}
	}
}

// ForgetStopped is for a VM that has a copy here, or is being deleted.
func (h *Host) ForgetStopped(vm string) {
	if err := h.stopped.forget(vm); err != nil {
		h.config.Log.Warn("cannot remove the record of a VM that is no longer stopped here", "vm", vm, "error", err)
	}
}

// checkStopped puts back a stopped VM's record if the store has lost it, and then keeps what the ledger says.
func (h *Host) checkStopped(ctx context.Context, vm string) error {
	kept, found := h.stopped.get(vm)
	record, err := h.config.Records.Read(ctx, vm)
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
	h.followStopped(vm, record)
	return nil
}

// followStopped keeps a record if that has its VM shut down here, and otherwise forgets the VM.
func (h *Host) followStopped(vm string, record handover.Record) {
	if !record.VM.IsShutDown() || record.VM.Host != h.config.Self.Name {
		h.ForgetStopped(vm)
	} else if err := h.stopped.keep(record); err != nil {
		h.config.Log.Warn("cannot save the record of a stopped VM, which would not outlast both this agent and the store", "vm", vm, "error", err)
	}
}

// checkDoubtedStops leaves in doubt those that it cannot check.
func (h *Host) checkDoubtedStops(ctx context.Context, names []string) (err error) {
	for _, vm := range names {
		if errCheck := h.checkStopped(ctx, vm); errCheck != nil {
			h.stopped.doubt(vm)
			err = errors.Join(err, errCheck)
		}
	}
	return err
}
