package job

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// CheckReported tells of a memory check whose result has come after its move had ended.
type CheckReported struct {
	Task    *Task
	Attempt *ferryv1.Attempt
}

func (CheckReported) action() {}

// memoryCheck returns the result of the memory check for the task's move. It is empty unless one of
// the task's own attempts has moved the VM.
func (t *Task) memoryCheck() string {
	result := t.lastAttempt().GetMemoryCheck()
	if result == "" && t.State == TaskCommitted && (t.Attempt != nil || t.hadMoved) {
		return t.unlessPiped(ferryv1.MemoryPending, nil) // the job has not waited for the attempt's end
	}
	return result
}

// unlessPiped returns result, but turns "pending" into "unverified" for a domain that QEMU has
// copied. The source of such a domain reports a pause and no digest. The attempt may be nil.
func (t *Task) unlessPiped(result string, a *ferryv1.Attempt) string {
	isDomain := t.VM.Hypervisor.Abilities().Engine == fleet.StreamEngine
	if result == ferryv1.MemoryPending && a.GetDigest() == 0 && (t.Piped() || isDomain && a.GetPauses() > 0) {
		return ferryv1.MemoryUnverified
	}
	return result
}

func (t *Task) lastAttempt() *ferryv1.Attempt {
	if len(t.attempts) == 0 {
		return nil
	}
	return t.attempts[len(t.attempts)-1]
}

// PendingCheck returns the attempt that has moved the VM and ended without the result of its memory
// check, or nil.
func (t *Task) PendingCheck() *ferryv1.Attempt {
	if last := t.lastAttempt(); last.GetMemoryCheck() == ferryv1.MemoryPending {
		return last
	}
	return nil
}

// UncheckedMove names the attempt that has moved the VM, if its memory check is pending or will never report.
func (t *Task) UncheckedMove() string {
	if last := t.lastAttempt(); t.PendingCheck() != nil || last.GetMemoryCheck() == ferryv1.MemoryUnknown {
		return last.Id
	}
	return ""
}

// DamagedLineage returns the lineage of the VM's copies if the task's move has missed a write, and
// otherwise zero.
func (t *Task) DamagedLineage() uint64 { return t.lastAttempt().GetLineage() }

// RecordCheck stores the result of a pending check, if the source's report of the move has one.
func (s *State) RecordCheck(t *Task, move string, report trace.Report) {
	if result := report.MemoryCheck(); result == ferryv1.MemoryVerified || result == ferryv1.MemoryDamaged {
		s.endCheck(t, move, &ferryv1.Attempt{MemoryCheck: result, Digest: report.Digest, Frozen: report.Frozen, Lineage: report.Lineage})
	}
}

// RecordDamage ends a pending check as damaged, because the VM's new host has reported the damage.
func (s *State) RecordDamage(t *Task, move string) {
	s.endCheck(t, move, &ferryv1.Attempt{MemoryCheck: ferryv1.MemoryDamaged})
}

// RecordLostCheck ends a pending check whose source has neither the copy nor a result.
func (s *State) RecordLostCheck(t *Task, move string) {
	if t.PendingCheck() != nil {
		s.endCheck(t, move, &ferryv1.Attempt{MemoryCheck: ferryv1.MemoryUnknown})
	}
}

func (s *State) endCheck(t *Task, move string, result *ferryv1.Attempt) {
	pending := t.lastAttempt()
	if lacksResult := t.PendingCheck() != nil || pending.GetMemoryCheck() == ferryv1.MemoryUnknown; !lacksResult || pending.Id != move {
		return
	}
	checked := proto.CloneOf(pending) // readers share the old attempt and its slice
	proto.Merge(checked, result)
	t.attempts = append(slices.Clone(t.attempts[:len(t.attempts)-1]), checked)
	t.MarkChanged()
	s.out.add(SaveTask{t})
	s.out.add(CheckReported{t, checked})
}

// restoreAttempts takes a task's attempts from its record. Records from before the field
// memory_check have only the digests.
func (t *Task) restoreAttempts(record *ferryv1.Task) {
	t.attempts, t.hadMoved = record.Attempts, record.MemoryCheck != ""
	for _, a := range t.attempts {
		if a.MemoryCheck == "" {
			a.MemoryCheck = t.unlessPiped(a.CheckByDigests(), a)
		}
	}
}
