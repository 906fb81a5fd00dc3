// Package images ensures that each disk belongs to only one VM, whether or not that VM is running.
//
// It checks the ledger before each boot. A lock on the disk would not be enough: the lock ends when
// its VM stops, and a host that has lost the lock can still write to a device.
package images

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// A Guard gives disks to VMs during one term. It is safe for concurrent use.
type Guard struct {
	*leader.Term
	proof        *proof.Prover
	takingDisk   sync.Mutex // held from finding that no VM has a disk until one does
	backingFiles backingFiles
}

// New returns the Guard of a term.
func New(t *leader.Term, prover *proof.Prover) *Guard { return &Guard{Term: t, proof: prover} }

var errDiskTaken = errors.New("a VM's own disk is never given to another; delete that VM, which leaves its disk as it is, or give this one a copy")

// IdentifyDisk records which disk a VM has, unless its record says so already. That comes
// before the VM's first boot, so every write of the guest goes to the disk that is on record.
// It fails if any layer of the disk is another VM's.
func (g *Guard) IdentifyDisk(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	switch {
	case vm.Guest.Disk == "" || vm.Move.ID != "":
		return vm, nil
	case vm.Guest.DiskID == "":
		return g.RecordDisk(ctx, vm)
	}
	image, _, err := g.CheckDiskIsFree(ctx, vm)
	if err == nil && g.Fleet.History.StoreHasEverForgotten() { // the VM may have been deleted, and its disk made a base image
		err = g.checkBacksNoVM(ctx, vm, image, ignoreUnread)
	}
	return vm, err
}

// RecordDisk puts on record the disk that the VM's host finds at its path. That is one write, so
// after any failure the VM still has the disk that it had.
func (g *Guard) RecordDisk(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	if err := g.proof.CheckRunsNowhereElse(ctx, vm, false); err != nil {
		return vm, err
	}
	if err := g.proof.CheckLedgerIsWhole(ctx, "the disk "+vm.Guest.Disk); err != nil {
		return vm, err
	}
	// These come first, because the host marks the image that it identifies.
	image, otherDisks, err := g.CheckDiskIsFree(ctx, vm)
	if err != nil {
		return vm, err
	}
	if err := g.checkBacksNoVM(ctx, vm, image, refuseUnread); err != nil {
		return vm, err
	}
	answer, err := g.Fleet.AgentOf(vm.Host).IdentifyDisk(ctx, connect.NewRequest(&agentv1.IdentifyDiskRequest{Vm: vm.Name}))
	if err != nil {
		return vm, err
	}
	next := vm
	next.Guest.DiskID = fleet.DiskID(answer.Msg.Id)
	next.DiskGeneration = 0
	g.takingDisk.Lock()
	defer g.takingDisk.Unlock()
	if err := g.checkNobodyTookDisk(ctx, next, otherDisks); err != nil {
		return vm, err
	}
	next.Permit = g.PermitToRun(next)
	swapped := false
	err = g.GiveOut(ctx, func(ctx context.Context) (err error) {
		_, swapped, err = g.Ledger.Swap(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: g.Fleet.Incarnation()}, next)
		return err
	})
	if err != nil {
		return vm, err
	}
	if !swapped {
		return vm, connect.NewError(connect.CodeAborted, fmt.Errorf("%s was not booted, because %w", vm.Name, outcome.ErrRecordChanged))
	}
	return next, g.Fleet.Sync(ctx)
}

// CheckDiskIsFree fails if the image that the VM's host finds, or a backing file, is on record as
// another VM's. It returns the image, and the IDs that have its fingerprint and yet are other files.
func (g *Guard) CheckDiskIsFree(ctx context.Context, vm fleet.VM) (image *agentv1.DiskLayer, otherDisks []fleet.DiskID, err error) {
	// The records come first. The mark of a later one might be missing from what the host has seen.
	if err := g.Fleet.Sync(ctx); err != nil {
		return nil, nil, err
	}
	var others []diskOwner
	for other := range g.Fleet.All() {
		if other.Name != vm.Name && other.Guest.Disk != "" {
			others = append(others, ownerOf(other))
		}
	}
	layers, err := g.inspectDisk(ctx, vm.Host, &agentv1.InspectDiskRequest{Vm: vm.Name})
	if len(layers) == 0 {
		return nil, nil, err
	}
	for _, other := range others {
		fingerprint, _ := other.id.Parts()
		for n, layer := range layers {
			switch {
			case n == 0 && wasGiven(layer, other.id):
				return nil, nil, diskTaken("the disk "+vm.Guest.Disk, other.name)
			case n > 0 && (wasGiven(layer, other.id) || other.ownsPath(layer.Path)):
				return nil, nil, diskTaken(fmt.Sprintf("%s, which the disk %s names as a backing file,", layer.Path, vm.Guest.Disk), other.name)
			case n == 0 && layer.Fingerprint == fingerprint:
				otherDisks = append(otherDisks, other.id)
			}
		}
	}
	return layers[0], otherDisks, nil
}

// inspectDisk returns the layers that a host finds at the path of a VM's disk.
func (g *Guard) inspectDisk(ctx context.Context, host string, request *agentv1.InspectDiskRequest) ([]*agentv1.DiskLayer, error) {
	answer, err := g.Fleet.AgentOf(host).InspectDisk(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return answer.Msg.Layers, nil
}

// wasGiven reports whether a layer is the disk that has an ID. A fingerprint alone could be that of a
// file on other storage, and a mark alone could have been copied with the file.
func wasGiven(layer *agentv1.DiskLayer, id fleet.DiskID) bool {
	fingerprint, mark := id.Parts()
	if fingerprint == layer.Fingerprint {
		return mark == "" || layer.Unmarkable || slices.Contains(layer.Marks, mark)
	}
	return slices.Contains(layer.OwnMarks, mark)
}

// A diskOwner is what a VM's record says of its disk.
type diskOwner struct {
	name, host, path string
	id               fleet.DiskID
	booted           bool
}

func ownerOf(vm fleet.VM) diskOwner {
	return diskOwner{vm.Name, vm.Host, vm.Guest.Disk, vm.Guest.DiskID, vm.Guest.DiskID != "" || vm.Stopped}
}

// ownsPath reports whether a VM that has booted has its disk at a path. A file that has replaced
// that disk, as a backup does, is the VM's too.
func (o diskOwner) ownsPath(path string) bool {
	return o.booted && o.path != "" && filepath.Clean(o.path) == filepath.Clean(path)
}

// checkNobodyTookDisk is the last check of a disk that has just been identified. The caller holds takingDisk.
func (g *Guard) checkNobodyTookDisk(ctx context.Context, vm fleet.VM, otherDisks []fleet.DiskID) error {
	if err := g.Fleet.Sync(ctx); err != nil {
		return err
	}
	ours, _ := vm.Guest.DiskID.Parts()
	for other := range g.Fleet.All() {
		theirs, _ := other.Guest.DiskID.Parts()
		sameDisk := theirs == ours && !slices.Contains(otherDisks, other.Guest.DiskID)
		if other.Name != vm.Name && (sameDisk || ownerOf(other).ownsPath(vm.Guest.Disk)) {
			return diskTaken("the disk "+vm.Guest.Disk, other.Name)
		}
	}
	return nil
}

func diskTaken(what, owner string) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s is in use by the VM %s, and %w", what, owner, errDiskTaken))
}

// BootWasRefused reports whether an error of start means that the VM will never boot under its record.
func BootWasRefused(err error) bool {
	return errors.Is(err, errDiskTaken) || errors.Is(err, errBackingFile) || errors.Is(err, errUnreadOverlay) || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable
}
