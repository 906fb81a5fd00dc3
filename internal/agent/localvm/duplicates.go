package localvm

import (
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// This file is for an agent that finds two copies of one VM. An agent launches a copy only once it has
// given up the last, so the copy with the higher sequence is the VM. The other is never adopted.

var (
	errSuperseded = errors.New("the host has a later copy of the VM")
	errOtherCopy  = errors.New("the host has another copy of the VM")
)

// choose fails unless an unadopted copy, whose keeper has told its sequence, is the one to adopt.
func (r *room) choose(u *Unadopted, spec fleet.Spec, sequence uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	vm := spec.Name
	r.used += spec.Memory - u.Spec.Memory // a keeper whose files are gone has only now described its VM
	u.Spec, u.sequence = spec, sequence
	if u.answeredAt.IsZero() {
		u.answeredAt = time.Now()
	}
	if held := r.reservations[vm]; held != nil && held.copy != nil && held.copy.State().Label.Sequence > sequence {
		return errSuperseded
	} else if held != nil {
		return errOtherCopy
	}
	comesFirst := func(other *Unadopted) bool {
		mayYetAnswer := other.answeredAt.IsZero() && time.Since(u.answeredAt) < rivalCopyWait
		return other != u && other.Spec.Name == vm && (other.chosen || other.sequence > sequence || mayYetAnswer)
	}
	if u.chosen = !slices.ContainsFunc(r.unadopted, comesFirst); !u.chosen {
		return errOtherCopy
	}
	return nil
}

// endSuperseded returns nil once a superseded copy has ended. One that may be running can hold writes
// that were confirmed, so only an operator ends it. Until then it stays Unadopted, where the audit
// and the power-off check see it.
func (h *Host) endSuperseded(kept *keeper.Copy, gate fleet.Gate) error {
	if gate == fleet.Staged || gate == fleet.Released {
		return kept.Destroy()
	}
	h.config.Log.Error("an older copy of a VM still runs here, and is not adopted; kill its hypervisor", "vm", kept.Spec().Name, "pid", kept.Memory().Pid)
	select {
	case <-kept.Gone():
		return nil
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
}
