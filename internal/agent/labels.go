package agent

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps one rule: the disks on which a VM runs, outside a move, have a live label or none.
// A label goes by the ID of its disks, since a domain may have been renamed.

// labelsInterval is how often a label that breaks the rule is tried again. It is a guess.
const labelsInterval = 2 * time.Second

// tendLabels takes back the disks of VMs whose moves have ended here, and supersedes the old labels of
// domains that have come back without Ferry's copying, until ctx ends.
func (a *api) tendLabels(ctx context.Context, agreed <-chan struct{}) {
	for {
		byDisks := map[string]*localvm.Copy{}
		for _, vm := range a.vms.All() {
			byDisks[vm.Spec().DisksID()] = vm
		}
		for _, known := range a.disks.Known() {
			vm := byDisks[known.ID]
			if vm == nil || vm.State().Gate != fleet.Running || vm.State().Leaving.ID != "" {
				continue
			}
			if err := a.tendLabel(ctx, vm, known); err != nil && ctx.Err() == nil {
				vm.Log().Warn("cannot bring the label of the VM's disks up to date, and will try again", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-agreed:
		case <-time.After(labelsInterval):
		}
	}
}

func (a *api) tendLabel(ctx context.Context, vm *localvm.Copy, known localdisk.Labelled) error {
	ctx, cancel := context.WithTimeout(ctx, labelsInterval)
	defer cancel()
	switch {
	case known.IsOffered():
		return vm.Do(ctx, func() error { return a.disks.TakeBack(known.ID, known.Label.Move) })
	case known.IsOutOfDate() && vm.Domain() != nil:
		return a.supersedeLabel(ctx, vm)
	}
	return nil
}

// supersedeLabel has the files that a domain runs on outrank every other copy of its disks.
func (a *api) supersedeLabel(ctx context.Context, vm *localvm.Copy) error {
	spec := vm.Spec()
	files, _, err := a.domains.RunningFiles(ctx, spec)
	if err != nil && len(files) == 0 { // with files, the error only says why they could not move
		return err
	}
	running := localdisk.Set{VM: spec.Name, ID: spec.DisksID(), Linked: true}
	for _, f := range files {
		running.Files = append(running.Files, localdisk.File{Path: f.Path, ReadOnly: f.ReadOnly})
	}
	return vm.Do(ctx, func() error {
		record, err := a.records.Read(ctx, spec.Name)
		if err != nil || record.VM.Host != a.self || record.VM.DisksID() != running.ID {
			return err
		}
		return a.disks.Supersede(running, firstEpoch(record.VM))
	})
}

// firstEpoch is above the epochs of any earlier label, because a permit's serial counts microseconds.
func firstEpoch(vm fleet.VM) uint64 { return uint64(vm.Permit.Serial) }

// startUnderLabel boots or adopts a VM by start. A domain's disks then supersede the label that the host has for them.
func (a *api) startUnderLabel(ctx context.Context, name string, start func() error) error {
	if len(a.disks.Known()) == 0 {
		return start()
	}
	record, err := a.records.Read(ctx, name)
	if err != nil {
		return err
	}
	known, _ := a.disks.Find(record.VM.Domain.UUID)
	if known.Label.State == "" {
		return start()
	}
	if vm, _ := a.vms.Find(name); vm == nil && known.Label.AwaitsPeer() {
		return fmt.Errorf("this host's copy of the disks of %s is %v, so that host may have the true one; bring it back, or run `ferry recover %[1]s --lose-writes %[3]s`", name, known.Label, known.Label.Peer)
	}
	if err := start(); err != nil {
		return err
	}
	if vm, _ := a.vms.Find(name); vm != nil {
		if err := a.supersedeLabel(ctx, vm); err != nil { // which is no refusal, since the domain runs
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s runs, but its disks could not be labelled: %w", name, err))
		}
	}
	return nil
}
