package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps each evacuation's list of the VMs that still need a boot.

// CancelPendingBoot removes the VM from every evacuation's list. It must succeed before a stop is confirmed.
//
// An entry expires when the VM's sequence rises. The stop of a stopped VM does not raise it, so a
// repeated evacuation would otherwise boot a VM that an operator has stopped.
func (r *Registrar) CancelPendingBoot(ctx context.Context, vm string) error {
	return r.editEvacuationsOf(ctx, vm, func(e *lifecycle.Evacuation) { delete(e.VMs, vm) })
}

// CarryPendingBoot keeps the VM on those lists when its sequence rises without a boot, as it does when a
// drain gives the stopped VM to another host.
func (r *Registrar) CarryPendingBoot(ctx context.Context, old, next fleet.VM) error {
	return r.editEvacuationsOf(ctx, old.Name, func(e *lifecycle.Evacuation) {
		if e.VMs[old.Name].IsOwedTo(old) {
			e.VMs[old.Name] = lifecycle.OwedBoot{MAC: old.MAC, Sequence: next.Sequence}
		}
	})
}

func (r *Registrar) editEvacuationsOf(ctx context.Context, vm string, edit func(*lifecycle.Evacuation)) error {
	documents, err := r.Ledger.Documents(ctx, lifecycle.EvacuationPrefix)
	for _, document := range documents {
		if bytes.Contains(document.Value, []byte(strconv.Quote(vm))) {
			host := strings.TrimPrefix(document.Key, lifecycle.EvacuationPrefix)
			err = errors.Join(err, r.EditEvacuation(ctx, host, edit))
		}
	}
	return err
}

// EditEvacuation changes a dead host's list. It may call edit more than once.
func (r *Registrar) EditEvacuation(ctx context.Context, host string, edit func(*lifecycle.Evacuation)) error {
	err := r.Ledger.UpdateDocument(ctx, lifecycle.EvacuationPrefix+host, func(old []byte) ([]byte, error) { return lifecycle.EditEvacuation(old, edit) })
	if err != nil {
		return fmt.Errorf("record the evacuation of %s: %w", host, err)
	}
	return nil
}
